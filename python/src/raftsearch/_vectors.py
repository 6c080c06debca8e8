"""Converts vectors to and from base64 with a type prefix, which a collection of any `vector_type` accepts."""

import binascii
import math
import struct
from typing import Any

_MAX_F32 = 3.4028234e38
_NUMPY_PREFIXES = {"<f4": b"f32:", "<f2": b"f16:", "|i1": b"int8:"}
_STRUCT_FORMATS = {"f32": "f", "f16": "e", "int8": "b"}


def encode_vector(vector: Any) -> bytes | None:
    """Return `vector` as a JSON string, or None unless it is a sequence of numbers in the range of a 32-bit float."""
    if type(vector).__name__ in ("ndarray", "memmap"):
        if vector.ndim != 1 or vector.dtype.kind not in "fiu" or not float(abs(vector).max(initial=0)) <= _MAX_F32:
            return None
        array = vector if vector.dtype.str in _NUMPY_PREFIXES else vector.astype("<f4")
        prefix, content = _NUMPY_PREFIXES[array.dtype.str], array.tobytes()
    else:
        components = vector.tolist() if hasattr(vector, "tolist") else vector
        try:
            if not isinstance(components, list | tuple) or isinstance(components[0], bool):
                return None
            prefix, content = b"f32:", struct.pack(f"<{len(components)}f", *components)
            if not math.isfinite(math.hypot(*components)):
                return None
        except (IndexError, OverflowError, struct.error):
            return None
    return b'"%b%b"' % (prefix, binascii.b2a_base64(content, newline=False))


def decode_vector(text: str) -> list[float]:
    """Return the components of a vector of a response in the encoding `typed_base64`."""
    vector_type, _, encoded = text.partition(":")
    content, component_format = binascii.a2b_base64(encoded), _STRUCT_FORMATS[vector_type]
    return list(struct.unpack(f"<{len(content) // struct.calcsize(component_format)}{component_format}", content))
