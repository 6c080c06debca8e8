"""An S3 server in memory, with list, get, conditional put and delete."""

import hashlib
import html
import re
import threading
from urllib.parse import parse_qs, unquote, urlsplit

from support.proxy import Proxy, ProxyResponse

ENTRY = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2024-03-15T00:00:00Z</LastModified></Contents>"


def compute_etag(content):
    return f'"{hashlib.sha256(content).hexdigest()}"'


def create_headers(content):
    return (("ETag", compute_etag(content)), ("Last-Modified", "Fri, 15 Mar 2024 00:00:00 GMT"))


class MockS3(Proxy):
    """`handle` is that of a `Proxy`. Commands need `environment`."""

    def __init__(self, handle=lambda request, forward: forward(request)):
        super().__init__(None, handle)
        self.objects, self.put_lock = {}, threading.Lock()
        self.environment = {"AWS_ENDPOINT": self.url, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        self.environment |= {"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock"}

    def forward_request(self, request):
        url = urlsplit(request.path)
        key = unquote(url.path)[1:].partition("/")[2]
        if request.method == "PUT":
            return self.put_object(key, request)
        if request.method == "POST":
            return self.delete_objects(re.findall("<Key>(.*?)</Key>", request.body.decode()))
        if key:
            content = self.objects.get(key)
            return ProxyResponse(404) if content is None else ProxyResponse(200, content, create_headers(content))
        prefix = parse_qs(url.query).get("prefix", [""])[0]
        keys = sorted(key for key in list(self.objects) if key.startswith(prefix))
        entries = "".join(ENTRY.format(html.escape(key), len(self.objects[key])) for key in keys)
        return ProxyResponse(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    def put_object(self, key, request):
        with self.put_lock:
            etag = compute_etag(self.objects[key]) if key in self.objects else None
            if request.headers.get("if-match", etag) != etag or (etag and "if-none-match" in request.headers):
                return ProxyResponse(412)
            self.objects[key] = request.body
        return ProxyResponse(200, b"", create_headers(request.body))

    def delete_objects(self, escaped_keys):
        for key in escaped_keys:
            self.objects.pop(html.unescape(key), None)
        entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in escaped_keys)
        return ProxyResponse(200, f"<DeleteResult>{entries}</DeleteResult>".encode())
