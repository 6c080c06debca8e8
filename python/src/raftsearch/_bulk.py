"""Divides the lines of a bulk write into requests."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from ._encoding import encode_json
from ._errors import ApiError, ProxyError
from ._retries import Call, Cluster, Outcome
from ._types import BulkLine, BulkResult, WriteResult

_REQUEST_BYTES = 4 << 20


class _EncodedLine(NamedTuple):
    document_key: bytes
    content: bytes


def write_lines(
    lines: Iterable[BulkLine],
    send_request: Callable[[list[bytes]], Call[list[Outcome]]],
    result: BulkResult,
    cluster: Cluster,
) -> Call[None]:
    """Send `lines` in order, and append the outcomes of each request to `result`."""
    max_bytes = _REQUEST_BYTES
    # For each document, the index of its first line that may still apply, or that the caller may send again.
    unsettled_indexes: dict[bytes, int] = {}
    for pending_lines in _split_batches((_encode_line(line, cluster.accepts_base64) for line in lines), _REQUEST_BYTES):
        while batch := next(_split_batches(pending_lines, max_bytes), None):
            blocking_indexes = [unsettled_indexes.get(line.document_key) for line in batch]
            contents = [line.content for line, index in zip(batch, blocking_indexes, strict=True) if index is None]
            outcomes = (yield from send_request(contents)) if contents else []
            if len(contents) > 1 and all(
                isinstance(item, ProxyError) and item.code == "too_large" for item in outcomes
            ):
                max_bytes = sum(map(len, contents)) // 2
                continue
            del pending_lines[: len(batch)]
            items = iter([_require_response(outcome) for outcome in outcomes])
            for line, index in zip(batch, blocking_indexes, strict=True):
                item = next(items) if index is None else ApiError("not_sent", f"line {index} of this document failed")
                if isinstance(item, ApiError) and item.is_transient:
                    unsettled_indexes.setdefault(line.document_key, len(result.items))
                result.items.append(item)


def _encode_line(line: BulkLine, uses_base64: bool) -> _EncodedLine:
    return _EncodedLine(
        encode_json({"tenant": line.get("tenant"), "id": line.get("id")}), encode_json(line, uses_base64)
    )


def _require_response(outcome: Outcome) -> WriteResult | ApiError:
    if not isinstance(outcome, WriteResult | ApiError):
        raise outcome
    return outcome


def _split_batches(lines: Iterable[_EncodedLine], max_bytes: int) -> Iterator[list[_EncodedLine]]:
    """Group `lines` into batches of up to `max_bytes`, or of one longer line."""
    batch: list[_EncodedLine] = []
    byte_count = 0
    for line in lines:
        if batch and byte_count + len(line.content) > max_bytes:
            yield batch
            batch, byte_count = [], 0
        batch.append(line)
        byte_count += len(line.content) + 1
    if batch:
        yield batch
