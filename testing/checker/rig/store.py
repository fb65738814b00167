"""A plain HTTP store (GET and Range only) that records who was sent which bytes, and can misbehave."""

import collections
import contextlib
import http.server
import re
import select
import threading
import time
import urllib.parse

from rig.network import STORE

PIECE_BYTES = 16384
BYTES_PER_SECOND = 6e6  # In all, so that a cold load takes a second.
STATUSES = {"denied": 403, "empty": 404, "expired": 401, "throttled": 429}
LOGIN_PAGE = b"<html>Please log in.</html>"


class Store(http.server.ThreadingHTTPServer):
    request_queue_size = 1024
    url = f"http://{STORE}:8000"

    def __init__(self, root, record):
        super().__init__((STORE, 8000), Handler)
        self.root, self.record = root, record
        self.trouble = None
        self.views = {}  # By address, for nodes that see the store wrongly.
        self.lookout = None
        self.bytes_sent = collections.Counter()  # By address and path.
        self.rate, self.free_at = BYTES_PER_SECOND, 0
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def bytes_read(self, version, node=None):
        """Of a version's files so far, by one node or by all."""
        with self.lock:
            sent = [(ip, size) for (ip, path), size in self.bytes_sent.items() if path.startswith(f"{version.folder}/")]
        return sum(size for ip, size in sent if node is None or ip == node.ip)

    @contextlib.contextmanager
    def at_rate(self, bytes_per_second):
        self.rate = bytes_per_second
        yield
        self.rate = BYTES_PER_SECOND

    def pace(self, size):
        with self.lock:
            self.free_at = max(self.free_at, time.monotonic() - 0.01) + size / self.rate
            wait = self.free_at - time.monotonic()
        time.sleep(max(0, wait))


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        try:
            super().handle()
        except ConnectionError:
            pass

    def log_message(self, *_):
        pass

    def parse_request(self):
        parsed = super().parse_request()
        if parsed and (self.command != "GET" or self.path.endswith("/") or "?" in self.path):
            self.server.record.add("odd_request", line=self.requestline)
        return parsed

    def do_GET(self):
        store = self.server
        while store.trouble == "hang":
            time.sleep(0.05)
        if store.trouble == "hang_up":
            self.close_connection = True
            return
        if store.trouble == "busy":
            return self.head(503, 0)
        path = urllib.parse.unquote(self.path).lstrip("/")
        view = store.views.get(self.client_address[0])
        while view == "hung":
            time.sleep(0.05)
            view = store.views.get(self.client_address[0])
        if view in STATUSES:
            return self.head(STATUSES[view], 0)
        if view == "login":
            self.head(200, len(LOGIN_PAGE))
            return self.wfile.write(LOGIN_PAGE)
        if view and view.startswith("without ") and path.endswith(view.removeprefix("without ")):
            return self.head(404, 0)
        try:
            data = (store.root / path).read_bytes()
        except OSError:
            return self.head(404, 0)
        if view == "stale" and data and not path.startswith(".chainload/"):
            data = data[:-1] + bytes([data[-1] ^ 1])
        if view == "short" and not path.startswith(".chainload/") or view == "torn" and path.startswith(".chainload/"):
            data = data[: len(data) // 2]
        start, end = 0, len(data)
        if wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            start, end = int(wanted[1]), min(end, int(wanted[2] or end) + 1)
            if start >= end:
                return self.head(416, 0, f"bytes */{len(data)}")
            self.head(206, end - start, f"bytes {start}-{end - 1}/{len(data)}")
        else:
            self.head(200, end)
        self.body(path, data, start, end)

    def head(self, status, length, content_range=None):
        self.send_response(status)
        self.send_header("Content-Length", str(length))
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()

    def body(self, path, data, start, end):
        """Counts only what was written while the client was still listening."""
        store, at, since = self.server, start, self.server.record.now()
        ip, lookout = self.client_address[0], store.lookout
        looks = lookout.look(ip, path, start, end) if lookout else []
        stop = (start + end) // 2 if store.trouble == "cut_short" else end
        read = {"since": since, "ip": ip, "path": path, "start": start, "asked_end": end, "looks": looks}
        gone = select.poll()
        gone.register(self.connection, select.POLLRDHUP)
        try:
            while at < stop:
                piece = data[at : min(stop, at + PIECE_BYTES)]
                store.pace(len(piece))
                if gone.poll(0):
                    break
                with store.lock:
                    store.bytes_sent[ip, path] += len(piece)
                read["t"] = store.record.now()  # This thread may not run again until the chunk has come and gone.
                self.wfile.write(piece)
                at += len(piece)
        finally:
            self.close_connection |= at < end
            store.record.add("served", end=at, **read)
            if lookout:
                lookout.note_sent(ip, path, start, at)
