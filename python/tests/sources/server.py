"""A small HTTP server on a thread, which keeps a log of what it was asked and what it sent."""

import json
import re
import threading
import time
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote


@dataclass
class Exchange:
    method: str
    path: str
    headers: object
    body: bytes
    at: float = field(default_factory=time.monotonic)
    status: int = 0
    sent_bytes: int = 0


class Server:
    """`answer` takes an exchange, and returns a status, headers and a body."""

    def __init__(self, answer, tls=None, bytes_per_second: int | None = None):
        self.log = log = []

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self):
                asked = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                exchange = Exchange(self.command, self.path, self.headers, asked)
                exchange.status, headers, body = answer(exchange)
                body = body if isinstance(body, bytes) else json.dumps(body).encode()
                exchange.sent_bytes = 0 if self.command == "HEAD" else len(body)
                log.append(exchange)
                self.send_response(exchange.status)
                if headers.get("Transfer-Encoding") == "chunked":
                    body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
                elif headers.get("Connection") != "close":
                    headers = {"Content-Length": len(body), **headers}
                for name, values in headers.items():
                    for value in values if isinstance(values, list) else [values]:
                        self.send_header(name, value)
                self.end_headers()
                body = b"" if self.command == "HEAD" else body
                while bytes_per_second and len(body) > (piece := bytes_per_second // 20):
                    self.wfile.write(body[:piece])
                    body = body[piece:]
                    time.sleep(0.05)
                self.wfile.write(body)

            do_DELETE = do_HEAD = do_POST = do_PUT = do_GET

            def log_message(self, *args):
                pass

        class Listener(ThreadingHTTPServer):
            request_queue_size = 256

        self._server = Listener(("127.0.0.1", 0), Handler)
        if tls:
            self._server.socket = tls.wrap_socket(self._server.socket, True, do_handshake_on_connect=False)
        self.host = f"127.0.0.1:{self._server.server_port}"
        self.url = f"{'https' if tls else 'http'}://{self.host}"
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self._server.shutdown()
        self._server.server_close()

    def file_bytes(self):
        return sum(exchange.sent_bytes for exchange in self.log if exchange.status == 206)


def served(exchange, folder):
    """As a plain web server answers."""
    file = folder / unquote(exchange.path).lstrip("/")
    return ranged(exchange, file.read_bytes()) if file.is_file() else (404, {}, b"")


def ranged(exchange, content, headers=()):
    match = re.fullmatch(r"bytes=(\d+)-(\d*)", exchange.headers.get("Range", ""))
    if not match:
        return 200, dict(headers), content
    first = int(match[1])
    part = content[first : int(match[2] or len(content)) + 1]
    return (
        206,
        {**dict(headers), "Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(content)}"},
        part,
    )
