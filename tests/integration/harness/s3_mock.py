"""An in-memory S3 server on a loopback port, with a hook for faults. It checks no signatures."""

import hashlib
import http.server
import itertools
import secrets
import socket
import threading
import urllib.parse
from dataclasses import dataclass, field
from xml.sax.saxutils import escape

XML_DECLARATION = b'<?xml version="1.0" encoding="UTF-8"?>\n'


@dataclass
class Request:
    method: str
    key: str
    query: dict
    headers: dict
    body: bytes


@dataclass
class Response:
    status: int
    body: object = b""  # Bytes, or an iterator of chunks.
    headers: dict = field(default_factory=dict)


DROP_CONNECTION = Response(0)


def make_error_response(status, code):
    return Response(status, XML_DECLARATION + f"<Error><Code>{code}</Code></Error>".encode())


def compute_etag(contents):
    return f'"{hashlib.md5(contents).hexdigest()}"'


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        length = int(self.headers.get("Content-Length") or 0)
        body = self.rfile.read(length)
        if len(body) != length:
            self.close_connection = True
            return
        request = Request(self.command, urllib.parse.unquote(url.path)[1:].partition("/")[2],
                          dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)),
                          {name.lower(): value for name, value in self.headers.items()}, body)
        response = self.server.mock.answer_request(request)
        if response is DROP_CONNECTION:
            self.close_connection = True
            self.connection.shutdown(socket.SHUT_RDWR)
            return
        self.send_response(response.status)
        is_chunked = not isinstance(response.body, bytes)
        framing = ({"Transfer-Encoding": "chunked"} if is_chunked
                   else {"Content-Length": len(response.body)})
        for name, value in (framing | response.headers).items():
            if value is not None:
                self.send_header(name, str(value))
        self.end_headers()
        if is_chunked:
            for chunk in itertools.chain(response.body, [b""]):
                self.wfile.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
        elif self.command != "HEAD":
            self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = handle_request

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        pass


class S3Mock:
    """One bucket. `hook(request)` returns a Response, or None for the regular behavior."""

    def __init__(self, page_size=1000, tls_context=None):
        self.objects, self.uploads, self.hook = {}, {}, None
        self.stale_etags = {}  # By key: what listings show instead of the contents' digest.
        self.metadata = {}  # The x-amz-meta-* headers, by upload ID or by key.
        self.page_size = page_size
        self.lock = threading.RLock()
        self.server = Server(("127.0.0.1", 0), RequestHandler)
        self.server.mock = self
        if tls_context:
            self.server.socket = tls_context.wrap_socket(self.server.socket, server_side=True)
        self.endpoint = f"http{'s' if tls_context else ''}://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        self.server.server_close()

    def list_keys(self, prefix=""):
        with self.lock:
            return sorted(key for key in self.objects if key.startswith(prefix))

    def damage_largest_object(self, keeps_etag=False):
        key = max(self.list_keys(), key=lambda name: len(self.objects[name]))
        contents = bytearray(self.objects[key])
        if keeps_etag:
            self.stale_etags[key] = compute_etag(contents)
        contents[len(contents) // 2] ^= 1
        self.objects[key] = bytes(contents)

    def answer_request(self, request):
        hook = self.hook
        return (hook and hook(request)) or self.apply_request(request)

    def apply_request(self, request):
        with self.lock:
            if "uploads" in request.query or "uploadId" in request.query:
                return self.apply_multipart_request(request)
            if not request.key:
                return self.list_page(request.query)
            if request.method == "PUT":
                return self.store_object(request, request.body) or Response(200)
            if request.method == "DELETE":
                self.objects.pop(request.key, None)
                return Response(204)
            if request.key not in self.objects:
                return make_error_response(404, "NoSuchKey")
            contents = self.objects[request.key]
        headers = {"ETag": compute_etag(contents[:4096] + contents[-4096:])}
        headers |= self.metadata.get(request.key, {})
        if "range" in request.headers:
            first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
            return Response(206, contents[first:last + 1], headers)
        return Response(200, contents, headers)

    def store_object(self, request, contents):
        if request.headers.get("if-none-match") == "*" and request.key in self.objects:
            return make_error_response(412, "PreconditionFailed")
        self.objects[request.key] = contents
        self.metadata[request.key] = self.metadata.pop(request.query.get("uploadId"), {})
        return None

    def apply_multipart_request(self, request):
        if "uploads" in request.query:
            upload_id = secrets.token_urlsafe(24)
            self.uploads[upload_id] = {}
            self.metadata[upload_id] = {name: value for name, value in request.headers.items()
                                        if name.startswith("x-amz-meta-")}
            return Response(200, XML_DECLARATION + (
                f"<InitiateMultipartUploadResult><UploadId>{upload_id}</UploadId>"
                "</InitiateMultipartUploadResult>").encode())
        parts = self.uploads.get(request.query["uploadId"])
        if parts is None:
            return make_error_response(404, "NoSuchUpload")
        if request.method == "PUT":
            parts[int(request.query["partNumber"])] = request.body
            return Response(200, headers={"ETag": compute_etag(request.body)})
        if request.method == "POST":
            contents = b"".join(parts[number] for number in sorted(parts))
            if error := self.store_object(request, contents):
                return error
        del self.uploads[request.query["uploadId"]]
        if request.method == "DELETE":
            return Response(204)
        return Response(200, XML_DECLARATION + (
            f"<CompleteMultipartUploadResult><Key>{escape(request.key)}</Key>"
            "</CompleteMultipartUploadResult>").encode())

    def list_page(self, query):
        prefix, entries = query.get("prefix", ""), set()
        for key in self.objects:
            if key.startswith(prefix):
                name, separator, _ = key[len(prefix):].partition("/")
                entries.add(prefix + name + separator)
        start_after = bytes.fromhex(query.get("continuation-token", "").strip("+/=")).decode()
        remaining = sorted(entry for entry in entries if entry > start_after)
        page, is_truncated = remaining[:self.page_size], len(remaining) > self.page_size
        text = f"<ListBucketResult><IsTruncated>{str(is_truncated).lower()}</IsTruncated>"
        if is_truncated:
            text += f"<NextContinuationToken>+/{page[-1].encode().hex()}==</NextContinuationToken>"
        for entry in page:
            if entry.endswith("/"):
                text += f"<CommonPrefixes><Prefix>{escape(entry)}</Prefix></CommonPrefixes>"
            else:
                etag = self.stale_etags.get(entry) or compute_etag(self.objects[entry])
                text += f"<Contents><Key>{escape(entry)}</Key><ETag>{etag}</ETag></Contents>"
        return Response(200, XML_DECLARATION + (text + "</ListBucketResult>").encode())
