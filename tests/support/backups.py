"""Collections and commands of the tests of backups and restores."""

from support.proxy import Proxy, ProxyResponse
from support.system import run_checked_command, run_command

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
