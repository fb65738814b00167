#!/usr/bin/python3
"""Stands in for `vllm serve DIR`. It boots for $BOOT_SECONDS, maps the files, and answers on port 8000.

Like a real engine, it takes a file that fails to open for absent. `/health` answers at once, and any other
path with the hash of its mappings and that of the files as they open now.
"""

import contextlib
import hashlib
import http.server
import mmap
import os
import signal
import sys
import time
from pathlib import Path


def map_all() -> list[mmap.mmap]:
    maps = []
    for path in sorted(Path(sys.argv[2]).glob("*")):
        with contextlib.suppress(OSError), path.open("rb") as file:
            maps.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    return maps


def digest(maps: list[mmap.mmap]) -> str:
    total = hashlib.sha256()
    for mapped in maps:
        total.update(mapped)
    return total.hexdigest()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = "ok" if self.path == "/health" else f"{digest(weights)} {digest(map_all())}"
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_: object) -> None:
        pass


signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
time.sleep(float(os.environ.get("BOOT_SECONDS", 0)))
weights = map_all()
print("serving", time.time(), digest(weights), flush=True)
http.server.ThreadingHTTPServer(("", 8000), Handler).serve_forever()
