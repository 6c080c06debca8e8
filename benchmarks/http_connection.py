"""Keep-alive HTTP on loopback. A general client costs several times the CPU time, and would limit a fast server."""

import asyncio
import time

import httptools

MAX_IDLE_SECONDS = 2
"""Servers close idle connections, Qdrant after 5 s, and a request that is sent at that moment is lost."""


class Connection(asyncio.Protocol):
    """Sends one request at a time. The `on_` methods are the parser's callbacks."""

    def __init__(self) -> None:
        self.reuse_deadline = float("inf")
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._response: asyncio.Future[tuple[int, bytes]] = asyncio.Future()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self.transport = transport

    def connection_lost(self, error: Exception | None) -> None:
        self.reuse_deadline = 0.0
        if not self._response.done():
            self._response.set_exception(error or ConnectionError("the server closed the connection"))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        self.reuse_deadline = time.monotonic() + MAX_IDLE_SECONDS
        self._response.set_result((self._parser.get_status_code(), b"".join(self._chunks)))

    def send(self, message: bytes) -> asyncio.Future[tuple[int, bytes]]:
        self._chunks, self._response = [], asyncio.Future()
        self.transport.write(message)
        return self._response


class ConnectionPool:
    """The idle connections to one port."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._headers = f"Host: 127.0.0.1:{port}\r\nContent-Type: application/json"
        self._connections: list[Connection] = []

    async def send(self, method: str, path: str, body: bytes, headers: str = "") -> tuple[int, bytes]:
        """Returns the status and the body of the response. Each line of `headers` ends with CRLF."""
        connection = await self._take_connection()
        head = f"{method} {path} HTTP/1.1\r\n{headers}{self._headers}\r\nContent-Length: {len(body)}\r\n\r\n"
        response = await connection.send(head.encode() + body)
        self._connections.append(connection)
        return response

    async def _take_connection(self) -> Connection:
        while self._connections:
            if (connection := self._connections.pop()).reuse_deadline > time.monotonic():
                return connection
            connection.transport.close()
        return (await asyncio.get_running_loop().create_connection(Connection, "127.0.0.1", self._port))[1]
