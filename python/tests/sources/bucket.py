"""As much of S3 as we use. It ignores the conditions of a write unless it is told to honour them."""

import hashlib
import re
import threading
from urllib.parse import parse_qs, unquote, urlsplit

from server import Server, ranged


class Bucket(Server):
    def __init__(self, objects, before=lambda exchange: None, has_conditions=False):
        super().__init__(self.answer)
        self.objects, self.before, self.has_conditions = objects, before, has_conditions
        self.store = f"s3://bucket?endpoint={self.url}&skip_signature=true"
        self.lock, self.uploads = threading.Lock(), {}

    def answer(self, exchange):
        self.before(exchange)
        url = urlsplit(exchange.path)
        key, query = unquote(url.path).removeprefix("/bucket/"), parse_qs(url.query, keep_blank_values=True)
        with self.lock:
            if "prefix" in query:
                return 200, {}, self.listing(query["prefix"][0])
            if "uploads" in query or "uploadId" in query:
                return self.multipart(exchange, key, query)
            if "delete" in query:
                [key] = re.findall("<Key>(.*?)</Key>", exchange.body.decode())
                self.objects.pop(key, None)
                return 200, {}, f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode()
            if self.has_conditions and not self.meets(exchange.headers, key):
                return 412, {}, b""
            if exchange.method == "DELETE":
                self.objects.pop(key, None)
                return 204, {}, b""
            if exchange.method == "PUT":
                self.objects[key] = exchange.body
                return 200, self.headers(key), b""
            if key not in self.objects:
                return 404, {}, b""
            return ranged(exchange, self.objects[key], self.headers(key))

    def multipart(self, exchange, key, query):
        if "uploads" in query:
            self.uploads[upload := f"{exchange.at}"] = {}
            return 200, {}, f"<Result><UploadId>{upload}</UploadId></Result>".encode()
        if (upload := query["uploadId"][0]) not in self.uploads:
            return 404, {}, b""
        if exchange.method == "PUT":
            self.uploads[upload][int(query["partNumber"][0])] = exchange.body
            return 200, {"ETag": '"part"'}, b""
        parts = self.uploads.pop(upload)
        if exchange.method == "POST":
            numbers = re.findall(rb"<PartNumber>(\d+)", exchange.body)
            self.objects[key] = b"".join(parts[int(it)] for it in numbers)
        return 200, {}, b"<Result><ETag>whole</ETag></Result>"

    def meets(self, asked, key):
        tag = self.headers(key)["ETag"] if key in self.objects else None
        return asked.get("If-Match", tag) == tag and not (tag and "If-None-Match" in asked)

    def headers(self, key):
        tag = hashlib.sha256(self.objects[key]).hexdigest()
        return {"ETag": f'"{tag}"', "Last-Modified": "Thu, 01 Jan 1970 00:00:00 GMT"}

    def listing(self, prefix):
        date = "<LastModified>2025-01-01T00:00:00Z</LastModified>"
        entry = "<Contents><Key>{}</Key><Size>{}</Size>" + date + "</Contents>"
        found = [
            entry.format(key, len(it)) for key, it in sorted(self.objects.items()) if key.startswith(prefix)
        ]
        return f"<ListBucketResult>{''.join(found)}</ListBucketResult>".encode()
