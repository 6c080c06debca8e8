"""The Python client with limited keys and broken connections."""

import http.client
import socket

from langchain_core.embeddings import DeterministicFakeEmbedding
from raftsearch import Client
from raftsearch.langchain import RaftsearchVectorStore

from support.cluster import Cluster
from support.system import get_release_binary


def test_incomplete_body_is_a_refusal_that_clients_retry():
    with Cluster(1) as cluster:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(1))
        connection.request("POST", f"{cluster.create_collection()}/bulk", b"{", {"Content-Length": "2"})
        connection.sock.shutdown(socket.SHUT_WR)
        assert connection.getresponse().status == 429


def test_vector_store_opens_an_alias_with_a_key_that_is_limited_to_it():
    with Cluster(1, use_tls=True) as cluster:
        cluster.create_collection("tickets")
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
        grant = {"name": "application", "actions": ["search", "write"], "collections": ["current"]}
        key = cluster.send_checked(1, "POST", "/v1/keys", grant)["secret"]
        with Client(cluster.get_url(), api_key=key, ca_file=cluster.credentials / "ca.pem") as client:
            store = RaftsearchVectorStore(client, "current", DeterministicFakeEmbedding(size=2))
            store.add_texts(["refund"])
            assert store.similarity_search("refund")[0].page_content == "refund"


def test_tenant_with_a_space_is_deleted_through_the_previous_release():
    with Cluster(1, binary=get_release_binary(3)) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection(multi_tenant=True), [{"id": "1", "tenant": "Acme Corp"}])
        tickets = client.open_collection("tickets")
        tickets.set_synonyms([{"terms": ["refund", "repayment"]}], tenant="Acme Corp")
        assert tickets.delete_tenant("Acme Corp") == 1
        assert tickets.get_synonyms(tenant="Acme Corp") == []
