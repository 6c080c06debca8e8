"""Calls whose first attempt reaches the cluster after they have returned, or loses its response."""

from collections.abc import Callable

import httpx
import pytest

from raftsearch import ApiError, Client

MUTATIONS: list[Callable[[Client, str], object]] = [
    lambda client, name: client.open_collection(name).delete_tenant("acme"),
    lambda client, name: client.open_collection(name).delete_by_query("ticket", tenant="acme"),
    lambda client, name: client.open_collection(name).set_synonyms([], tenant="acme"),
    lambda client, name: client.drop_collection(name),
    lambda client, name: client.remove_alias(f"{name}-alias"),
]


def delay_next_request(monkeypatch: pytest.MonkeyPatch, is_also_delivered: bool = False) -> Callable[[], object]:
    """Answer the next request as a gateway that timed out, and return a function that delivers it."""
    requests = []

    def deliver_request() -> httpx.Response:
        with httpx.Client(trust_env=False) as http:
            return http.send(requests[0])

    def respond(_: object, request: httpx.Request) -> httpx.Response:
        monkeypatch.undo()
        requests.append(request)
        if is_also_delivered:
            deliver_request()
        return httpx.Response(504)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", respond)
    return deliver_request


@pytest.mark.parametrize("is_also_delivered", [False, True])
@pytest.mark.parametrize("mutate", MUTATIONS)
def test_delayed_attempt_undoes_no_later_write(
    client: Client,
    name: str,
    monkeypatch: pytest.MonkeyPatch,
    mutate: Callable[[Client, str], object],
    is_also_delivered: bool,
) -> None:
    collection = client.open_collection(f"{name}-alias")

    def load_collection() -> None:
        client.create_collection(name, 2, shards=1, multi_tenant=True)
        client.set_alias(f"{name}-alias", name)
        collection.put("1", tenant="acme", text="ticket")
        collection.set_synonyms([{"terms": ["bill", "invoice"]}], tenant="acme")

    load_collection()
    deliver_request = delay_next_request(monkeypatch, is_also_delivered)
    mutate(client, name)
    load_collection()
    deliver_request()
    assert (collection.count(tenant="acme"), len(collection.get_synonyms(tenant="acme"))) == (1, 1)


def test_delayed_drop_of_an_absent_collection(client: Client, name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    deliver_request = delay_next_request(monkeypatch)
    with pytest.raises(ApiError, match=r"^collection_not_found"):
        client.drop_collection(name)
    client.create_collection(name, 2, shards=1)
    deliver_request()
    assert name in client.list_collections()
