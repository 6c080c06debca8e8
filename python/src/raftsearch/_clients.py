"""The synchronous and the asynchronous client. They add I/O to the shared calls."""

import asyncio
import functools
import os
import ssl
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, Self

import httpx

from ._calls import ClusterCalls, CollectionCalls
from ._pools import AsyncPool, Pool
from ._retries import Attempt, Call, Cluster, Reply, T

_DEFAULT_URL = "http://127.0.0.1:7701"

P = ParamSpec("P")
# A proxy from the environment would reach its own loopback interface, and would see the API key.
_DIRECT_HOSTS = dict.fromkeys(["all://localhost", "all://127.0.0.1", "all://[::1]"])


def _make_blocking(start_call: Callable[Concatenate[Any, P], Call[T]]) -> Callable[Concatenate[Any, P], T]:
    """Turn a call into a method of a class with a `Pool` in `_pool`."""

    @functools.wraps(start_call)
    def run_call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        call = start_call(self, *args, **kwargs)
        reply: Reply = None
        while True:
            try:
                step = call.send(reply)
            except StopIteration as end:
                result: T = end.value
                return result
            if not isinstance(step, Attempt):
                time.sleep(step)
                continue
            reply = self._pool.send_attempt(step)

    return run_call


def _make_async(
    start_call: Callable[Concatenate[Any, P], Call[T]],
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    """Turn a call into a method of a class with an `AsyncPool` in `_pool`."""

    @functools.wraps(start_call)
    async def run_call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        call = start_call(self, *args, **kwargs)
        reply: Reply = None
        while True:
            try:
                step = call.send(reply)
            except StopIteration as end:
                result: T = end.value
                return result
            if not isinstance(step, Attempt):
                await asyncio.sleep(step)
                continue
            reply = await self._pool.send_attempt(step)

    return run_call


class _ClientBase(ClusterCalls):
    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        api_key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        retry_timeout: float = 10.0,
        max_concurrency: int = 16,
    ) -> None:
        """Create a client, which connects on first use.

        Args:
            urls: The nodes, which get requests in turn. By default `$RAFTSEARCH_URL`, or else the local node.
            api_key: The key of a cluster with credentials. By default `$RAFTSEARCH_API_KEY`.
            ca_file: The PEM certificate that signed the nodes' certificates. By default `$RAFTSEARCH_CA_FILE`, or else
                the public authorities.
            retry_timeout: How many seconds transient errors are retried.
            max_concurrency: The requests in progress at once. Further calls wait in order, without a timeout.
        """
        if max_concurrency < 1:
            raise ValueError(f"`max_concurrency` is {max_concurrency}, but it must be at least 1")
        self._cluster = Cluster(os.getenv("RAFTSEARCH_URL", _DEFAULT_URL) if urls is None else urls, retry_timeout)
        api_key = api_key or os.getenv("RAFTSEARCH_API_KEY")
        ca_file = ca_file or os.getenv("RAFTSEARCH_CA_FILE")
        headers = {"Content-Type": "application/json", "Raftsearch-Client-Version": "4"}
        if api_key:
            headers["Authorization"] = f"Bearer {api_key.strip()}"
        verify = ssl.create_default_context(cafile=ca_file) if ca_file else httpx.create_ssl_context()
        self._open_pool(max_concurrency, mounts=_DIRECT_HOSTS, headers=headers, verify=verify)

    def _open_pool(self, max_concurrency: int, **options: Any) -> None:
        raise NotImplementedError


class Collection(CollectionCalls):
    """A handle for the documents of a collection. It may be shared by threads."""

    def __init__(self, pool: Pool, cluster: Cluster, name: str) -> None:
        super().__init__(cluster, name)
        self._pool = pool

    put = _make_blocking(CollectionCalls._put)
    patch = _make_blocking(CollectionCalls._patch)
    delete = _make_blocking(CollectionCalls._delete)
    get = _make_blocking(CollectionCalls._get)
    write_bulk = _make_blocking(CollectionCalls._write_bulk)
    search = _make_blocking(CollectionCalls._search)
    get_many = _make_blocking(CollectionCalls._get_many)
    count = _make_blocking(CollectionCalls._count)
    read_changes = _make_blocking(CollectionCalls._read_changes)
    read_shard_changes = _make_blocking(CollectionCalls._read_shard_changes)
    scroll = _make_blocking(CollectionCalls._scroll)
    delete_by_query = _make_blocking(CollectionCalls._delete_by_query)
    delete_tenant = _make_blocking(CollectionCalls._delete_tenant)
    list_tenants = _make_blocking(CollectionCalls._list_tenants)
    get_synonyms = _make_blocking(CollectionCalls._get_synonyms)
    set_synonyms = _make_blocking(CollectionCalls._set_synonyms)
    purge = _make_blocking(CollectionCalls._purge)
    _begin_copy = _make_blocking(CollectionCalls._send_copy_start)
    _write_copies = _make_blocking(CollectionCalls._send_copies)
    _fetch_initial_token = _make_blocking(CollectionCalls._send_initial_token_request)
    _resolve_tokens = _make_blocking(CollectionCalls._send_token_resolution)
    _export_deleted_versions = _make_blocking(CollectionCalls._send_version_export)
    _import_deleted_versions = _make_blocking(CollectionCalls._send_version_import)


class Client(_ClientBase):
    """A connection pool to a cluster. It fails over between nodes, and retries writes under idempotency keys."""

    def _open_pool(self, max_concurrency: int, **options: Any) -> None:
        self._pool = Pool(max_concurrency, **options)

    def open_collection(self, name: str) -> Collection:
        """Return a handle for the collection `name`, without checking that it exists."""
        return Collection(self._pool, self._cluster, name)

    create_collection = _make_blocking(ClusterCalls._create_collection)
    get_collection = _make_blocking(ClusterCalls._get_collection)
    reindex = _make_blocking(ClusterCalls._reindex)
    cancel_reindex = _make_blocking(ClusterCalls._cancel_reindex)
    split_shard = _make_blocking(ClusterCalls._split_shard)
    update_settings = _make_blocking(ClusterCalls._update_settings)
    list_collections = _make_blocking(ClusterCalls._list_collections)
    drop_collection = _make_blocking(ClusterCalls._drop_collection)
    get_shards = _make_blocking(ClusterCalls._get_shards)
    get_role = _make_blocking(ClusterCalls._get_role)
    set_role = _make_blocking(ClusterCalls._set_role)
    report_progress = _make_blocking(ClusterCalls._report_progress)
    get_nodes = _make_blocking(ClusterCalls._get_nodes)
    set_alias = _make_blocking(ClusterCalls._set_alias)
    list_aliases = _make_blocking(ClusterCalls._list_aliases)
    remove_alias = _make_blocking(ClusterCalls._remove_alias)
    list_keys = _make_blocking(ClusterCalls._list_keys)
    confirm_key = _make_blocking(ClusterCalls._confirm_key)
    export_keys = _make_blocking(ClusterCalls._export_keys)
    import_keys = _make_blocking(ClusterCalls._import_keys)
    revoke_key = _make_blocking(ClusterCalls._revoke_key)

    def close(self) -> None:
        """Close all connections."""
        self._pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncCollection(CollectionCalls):
    """The asynchronous form of `Collection`."""

    def __init__(self, pool: AsyncPool, cluster: Cluster, name: str) -> None:
        super().__init__(cluster, name)
        self._pool = pool

    put = _make_async(CollectionCalls._put)
    patch = _make_async(CollectionCalls._patch)
    delete = _make_async(CollectionCalls._delete)
    get = _make_async(CollectionCalls._get)
    write_bulk = _make_async(CollectionCalls._write_bulk)
    search = _make_async(CollectionCalls._search)
    get_many = _make_async(CollectionCalls._get_many)
    count = _make_async(CollectionCalls._count)
    read_changes = _make_async(CollectionCalls._read_changes)
    read_shard_changes = _make_async(CollectionCalls._read_shard_changes)
    scroll = _make_async(CollectionCalls._scroll)
    delete_by_query = _make_async(CollectionCalls._delete_by_query)
    delete_tenant = _make_async(CollectionCalls._delete_tenant)
    list_tenants = _make_async(CollectionCalls._list_tenants)
    get_synonyms = _make_async(CollectionCalls._get_synonyms)
    set_synonyms = _make_async(CollectionCalls._set_synonyms)
    purge = _make_async(CollectionCalls._purge)


class AsyncClient(_ClientBase):
    """The asynchronous form of `Client`, for `asyncio`."""

    def _open_pool(self, max_concurrency: int, **options: Any) -> None:
        self._pool = AsyncPool(max_concurrency, **options)

    def open_collection(self, name: str) -> AsyncCollection:
        """Return a handle for the collection `name`, without checking that it exists."""
        return AsyncCollection(self._pool, self._cluster, name)

    create_collection = _make_async(ClusterCalls._create_collection)
    get_collection = _make_async(ClusterCalls._get_collection)
    reindex = _make_async(ClusterCalls._reindex)
    cancel_reindex = _make_async(ClusterCalls._cancel_reindex)
    split_shard = _make_async(ClusterCalls._split_shard)
    update_settings = _make_async(ClusterCalls._update_settings)
    list_collections = _make_async(ClusterCalls._list_collections)
    drop_collection = _make_async(ClusterCalls._drop_collection)
    get_shards = _make_async(ClusterCalls._get_shards)
    get_role = _make_async(ClusterCalls._get_role)
    set_role = _make_async(ClusterCalls._set_role)
    report_progress = _make_async(ClusterCalls._report_progress)
    get_nodes = _make_async(ClusterCalls._get_nodes)
    set_alias = _make_async(ClusterCalls._set_alias)
    list_aliases = _make_async(ClusterCalls._list_aliases)
    remove_alias = _make_async(ClusterCalls._remove_alias)
    list_keys = _make_async(ClusterCalls._list_keys)
    confirm_key = _make_async(ClusterCalls._confirm_key)
    export_keys = _make_async(ClusterCalls._export_keys)
    import_keys = _make_async(ClusterCalls._import_keys)
    revoke_key = _make_async(ClusterCalls._revoke_key)

    async def aclose(self) -> None:
        """Close all connections."""
        await self._pool.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()
