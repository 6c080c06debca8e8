"""The open bug of a version as a condition."""

import pytest

from support.cluster import Cluster
from support.disks import copy_stopped_directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback repeats log indexes")
def test_version_of_a_lost_write_matches_no_other_write(tmp_path):
    with Cluster(1) as cluster:
        path, directory = f"{cluster.create_collection()}/documents/1", cluster.get_data_directory(1)
        copy_stopped_directory(cluster, directory, tmp_path / "copy")
        lost_versions = [cluster.send_checked(1, "PUT", path, {"text": "lost"})["version"] for _ in range(20)]
        copy_stopped_directory(cluster, tmp_path / "copy", directory)
        for _ in range(10):
            cluster.send_checked(1, "PUT", path, {"text": "later"})
        for version in lost_versions:
            assert cluster.send(1, "PUT", f"{path}?if_version={version}", {"text": "edit"}).status != 200
