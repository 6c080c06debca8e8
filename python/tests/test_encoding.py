"""The JSON of requests and responses."""

import json
from datetime import datetime
from typing import Any

import numpy as np
import pytest

from raftsearch import Client
from raftsearch._encoding import decode_json, encode_json


@pytest.mark.parametrize(
    "vector",
    [
        [0.5, 2],
        (0.5, 2.0),
        [np.float32(0.5), np.int64(2)],
        np.array([0.5, 2], np.float16),
        np.array([0.5, 2], np.float32),
        np.array([[0.5, 7], [2, 7]])[:, 0],
    ],
)
def test_vectors_of_every_kind_are_encoded(vector: Any) -> None:
    assert json.loads(encode_json({"vector": vector})) == {"vector": [0.5, 2]}
    assert json.loads(encode_json({"id": "1", "vector": vector})) == {"id": "1", "vector": [0.5, 2]}


@pytest.mark.parametrize("body", [{"vector": np.array([np.inf])}, {"vector": [np.nan]}, {"metadata": {"a": np.nan}}])
def test_non_finite_numbers_are_refused(body: dict[str, Any]) -> None:
    with pytest.raises(ValueError, match=r"finite|Out of range"):
        encode_json(body)


def test_numpy_times_are_encoded_as_timestamps() -> None:
    times = {"a": np.array(["2024-03-15T10:00"], "datetime64[ns]"), "b": np.datetime64("2024-03-15")}
    assert json.loads(encode_json(times)) == {"a": ["2024-03-15T10:00:00.000000000"], "b": "2024-03-15"}
    with pytest.raises(ValueError, match="NaT"):
        encode_json({"a": np.datetime64("NaT", "ns")})


@pytest.mark.parametrize("number", [89014103211118510721, -(2**63) - 1, 2**64 - 1])
def test_large_integers_keep_their_digits(number: int) -> None:
    assert decode_json(encode_json({"a": [number]})) == {"a": [number]}


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.datetime64("2024-03"), "2024-03"),
        (np.datetime64("2024"), "2024"),
        (datetime.fromisoformat("1900-01-01T00:09:21+00:09:21"), "1900-01-01T00:00:00+00:00"),
    ],
)
def test_time_keeps_its_meaning(value: object, expected: str) -> None:
    assert encode_json({"time": value}) == b'{"time":"%s"}' % expected.encode()


@pytest.mark.parametrize("value", [np.timedelta64("NaT"), np.timedelta64(5, "ns"), np.array([5], "timedelta64[Y]")])
def test_duration_is_refused(value: object) -> None:
    with pytest.raises(TypeError, match="cannot be encoded"):
        encode_json({"wait": value})


@pytest.mark.parametrize("value", [np.datetime64("20000-01-01"), np.datetime64("-0001-01"), np.ma.masked])
def test_value_that_would_become_another_one_is_refused(value: Any) -> None:
    with pytest.raises(ValueError):
        encode_json({"metadata": {"due": value}})


def test_masked_element_is_refused() -> None:
    array = np.ma.masked_equal([7.0, 1.0], 1.0)
    for body in ({"filter": {"customer": {"$in": array}}}, {"vector": array}):
        for uses_base64 in (False, True):
            with pytest.raises(ValueError):
                encode_json(body, uses_base64)
    assert encode_json({"filter": {"customer": np.ma.array([7])}}) == b'{"filter":{"customer":[7]}}'


@pytest.mark.parametrize("arguments", [{"text": None}, {"text": "a", "filter": None}, {"dry_run": None}])
def test_deletion_with_a_missing_value_is_not_sent(arguments: dict[str, Any]) -> None:
    with Client("127.0.0.1:10000", retry_timeout=0) as client, pytest.raises(ValueError, match="is None"):
        client.open_collection("tickets").delete_by_query(**({"filter": {"status": "closed"}} | arguments))
