"""LangChain's standard suite, and what the store adds to it."""

from collections.abc import Generator

import pytest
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
