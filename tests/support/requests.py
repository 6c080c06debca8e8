"""An HTTP client without retries, which returns every failure as a response."""

import contextlib
import http.client
import json
import socket
import time
from dataclasses import dataclass
from typing import Any

NOT_SENT, NO_RESPONSE = -1, 0
RESOURCE_KINDS = {"collections": "collection", "tenants": "tenant", "aliases": "alias", "keys": "key", "nodes": "node"}


class UnexpectedResponseError(Exception):
    """A request of a test's set-up failed."""


@dataclass(repr=False)
class Response:
    status: int
    body: Any
    seconds: float
    content_type: str | None = None

    @property
    def error(self):
        return self.body.get("error", {}) if isinstance(self.body, dict) else {}

    @property
    def code(self):
        return self.error.get("code")

    def require_success(self):
        if not 200 <= self.status < 300:
            raise UnexpectedResponseError(repr(self))
        return self.body

    def __repr__(self):
        return f"status {self.status} after {self.seconds:.3f} s: {self.body!s:.500}"


def send_request(port, method, path, body=None, headers=None, timeout=60, tls_context=None):
    """Send `body` as it is if it is bytes, and otherwise as JSON. A header whose value is None is left out."""
    content = body if body is None or isinstance(body, bytes) else encode_json(body)
    parent_segment = path.partition("?")[0].split("/")[-2]
    resource = RESOURCE_KINDS.get(parent_segment) if method == "DELETE" else None
    defaults = {"Raftsearch-Resource": resource, "Raftsearch-Client-Version": "4"}
    headers = {name: value for name, value in {**defaults, **(headers or {})}.items() if value}
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=tls_context)
        if tls_context
        else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    )
    status, start = NOT_SENT, time.monotonic()
    with contextlib.closing(connection):
        try:
            connection.connect()
            status = NO_RESPONSE
            with contextlib.suppress(ConnectionError):  # A node can refuse a request before its body has arrived.
                connection.request(method, path, content, headers)
            reply = connection.getresponse()
            result = reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return Response(status, repr(error), time.monotonic() - start)
    seconds = time.monotonic() - start
    with contextlib.suppress(ValueError):
        result = json.loads(result)
    return Response(reply.status, result, seconds, reply.getheader("Content-Type"))


def encode_json(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


def encode_lines(lines):
    return b"\n".join(line if isinstance(line, bytes) else encode_json(line) for line in lines)


def open_requests(stack, cluster, count, path, body_size, body=b""):
    """Return `count` connections, each of which has sent the headers of a POST, and `body`."""
    headers = f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {body_size}\r\n\r\n"
    connections = [
        stack.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1)))) for _ in range(count)
    ]
    for connection in connections:
        connection.sendall(headers.encode() + body)
    return connections
