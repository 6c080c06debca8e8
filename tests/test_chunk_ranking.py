"""Compares searches of documents with chunks with brute force, through patches, seals, merges and restarts."""

import math
import random
import signal

import numpy
import pytest
from raftsearch import Client

from support.cluster import Cluster

WORDS = [f"word{letter}" for letter in "abcdefghijklmnopqrtuvwxz"]
DIMENSIONS = 16


class Model:
    """The expected documents of one collection."""

    def __init__(self, metric):
        self.random, self.metric, self.documents = random.Random(1), metric, {}

    def draw_text(self):
        return " ".join(self.random.choices(WORDS, k=self.random.randint(1, 4)))

    def draw_vector(self, center=(0,) * DIMENSIONS, spread=60):
        return [component + self.random.randint(-spread, spread) for component in center]

    def draw_chunks(self, count):
        """The vectors are close to each other, so that a few documents have all of the nearest chunks."""
        chunks, center = [], self.draw_vector()
        for index in self.random.sample(range(40), count):
            chunk = {"id": str(index), "text": self.draw_text(), "vector": self.draw_vector(center, 15)}
            chunk["field"] = self.random.choice(["chunks", "chunks", "note", "subject"])
            chunks.append(chunk | self.random.choice([{}, {}, {}, {"text": None}, {"vector": None}]))
        return chunks

    def draw_write(self):
        """Apply a random write, and return its bulk line."""
        key = (self.random.choice("aab"), str(self.random.randrange(800)))
        line, metadata = {"tenant": key[0], "id": key[1]}, {"group": self.random.randrange(3)}
        kind = self.random.choice(["put", "delete", "metadata", "chunks"]) if key in self.documents else "put"
        if kind == "put":
            self.documents[key] = {
                "text": self.random.choice([None, self.draw_text(), {"subject": self.draw_text()}]),
                "vector": self.random.choice([None, self.draw_vector()]),
                "metadata": metadata,
                "chunks": self.draw_chunks(self.random.choice([0, 1, 3, 8, 40])),
            }
            return line | self.documents[key]
        if kind == "delete":
            del self.documents[key]
            return line | {"op": "delete"}
        if kind == "metadata":
            self.documents[key]["metadata"] = metadata
            return line | {"op": "patch", "metadata": metadata}
        chunks = self.draw_chunks(20)
        added, removed_ids = chunks[: self.random.randrange(3)], [chunk["id"] for chunk in chunks[3:]]
        merged = {chunk["id"]: chunk for chunk in self.documents[key]["chunks"] + added}
        self.documents[key]["chunks"] = [chunk for id, chunk in merged.items() if id not in removed_ids]
        return line | {"op": "patch", "put_chunks": added, "remove_chunks": removed_ids}

    def list_parts(self, tenant, hidden_field):
        """Return the visible `(field, words, vector)` tuples of each document of `tenant`."""
        parts = {}
        for (owner, id), document in self.documents.items():
            field, text = "text", document["text"]
            field, text = ("subject", text["subject"]) if isinstance(text, dict) else (field, text)
            chunks = [{"field": field, "text": text, "vector": document["vector"]}, *document["chunks"]]
            if owner == tenant:
                visible = (chunk for chunk in chunks if chunk["field"] != hidden_field)
                parts[id] = [(chunk["field"], (chunk["text"] or "").split(), chunk["vector"]) for chunk in visible]
        return parts

    def score_vectors(self, query, vectors):
        vectors, query = numpy.array(vectors, float), numpy.array(query, float)
        if self.metric == "l2":
            return -((vectors - query) ** 2).sum(axis=1)
        return vectors @ query / numpy.linalg.norm(vectors, axis=1) / numpy.linalg.norm(query)


def compute_bm25(parts, terms, weights):
    lengths = {id: sum(len(words) for _, words, _ in document) for id, document in parts.items()}
    document_count, scores = sum(map(bool, lengths.values())), {}
    average_length = sum(lengths.values()) / document_count
    for term in terms:
        sums = ((id, sum(weights.get(it[0], 1) * it[1].count(term) for it in parts[id])) for id in parts)
        frequencies = {id: frequency for id, frequency in sums if frequency}
        inverse_frequency = math.log((document_count + 1) / (len(frequencies) + 0.5))
        for id, frequency in frequencies.items():
            saturation = frequency / (frequency + 1.2 * (0.25 + 0.75 * lengths[id] / average_length))
            scores[id] = scores.get(id, 0) + inverse_frequency * saturation
    return scores


def check_ranking(hits, expected_scores, min_recall=1):
    assert len({hit.id for hit in hits}) == len(hits) == min(20, len(expected_scores))
    assert [hit.score for hit in hits] == pytest.approx([expected_scores[hit.id] for hit in hits], rel=1e-5)
    cutoff = sorted(expected_scores.values())[-len(hits)]
    assert sum(expected_scores[hit.id] >= cutoff - 1e-6 for hit in hits) >= min_recall * len(hits)


def check_searches(collection, model, tenant, hidden_field):
    parts = model.list_parts(tenant, hidden_field)
    for group in (None, 1):
        options = {"tenant": tenant, "limit": 20, "filter": group and {"group": group}, "consistency": "linearizable"}
        ids = [id for id in parts if group in (None, model.documents[tenant, id]["metadata"]["group"])]
        query = model.draw_vector()
        vectors = {id: [vector for *_, vector in parts[id] if vector] for id in ids}
        expected = {id: model.score_vectors(query, vectors[id]).max() for id in ids if vectors[id]}
        check_ranking(collection.search(vector=query, exact=True, **options).hits, expected)
        hits = collection.search(vector=query, include_chunks=1, include_vector=True, **options).hits
        check_ranking(hits, expected, min_recall=0.9)
        for hit in hits:
            returned = [vector for vector in [hit.vector, *(chunk.vector for chunk in hit.chunks)] if vector]
            assert model.score_vectors(query, returned).max() == pytest.approx(hit.score)

        terms = model.random.sample(WORDS, 2)
        for weights in ({}, {"subject": 3, "chunks": 2}):
            scores = compute_bm25(parts, terms, weights)
            hits = collection.search(" ".join(terms), field_weights=weights, **options).hits
            check_ranking(hits, {id: scores[id] for id in ids if id in scores})
        phrase, options = " ".join(terms), options | {"limit": 1000, "syntax": "query"}
        for text, expected_ids in [
            (phrase, {id for id in ids if set(terms) <= {word for _, words, _ in parts[id] for word in words}}),
            (f'"{phrase}"', {id for id in ids if any(phrase in " ".join(words) for _, words, _ in parts[id])}),
            (f"note:{terms[0]}", {id for id in ids if any(it[0] == "note" and terms[0] in it[1] for it in parts[id])}),
        ]:
            assert {hit.id for hit in collection.search(text, **options).hits} == expected_ids, text


def check_documents(collection, model, tenant):
    expected = {id: document for (owner, id), document in model.documents.items() if owner == tenant}
    for actual in collection.get_many(expected, tenant=tenant):
        content = {"text": actual.text, "vector": actual.vector, "metadata": actual.metadata}
        assert content | {"chunks": list(map(vars, actual.chunks))} == expected[actual.id]


@pytest.mark.parametrize(("metric", "vector_type", "shards"), [("cosine", "f32", 1), ("l2", "int8", 40)])
def test_searches_equal_brute_force(metric, vector_type, shards):
    def open_client(api_key):
        return Client(cluster.list_urls(), api_key=api_key, ca_file=cluster.credentials / "ca.pem")

    model = Model(metric)
    with Cluster(1, use_tls=True) as cluster, open_client(cluster.admin_key) as client:
        settings = {"metric": metric, "vector_type": vector_type, "shards": shards, "multi_tenant": True}
        client.create_collection("tickets", DIMENSIONS, **settings)
        key = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["search"], "hidden_fields": ["text.note"]})
        collection = client.open_collection("tickets")
        steps = [
            (400, lambda: None),
            (1500, collection.purge),
            (300, lambda: cluster.restart_node(1, signal.SIGKILL)),
            (300, collection.purge),
            (60, lambda: cluster.restart_node(1)),
        ]
        for write_count, run_step in steps:
            collection.write_bulk([model.draw_write() for _ in range(write_count)])
            run_step()
            cluster.wait_until_ready()
            with open_client(key["secret"]) as limited_client:
                for tenant in "ab":
                    check_documents(collection, model, tenant)
                    check_searches(collection, model, tenant, None)
                    check_searches(limited_client.open_collection("tickets"), model, tenant, "note")
