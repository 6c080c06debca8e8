"""An HTTP proxy that drops, delays or replaces requests and responses."""

import contextlib
import http.client
import http.server
import socket
import threading
from dataclasses import dataclass

HOP_HEADERS = {"connection", "content-length", "transfer-encoding"}


@dataclass
class ProxyRequest:
    method: str
    path: str
    headers: dict
    body: bytes
    client_address: tuple = ()


@dataclass
class ProxyResponse:
    status: int
    body: bytes = b""
    headers: tuple = ()


class Proxy(http.server.ThreadingHTTPServer):
    """A context manager. `handle(request, forward)` returns a `ProxyResponse`, or None to close the connection."""

    request_queue_size = 256

    def __init__(self, upstream_port, handle):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.upstream_port, self.handle, self.connections = upstream_port, handle, set()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def forward_request(self, request):
        """Return the response of the upstream node, or None if there is none."""
        connection = http.client.HTTPConnection("127.0.0.1", self.upstream_port, timeout=70)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request(request.method, request.path, request.body or None, request.headers)
            reply = connection.getresponse()
            headers = tuple(header for header in reply.getheaders() if header[0].lower() not in HOP_HEADERS)
            return ProxyResponse(reply.status, reply.read(), headers)
        return None

    def server_close(self):
        """Refuse new connections, and close the open ones."""
        self.shutdown()
        super().server_close()
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.connections.add(self.connection)
        with contextlib.suppress(OSError):
            super().handle()
        self.server.connections.discard(self.connection)

    def serve_request(self):
        length = int(self.headers.get("Content-Length", 0))
        request = ProxyRequest(
            self.command, self.path, dict(self.headers), self.rfile.read(length), self.client_address
        )
        response = self.server.handle(request, self.server.forward_request) if len(request.body) == length else None
        if response is None:
            self.close_connection = True
            return
        self.send_response_only(response.status)
        for name, value in (*response.headers, ("Content-Length", len(response.body))):
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = serve_request

    def log_message(self, *_):
        pass
