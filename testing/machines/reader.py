"""What `chainload run` starts. It prints the checksum of its model, and holds the lease until its input ends.

Given BOOT seconds and an INGEST rate it stands in for an engine: it boots, and then takes the files in order
of name at that rate, waiting for any that has not arrived.
"""

import hashlib
import os
import sys
import time

# A sleep that overruns by less than this is made up for.
JITTER = 0.05


def checksum(folder, rate=float("inf"), paths=None):
    """Covers every file's name, size and bytes."""
    paths = paths or [os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names]
    digest, due = hashlib.sha256(), 0
    for path in sorted(paths):
        with open_once_there(path) as file:
            size = os.fstat(file.fileno()).st_size
            due = max(due, time.monotonic() - JITTER) + size / rate
            digest.update(f"{os.path.relpath(path, folder)} {size}\n".encode())
            while block := file.read(1 << 20):
                digest.update(block)
        if (early := due - time.monotonic()) > 0:
            time.sleep(early)
    return digest.hexdigest()


def open_once_there(path):
    while True:
        try:
            return open(path, "rb", buffering=0)
        except FileNotFoundError:
            time.sleep(0.02)


if __name__ == "__main__":
    boot, ingest = map(float, sys.argv[1:] or (0, "inf"))
    time.sleep(boot)
    print(checksum(os.environ["CHAINLOAD_MODEL_DIR"], ingest), flush=True)
    sys.stdin.read()
