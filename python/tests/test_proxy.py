"""The client and the importer behind a proxy that, like nginx, limits bodies and normalizes paths."""

import json
import posixpath
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote, unquote

import httpx
import pytest
from conftest import BINARY, LocalCluster

from raftsearch import ApiError, BulkLine, Client

MAX_BODY_BYTES = 10_000
LINES = [BulkLine(id=str(number), text="a" * (20_000 if number == 70 else 500)) for number in range(100)]


@pytest.fixture
def proxy_url(cluster: LocalCluster) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if len(body) > MAX_BODY_BYTES:
                return self.send_error(413)
            path, separator, query = self.path.partition("?")
            target = quote(posixpath.normpath(unquote(path))) + separator + query
            headers = [*self.headers.items(), ("X-Forwarded-For", "127.0.0.1")]
            response = upstream.request(self.command, target, content=body, headers=headers)
            self.send_response(response.status_code)
            self.end_headers()
            self.wfile.write(response.content)

        do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = forward_request

    with (
        httpx.Client(base_url=cluster.urls[0], timeout=60) as upstream,
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server,
    ):
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_bulk_adapts_to_the_body_limit(client: Client, proxy_url: str, name: str) -> None:
    client.create_collection(name, 2, shards=1)
    collection = Client(proxy_url).open_collection(name)
    result = collection.write_bulk(LINES, raise_on_error=False)
    assert {index: error.code for index, error in result.errors.items()} == {70: "too_large"}
    assert collection.count() == 99
    with pytest.raises(ApiError, match=r"too_large: .* status 413"):
        collection.put("1", text="a" * 20_000)


def test_import_adapts_to_the_body_limit(client: Client, proxy_url: str, name: str, tmp_path: Path) -> None:
    client.create_collection(name, 2, shards=1)
    command, lines = [BINARY, "import", name, "-", "--url", proxy_url], "\n".join(map(json.dumps, LINES))
    result = subprocess.run(command, input=lines, cwd=tmp_path, capture_output=True, text=True)
    assert result.stdout.startswith("99 rows imported, 0 skipped, 1 rejected")
    assert "line 71: " in result.stderr and "status 413" in result.stderr
    assert client.open_collection(name).count() == 99


def test_no_id_tenant_or_name_selects_another_route(client: Client, proxy_url: str, name: str) -> None:
    client.create_collection(name, 2, shards=1, multi_tenant=True)
    proxied_client = Client(proxy_url)
    collection = proxied_client.open_collection(name)
    collection.put("kept", tenant="acme")
    for value in ["..", ".", f"../../{name}", "../tenants/acme", "a/../kept", "kept/", "acme/", "%2E%2E", "..\\.."]:
        assert collection.get(value, tenant="acme") is None
        assert collection.delete(value, tenant="acme").result == "not_found"
        assert collection.delete_tenant(value) == 0
        for call in (proxied_client.drop_collection, proxied_client.remove_alias):
            with pytest.raises(ValueError, match="must not"):
                call(value)
    for id in ["https://example.com/1", "https://example.com/2"]:
        first, retry = (collection.put(id, tenant="a/b", if_version=0, idempotency_key="shared") for _ in range(2))
        assert first == retry and first.result == "created"
    assert (collection.delete_tenant("a/b"), collection.list_tenants()) == (2, {"acme": 1})
    assert (collection.delete("kept", tenant="acme").result, collection.delete_tenant("acme")) == ("deleted", 0)
    proxied_client.drop_collection(name)
