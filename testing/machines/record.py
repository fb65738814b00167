"""One machine's record: a JSON object a line, written as things happen, since the power may be cut."""

import json
import threading
import time


class Record:
    """Times are seconds from the phase's start, by a clock that setting the date does not move."""

    def __init__(self, path, phase, start):
        self.origin = time.monotonic() + start - time.time()
        self.path, self.phase, self.lock = path, phase, threading.Lock()

    def now(self):
        return time.monotonic() - self.origin

    def sleep_until(self, moment):
        time.sleep(max(0, moment - self.now()))

    def add(self, event, **fields):
        line = json.dumps({"phase": self.phase, "event": event, "at": round(self.now(), 3), **fields})
        with self.lock, open(self.path, "a") as file:
            print(line, file=file)


def read(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []
