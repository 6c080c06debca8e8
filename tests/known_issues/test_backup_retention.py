"""Open bugs of `backup --keep`."""

import pytest

from support.cluster import Cluster
from support.system import run_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored collection does not record its backup")
def test_retention_spares_a_dropped_collection_whose_name_another_restore_takes(tmp_path):
    with Cluster(1) as cluster:
        dropped = cluster.create_collection("dropped")
        cluster.create_collection("other")
        arguments = (tmp_path, "--url", cluster.get_url())
        run_command("backup", *arguments).check_returncode()
        cluster.send_checked(1, "DELETE", dropped)
        run_command("restore", *arguments, "--collection=other", "--as=dropped").check_returncode()
        run_command("backup", *arguments, "--keep=1").check_returncode()
        assert run_command("check-backup", tmp_path, "--backup=1").returncode == 0
