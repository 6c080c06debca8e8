"""An S3 server in memory, with list, get and put."""

import html
from urllib.parse import parse_qs, unquote, urlsplit

from support.proxy import Proxy, ProxyResponse

HEADERS = (("ETag", '"0"'), ("Last-Modified", "Fri, 15 Mar 2024 00:00:00 GMT"))
ENTRY = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2024-03-15T00:00:00Z</LastModified></Contents>"


class MockS3(Proxy):
    """`handle` is that of a `Proxy`. Commands need `environment`."""

    def __init__(self, handle=lambda request, forward: forward(request)):
        super().__init__(None, handle)
        self.objects = {}
        self.environment = {"AWS_ENDPOINT": self.url, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        self.environment |= {"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock"}

    def forward_request(self, request):
        url = urlsplit(request.path)
        key = unquote(url.path)[1:].partition("/")[2]
        if request.method == "PUT":
            self.objects[key] = request.body
            return ProxyResponse(200, b"", HEADERS)
        if key:
            return ProxyResponse(200, self.objects[key], HEADERS) if key in self.objects else ProxyResponse(404)
        prefix = parse_qs(url.query).get("prefix", [""])[0]
        keys = sorted(key for key in list(self.objects) if key.startswith(prefix))
        entries = "".join(ENTRY.format(html.escape(key), len(self.objects[key])) for key in keys)
        return ProxyResponse(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
