"""Encodes request bodies."""

import json
from collections.abc import Mapping
from datetime import date
from typing import Any

import orjson


def _convert_value(value: Any) -> object:
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"{value!r:.64} of type {type(value).__name__} cannot be encoded as JSON")


_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_convert_value)


def encode_json(body: Mapping[str, Any]) -> bytes:
    """Encode `body`, which may hold NumPy values, mappings and dates.

    orjson encodes a vector many times faster than `json`. It gets nothing else, because it writes NaN as null, which in
    a patch would remove a metadata key.
    """
    fields = dict(body)
    vector = fields.pop("vector", None)
    encoded_fields = _ENCODER.encode(fields).encode()
    if vector is None:
        return encoded_fields
    encoded_vector = orjson.dumps(vector, _convert_value, orjson.OPT_SERIALIZE_NUMPY)
    if b"null" in encoded_vector:
        raise ValueError(f"`vector` is {vector!r:.64}, but it must hold only finite numbers")
    return b'{"vector":' + encoded_vector + (b"," if fields else b"") + encoded_fields[1:]
