"""The retry of a restore's end in a cluster that has collections from before version 5."""

from support.cluster import Cluster
from support.system import get_release_binary, wait_until


def test_retried_publication_needs_no_unrelated_collection():
    def publish_job():
        request, headers = {"collections": ["copy"]}, {"Idempotency-Key": "key"}
        return cluster.send(1, "POST", "/v1/restores/1/publish", request, headers=headers, timeout=40)

    with Cluster(binary=get_release_binary(4)) as cluster:
        cluster.create_collection("other", shards=3, replicas=1)
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        collections = {"copy": {"source": 1, "content_hash": "", "settings": {"dimensions": 2, "shards": 1}}}
        cluster.send_checked(1, "PUT", "/v1/restores/1", {"backup": "b", "selection": {}, "collections": collections})
        publish_job().require_success()
        cluster.stop_node(3)
        wait_until(lambda: cluster.send(1, "GET", "/v1/aliases").status == 200)
        assert publish_job().status == 200
