"""The exceptions of the client."""

from collections.abc import Mapping, Sequence
from typing import Any

_TRANSIENT_CODES = frozenset(
    {"overloaded", "no_quorum", "shards_unreachable", "token_not_reached", "outcome_unknown", "disk_full", "not_sent"}
)
REJECTION_CODES = frozenset({"invalid_request", "not_found", "version_conflict", "idempotency_conflict", "too_large"})
ERROR_CODES = _TRANSIENT_CODES.union(
    REJECTION_CODES,
    {"not_primary"},
    {"invalid_token", "unauthenticated", "forbidden", "collection_not_found", "already_exists", "cursor_expired"},
)


class RaftsearchError(Exception):
    """The base of this package's exceptions."""

    @property
    def is_transient(self) -> bool:
        """Whether the same request may succeed later or through another node."""
        return False


class UnavailableError(RaftsearchError):
    """No node gave a valid response. A write that fails with this was not sent."""

    def __init__(self, message: str, was_sent: bool = False) -> None:
        super().__init__(message)
        self.was_sent = was_sent

    @property
    def is_transient(self) -> bool:
        """Always true."""
        return True


class CertificateError(UnavailableError):
    """A node's certificate is not trusted. Each other node is tried once, and the request is not retried."""

    @property
    def is_transient(self) -> bool:
        """Always false."""
        return False


class ApiError(RaftsearchError):
    """An error response.

    Attributes:
        code: The machine-readable cause, such as `invalid_request` or `no_quorum`.
        message: A description that names the field and the value.
        unreachable_shards: The affected shards, for `shards_unreachable` and `token_not_reached`.
        token: The log position at which a shard has refused a write, as for a `version_conflict`.
        reason: A stable string that tells the causes of `code` apart, where it has several.
        stored: The source version of the reason `already_copied`, or the generation of `copy_generation`.
    """

    token: str | None = None
    reason: str | None = None
    stored: int | None = None

    def __init__(self, code: str, message: str, unreachable_shards: Sequence[int] = ()) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.unreachable_shards = list(unreachable_shards)

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """Whether the same request may succeed later or through another node."""
        return self.code in _TRANSIENT_CODES


class VersionConflictError(ApiError):
    """`if_version` differs from the document's version, or `external_version` is not above its external version."""


class CursorExpiredError(ApiError):
    """The change feed cannot continue from the cursor without omitting a change."""


class NotPrimaryError(ApiError):
    """The collection or the tenant is a standby. The request was not applied."""


class OutcomeUnknownError(ApiError):
    """The write may or may not have been applied."""


class ProxyError(ApiError):
    """A proxy refused the request, so this attempt reached no node. `code` is derived from the HTTP status."""


def parse_error(error: Mapping[str, Any]) -> ApiError:
    """Convert the `error` object of a response."""
    classes = {
        "version_conflict": VersionConflictError,
        "outcome_unknown": OutcomeUnknownError,
        "cursor_expired": CursorExpiredError,
        "not_primary": NotPrimaryError,
    }
    result = classes.get(error["code"], ApiError)(error["code"], error["message"], error.get("unreachable_shards", ()))
    result.token, result.reason, result.stored = error.get("token"), error.get("reason"), error.get("stored")
    return result


def check_coverage(unreachable_shards: Sequence[int]) -> None:
    """Raise `shards_unreachable` for a partial result whose type cannot name the shards that it lacks."""
    if unreachable_shards:
        message = f"the result lacks the shards {list(unreachable_shards)}; only `search` can return a partial result"
        raise ApiError("shards_unreachable", message, unreachable_shards)
