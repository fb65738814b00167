"""The record of a run: one JSON object a line, each with its kind and time. Judging needs nothing else."""

import contextlib
import json
import threading
import time


class Record:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.origin = time.monotonic()

    def now(self):
        return round(time.monotonic() - self.origin, 4)

    def add(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, "t": self.now(), **fields}) + "\n")

    @contextlib.contextmanager
    def span(self, kind, **fields):
        """Records an event that lasts, when it ends; `since` is when it began."""
        since = self.now()
        try:
            yield
        finally:
            self.add(kind, since=since, **fields)


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return met
