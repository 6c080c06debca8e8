"""A small corpus of unequal tenants, and the requests whose answers no change of the shards may alter."""

from support.requests import encode_lines
from support.system import run_checked_command

SIZES = {"large": 900, "shared": 40, **{f"small{number}": 20 for number in range(30)}}
ROUTED = {"multi_tenant": True, "routing": "tenant"}


def load_tenants(cluster, collection):
    """Return one token of each shard."""
    lines = [
        {
            "tenant": tenant,
            "id": str(number),
            "text": "refund " * (1 + number % 5) + "card " * (number % 11),
            "vector": [1, number + size / 1000],
            "metadata": {"priority": number % 3},
        }
        for tenant, size in SIZES.items()
        for number in range(size)
    ]
    items = sorted(cluster.write_bulk(collection, lines), key=lambda item: item["version"])
    return list({item["shard"]: item["token"] for item in items}.values())


def list_span(cluster, collection, *tenants):
    responses = [cluster.send_checked(1, "GET", f"{collection}/shards?tenant={tenant}") for tenant in tenants]
    return sorted({shard["shard"] for response in responses for shard in response["shards"]})


def read_answers(cluster, collection, tokens=()):
    """Return the results of several kinds of request, after checking that each search has covered its span."""
    answers = []
    for tenant in ("large", "small3"):
        for options in ({}, {"vector": [1, 2]}, {"shared_tenant": "shared"}, {"facets": ["priority"]}):
            request = {"tenant": tenant, "text": "refund", "exact": True, "include_positions": True, **options}
            request |= {"tokens": tokens} if tokens else {"consistency": "linearizable"}
            response = cluster.send_checked(2, "POST", f"{collection}/search", request)
            span = list_span(cluster, collection, tenant, options.get("shared_tenant", tenant))
            assert (response["total_shards"], sorted(map(int, response["positions"]))) == (len(span), span)
            answers.append([(hit["tenant"], hit["id"], hit["score"]) for hit in response["hits"]])
            answers.append(response.get("facets"))
        answers.append(list(cluster.scroll_documents(collection, tenant=tenant, consistency="linearizable")))
    return [*answers, cluster.send_checked(1, "GET", f"{collection}/tenants")]


def reindex(cluster, *options, name="tickets"):
    run_checked_command("reindex", name, "--url", cluster.get_url(), *options)


def send_line(cluster, collection, line):
    """Return the error code of one bulk line, if it has one."""
    body = cluster.send(1, "POST", f"{collection}/bulk", encode_lines([line])).body
    return body.get("items", [body])[0].get("error", {}).get("code")
