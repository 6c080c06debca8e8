"""The tokens of a session."""

import base64
import os
import threading
from collections.abc import Container, Iterable
from operator import itemgetter

_TOKEN_CHECKSUM_BYTES = 4
_EPOCH_SHIFT = 40
_LEADERSHIP_BITS = 32
_LOCK = threading.RLock()
if hasattr(os, "register_at_fork"):
    # A child would otherwise inherit the lock from a thread that it does not have.
    os.register_at_fork(before=_LOCK.acquire, after_in_parent=_LOCK.release, after_in_child=_LOCK.release)


def parse_token(token: str) -> tuple[int, int, int]:
    """Return the issuer, the shard and the log index, which follow the format version as LEB128 integers.

    The high half of the issuer identifies the collection, and the low half the leadership that wrote the entry.
    A hash after a period is ignored.
    """
    numbers, number, shift = [], 0, 0
    for byte in base64.urlsafe_b64decode(token.partition(".")[0] + "==")[1:-_TOKEN_CHECKSUM_BYTES]:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(number)
            number, shift = 0, 0
    issuer, shard, index = numbers
    return issuer, shard, index


def list_collections(tokens: Iterable[str]) -> set[int]:
    return {parse_token(token)[0] >> _LEADERSHIP_BITS for token in tokens}


class SessionTokens:
    """The newest token of each leadership of a shard, since a rollback between two may have lost the earlier one."""

    def __init__(self) -> None:
        self._newest: dict[tuple[int, int], tuple[tuple[int, int], str]] = {}
        # Tokens of an alias's earlier collection may be gone. Only a linearizable read reflects their writes' copies.
        self.is_incomplete = False

    def add_tokens(self, tokens: Iterable[str]) -> None:
        for token in tokens:
            issuer, shard, index = parse_token(token)
            # No token stands for one from before a forced recovery, whose write may be lost.
            ranked_token = (-(index >> _EPOCH_SHIFT), index), token
            with _LOCK:
                self._newest[issuer, shard] = max(self._newest.get((issuer, shard), ranked_token), ranked_token)

    def replace_tokens(self, old_tokens: Iterable[str], new_tokens: list[str]) -> None:
        removed = set(old_tokens)
        with _LOCK:
            self.is_incomplete |= not list_collections(removed) <= list_collections(new_tokens)
            self._newest = {key: value for key, value in self._newest.items() if value[1] not in removed}
            self.add_tokens(new_tokens)

    def remove_superseded_tokens(self, accepted_tokens: list[str], unchecked_shards: Container[int] = ()) -> None:
        """Keep only the newest of each shard's `accepted_tokens`, which a search has found in one history."""
        accepted, shards = set(accepted_tokens), set()
        with _LOCK:
            items = [item for item in self._newest.items() if item[1][1] in accepted]
            for (issuer, shard), _ in sorted(items, key=itemgetter(1), reverse=True):
                if (issuer >> _LEADERSHIP_BITS, shard) in shards and shard not in unchecked_shards:
                    del self._newest[issuer, shard]
                shards.add((issuer >> _LEADERSHIP_BITS, shard))

    def list_tokens(self) -> list[str]:
        with _LOCK:
            return [token for _, token in self._newest.values()]

    def group_by_collection(self) -> list[list[str]]:
        """Return the tokens of each collection id."""
        groups: dict[int, list[str]] = {}
        with _LOCK:
            for (issuer, _), (_, token) in self._newest.items():
                groups.setdefault(issuer >> _LEADERSHIP_BITS, []).append(token)
        return list(groups.values())
