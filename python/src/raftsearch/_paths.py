"""Ids, tenants and names in request paths."""

import re
from urllib.parse import quote

# A proxy may decode a path, even twice, and then merge its slashes, remove its dot segments, or end it at a delimiter.
_PATH_SAFE = re.compile(r"(?!\.)[^/\\%#?;\x00-\x20\x7f]+")


def is_path_safe(value: str) -> bool:
    """Return whether `value` stays one path segment behind any proxy. Any other value is sent in a body."""
    return _PATH_SAFE.fullmatch(value) is not None


def escape_segment(parameter: str, value: str) -> str:
    """Percent-encode `value`, the argument `parameter`, and refuse one that could select another route."""
    if not is_path_safe(value):
        raise ValueError(
            f"`{parameter}` is {value!r:.64}, but it must not be empty, start with . or contain spaces or /\\%#?;"
        )
    return quote(value, safe="")
