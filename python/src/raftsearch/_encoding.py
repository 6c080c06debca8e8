"""Encodes request bodies and decodes response bodies."""

import json
import operator
from collections.abc import Mapping
from datetime import UTC, date, datetime, timedelta
from typing import Any
from uuid import UUID

import orjson

from ._types import Chunk, Identifier
from ._vectors import encode_vector

_IDENTIFIER_FIELDS = ("id", "tenant", "similar_to")
_CHUNK_LIST_FIELDS = ("chunks", "put_chunks")
# Maps digits to 0, and the bytes that can precede an integer's digits to a colon.
_NUMBER_SHAPES = bytes.maketrans(b"123456789,[-", b"000000000:::")
_LONG_INTEGER_SHAPE = b":" + b"0" * 19


def format_identifier(parameter: str, value: Identifier) -> str:
    """Return the id or tenant `value`, the argument `parameter`, as a string."""
    if isinstance(value, str):
        # `str()` of a subclass, such as an enumeration, need not be its characters.
        return str.__str__(value)
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise ValueError(f"`{parameter}` is {value!r:.64}, but it must be a string, an integer or a UUID")
    return str(operator.index(value))


def check_list(parameter: str, values: object) -> None:
    """Refuse a string as the list argument `parameter`, since each of its characters would count as an element."""
    if isinstance(values, str | bytes):
        raise ValueError(f"`{parameter}` is {values!r:.64}, but it must be a list")


def format_identifiers(fields: Mapping[str, Any]) -> dict[str, Any]:
    """Return a copy of `fields` whose integer and UUID identifiers are strings. The server refuses other types."""
    result = dict(fields)
    for name in _IDENTIFIER_FIELDS:
        value: Any = result.get(name)
        if isinstance(value, UUID) or (hasattr(value, "__index__") and not isinstance(value, bool)):
            result[name] = format_identifier(name, value)
    return result


def _convert_time(value: Any) -> object:
    if value != value:
        raise ValueError("NaT cannot be encoded as JSON; use None for a missing time")
    if isinstance(value, datetime) and (offset := value.utcoffset()) and offset % timedelta(minutes=1):
        value = value.astimezone(UTC)  # An offset in RFC 3339 has no seconds.
    if isinstance(value, date):
        return value.isoformat()
    if not 0 <= int(value.astype("datetime64[Y]").astype("int64")) + 1970 <= 9999:
        raise ValueError(f"{value!r} is outside the years 0 to 9999, so it would be compared as a string")
    # `item` gives the first day of a month or a year, and an integer for a time with nanoseconds.
    is_period = value.dtype.name.endswith(("[M]", "[Y]"))
    return value.item() if isinstance(value.item(), date) and not is_period else str(value)


def _has_masked_element(value: Any) -> bool:
    return hasattr(value, "recordmask") and bool(value.recordmask.any())


def _convert_value(value: Any) -> object:
    numpy_kind = getattr(getattr(value, "dtype", None), "kind", None)
    if numpy_kind == "M" and value.ndim:
        return list(value)
    if numpy_kind == "M" or isinstance(value, date):
        return _convert_time(value)
    if hasattr(value, "tolist") and numpy_kind != "m":
        # `tolist` makes None of a masked element.
        if (converted := value.tolist()) is None or _has_masked_element(value):
            raise ValueError(f"{value!r:.64} cannot be encoded as JSON; use None for a missing value")
        return converted
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"{value!r:.64} of type {type(value).__name__} cannot be encoded as JSON")


_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_convert_value)


def encode_json(body: Mapping[str, Any], uses_base64: bool = False) -> bytes:
    """Encode `body`, which may hold NumPy values, mappings, dates and UUIDs.

    orjson encodes a vector many times faster than `json`. It gets nothing else, because it writes NaN as null, which in
    a patch would remove a metadata key.
    """
    fields = format_identifiers(body)
    members = []
    if (vector := fields.pop("vector", None)) is not None:
        members.append(b'"vector":' + _encode_vector_value(vector, uses_base64))
    # Release 0.3.0 refuses the fields of chunks even if they are null. A cluster that stores chunks accepts base64.
    for name in _CHUNK_LIST_FIELDS:
        if (chunks := fields.pop(name, None)) is not None:
            members.append(b'"%b":[%b]' % (name.encode(), b",".join(_encode_chunk(name, chunk) for chunk in chunks)))
    if (removed_ids := fields.pop("remove_chunks", None)) is not None:
        fields["remove_chunks"] = removed_ids
    if fields:
        members.append(_ENCODER.encode(fields).encode()[1:-1])
    return b"{%b}" % b",".join(members)


def _encode_chunk(parameter: str, chunk: object) -> bytes:
    fields = vars(chunk) if isinstance(chunk, Chunk) else chunk
    if not isinstance(fields, Mapping):
        raise ValueError(f"`{parameter}` has {chunk!r:.64}, but it must be a list of mappings")
    return encode_json(fields, uses_base64=True)


def _encode_vector_value(vector: Any, uses_base64: bool) -> bytes:
    if _has_masked_element(vector):
        raise ValueError("`vector` has a masked element, but it must hold only finite numbers")
    encoded_vector = encode_vector(vector) if uses_base64 else None
    encoded_vector = encoded_vector or orjson.dumps(vector, _convert_value, orjson.OPT_SERIALIZE_NUMPY)
    if not encoded_vector.startswith(b'"') and b"null" in encoded_vector:
        raise ValueError(f"`vector` is {vector!r:.64}, but it must hold only finite numbers")
    return encoded_vector


def decode_json(content: bytes) -> Any:
    """Decode `content` with orjson, unless it may have an integer beyond 64 bits, which orjson would round."""
    return json.loads(content) if _LONG_INTEGER_SHAPE in content.translate(_NUMBER_SHAPES) else orjson.loads(content)
