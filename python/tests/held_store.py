"""A store over HTTP that holds back a checkpoint's shards until a test lets each go."""

import re
import threading
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote


class HeldStore:
    def __init__(self, root, gate=threading.Event):
        self._gates = gates = defaultdict(gate)
        self._is_open = False
        store = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                path = root / unquote(self.path).lstrip("/")
                if path.suffix in (".safetensors", ".gguf", ".bin"):
                    gate = gates[path.name]
                    _ = store._is_open or gate.wait()
                if not path.is_file():
                    return self.send_error(404)
                size, asked = path.stat().st_size, re.findall(r"\d+", self.headers.get("Range", ""))
                first, last = (int(asked[0]), min(int(asked[1]), size - 1)) if asked else (0, size - 1)
                self.send_response(206 if asked else 200)
                self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
                self.send_header("Content-Length", last + 1 - first)
                self.end_headers()
                with path.open("rb") as file:
                    file.seek(first)
                    self.wfile.write(file.read(last + 1 - first))

            def log_message(self, *_):
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.handle_error = lambda *_: None
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()

    def release(self, name):
        self._gates[Path(name).name].set()

    def release_all(self):
        self._is_open = True
        for gate in list(self._gates.values()):
            gate.set()

    def hold_again(self):
        self._gates.clear()
        self._is_open = False

    def close(self):
        self.release_all()
        self._server.shutdown()
        self._server.server_close()
