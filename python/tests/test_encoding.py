"""The JSON of request bodies."""

import json
from typing import Any

import numpy as np
import pytest

from raftsearch._encoding import encode_json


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
