"""LangChain's standard suite, and what the store adds to it."""

from collections.abc import Generator

import numpy
import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_core.vectorstores import VectorStore
from langchain_tests.integration_tests import VectorStoreIntegrationTests

from raftsearch import Client
from raftsearch.langchain import RaftsearchVectorStore


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, client: Client, name: str) -> Generator[VectorStore, None, None]:
        yield RaftsearchVectorStore(client, name, self.get_embeddings())
        client.drop_collection(name)


def test_hybrid_search_is_filtered_and_confined_to_its_tenant(client: Client, name: str) -> None:
    embedding = DeterministicFakeEmbedding(size=16)
    texts, metadatas = ["refund policy", "password reset", "refund form"], [{"n": 1}, {"n": 1}, {"n": 2}]
    acme, globex = (
        RaftsearchVectorStore.from_texts(
            texts, embedding, metadatas, client=client, collection=name, tenant=tenant, hybrid=tenant == "acme"
        )
        for tenant in ["acme", "globex"]
    )
    documents = acme.similarity_search("refund", k=10, filter={"n": 1})
    assert [document.page_content for document in documents] == ["refund policy", "password reset"]
    [(document, score)] = globex.similarity_search_with_relevance_scores("refund form", k=1)
    assert document.page_content == "refund form" and 0.999 < score <= 1
    assert len(globex.max_marginal_relevance_search("refund form", k=2)) == 2


async def test_tenant_of_a_call_overrides_that_of_the_store(client: Client, name: str) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=4), tenant="acme")
    store.add_texts(["own"], ids=["1"])
    store.add_texts(["foreign"], ids=["1"], tenant="other")
    await store.aadd_texts(["foreign"], ids=["2"], tenant="other")
    assert [document.page_content for document in store.similarity_search("a", tenant="other")] == ["foreign"] * 2
    store.delete(["1"], tenant="other")
    assert client.open_collection(name).list_tenants() == {"acme": 1, "other": 1}
    with pytest.raises(TypeError, match="namespace"):
        store.add_texts(["foreign"], namespace="other")
    with pytest.raises(TypeError, match="filter"):
        store.delete(["1"], filter={"n": 1})


def test_get_by_ids_skips_any_number_of_absent_ids(client: Client, name: str) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=4))
    store.add_texts(["refund"], ids=["10000"])
    documents = store.get_by_ids(["", "a" * 2000, *map(str, range(10_001))])
    assert [document.id for document in documents] == ["10000"]


def test_string_is_no_list_of_ids(client: Client, name: str) -> None:
    store = RaftsearchVectorStore(client, name, VectorStoreIntegrationTests.get_embeddings())
    store.add_texts(["a", "b"], ids=["1", "12"])
    for call in (store.delete, store.get_by_ids, store.add_texts, lambda ids: store.add_texts(["a", "b"], ids=ids)):
        with pytest.raises(ValueError, match="must be a list"):
            call("12")
    assert len(store.get_by_ids(["1", "12"])) == 2


async def test_relevance_scores_need_no_settings(client: Client, name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=4))
    store.add_texts(["refund", "parcel", "password"])
    expected = pytest.approx([max(score, 0) for _, score in store.similarity_search_with_score("refund")], abs=1e-4)
    monkeypatch.delattr(Client, "get_collection")
    assert [score for _, score in store.similarity_search_with_relevance_scores("refund")] == expected
    assert [score for _, score in await store.asimilarity_search_with_relevance_scores("refund")] == expected


@pytest.mark.parametrize("ids", [[0], [0, 1]])
def test_ids_may_be_an_array(client: Client, name: str, ids: list[int]) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=4))
    assert store.add_texts(["refund"] * len(ids), ids=numpy.array(ids)) == list(map(str, ids))


async def test_documents_of_an_iterator_are_stored(client: Client, name: str) -> None:
    documents = [Document("refund", id=str(index), metadata={"n": index}) for index in range(4)]
    embedding = DeterministicFakeEmbedding(size=4)
    store = RaftsearchVectorStore.from_documents(iter(documents[:1]), embedding, client=client, collection=name)
    await RaftsearchVectorStore.afrom_documents(iter(documents[1:2]), embedding, client=client, collection=name)
    store.add_documents(iter(documents[2:3]))
    await store.aadd_documents(iter(documents[3:]))
    assert store.get_by_ids(["0", "1", "2", "3"]) == documents


def test_split_text_is_one_hit_with_its_nearest_chunk(client: Client, name: str) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=16), split_text=str.splitlines)
    texts = ["refund policy\nrefund form", "password reset\nlogin page\nsecurity key"]
    store.add_texts(texts, ids=["1", "2"])
    [(document, score), (other, _)] = store.similarity_search_with_relevance_scores("login page", k=5)
    assert (document.id, document.page_content, other.id) == ("2", "login page", "1") and 0.999 < score <= 1
    assert store.similarity_search_with_relevance_scores("login page", include_chunks=0)[0][1] == score
    assert [document.id for document in store.max_marginal_relevance_search("refund form")] == ["1", "2"]
    assert [document.page_content for document in store.get_by_ids(["1", "2"])] == texts


async def test_asynchronous_addition_of_texts_stores_an_iterator_and_checks_its_ids(client: Client, name: str) -> None:
    store = RaftsearchVectorStore(client, name, DeterministicFakeEmbedding(size=16))
    ids = await store.aadd_texts(text for text in "abc")
    assert [document.page_content for document in store.get_by_ids(ids)] == ["a", "b", "c"]
    with pytest.raises(ValueError):
        await store.aadd_texts(["a", "b"], ids=["1"])
