"""Collections and commands of the tests of backups and restores."""

from concurrent.futures import ThreadPoolExecutor

from support.network import PartitionableCluster
from support.proxy import Proxy, ProxyResponse
from support.system import poll_until, run_checked_command, run_command

KEEP_ONLY_NEWEST = ("--keep=1", "--grace-hours=0")


def write_tickets(cluster, collection, text="refund", count=20, **fields):
    cluster.write_bulk(collection, [{"id": str(index), "text": text, **fields} for index in range(count)])


def create_tickets(cluster, name="tickets", **settings):
    collection = cluster.create_collection(name, **settings)
    write_tickets(cluster, collection)
    return collection


def back_up(cluster, location, *options, **keywords):
    run_checked_command("backup", location, "--url", cluster.get_url(), *options, **keywords)


def restore_backup(cluster, location, *options, **keywords):
    run_checked_command("restore", location, "--url", cluster.get_url(), *options, **keywords)


def drop_collections(cluster):
    for name in cluster.read_json("/v1/collections")["collections"]:
        cluster.send_checked(1, "DELETE", f"/v1/collections/{name}")


def run_refused_restore(cluster, location, *options, path_part="/bulk", accepted_count=0, **keywords):
    """Leave an unfinished restore behind: refuse its requests with `path_part` after the first `accepted_count`."""
    requests = []

    def refuse_request(request, forward):
        if path_part not in request.path:
            return forward(request)
        requests.append(request)
        return ProxyResponse(403) if len(requests) > accepted_count else forward(request)

    with Proxy(cluster.get_port(1), refuse_request) as proxy:
        result = run_command("restore", location, "--url", proxy.url, "--concurrency=1", *options, **keywords)
    assert result.returncode == 1 and len(requests) > accepted_count, result.stderr


def read_texts_after_delayed_write(location, *, is_merge):
    """Delay a restore's write between two nodes, until a repetition has succeeded and each text is "edited"."""

    def delay_bulk(request, forward):
        if "/bulk" not in request.path:
            return forward(request)
        cluster.set_link_faults([(4, node, "mtu") for node in (1, 2, 3)])
        writes.append(executor.submit(forward, request))
        poll_until(writes[0].done, 0.1)
        return ProxyResponse(403)

    with PartitionableCluster() as cluster, ThreadPoolExecutor() as executor:
        collection, writes = cluster.create_collection(), []
        write_tickets(cluster, collection, " ".join(map(str, range(2000))))
        back_up(cluster, location)
        if not is_merge:
            drop_collections(cluster)
        cluster.join_node(4)
        cluster.wait_until_ready()
        with Proxy(cluster.get_port(4), delay_bulk) as proxy:
            run_command("restore", location, "--url", proxy.url, "--merge")
        restore_backup(cluster, location, "--merge")
        write_tickets(cluster, collection, "edited")
        cluster.set_link_faults([])
        writes[0].result()
        return {document["text"][:20] for document in cluster.scroll_documents(collection).values()}
