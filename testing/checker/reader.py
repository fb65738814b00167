"""The command under `chainload run`: reports what it sees at its start and again when told to let go.

Styles: `plain`; `signal` is let go by SIGTERM; `closer` closes its inherited descriptors; `heir` leaves the
lease to a child; `squatter` leaves a child that has only the mappings, and no lease.
"""

import hashlib
import json
import mmap
import os
import signal
import sys


def report(**fields):
    os.write(1, json.dumps(fields).encode() + b"\n")


def listing(root):
    found = (os.path.join(folder, name) for folder, _, names in os.walk(root) for name in names)
    return {os.path.relpath(path, root): path for path in found}


def by_path(root):
    hashes = {}
    for name, path in listing(root).items():
        try:
            with open(path, "rb") as file:
                hashes[name] = hashlib.sha256(file.read()).hexdigest()
        except OSError as error:
            hashes[name] = str(error)
    return hashes


def by_mapping(mappings):
    return {name: hashlib.sha256(mapping).hexdigest() for name, mapping in mappings.items()}


def map_file(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) if os.path.getsize(path) else b""


def main(root, style, code):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    report(kind="started", pid=os.getpid(), same_dir=root == os.environ.get("CHAINLOAD_MODEL_DIR"))
    if style in ("closer", "squatter"):
        os.closerange(3, 1 << 16)
    paths = listing(root)
    mappings = {name: map_file(path) for name, path in paths.items()}
    report(
        kind="first",
        mapped=by_mapping(mappings),
        opened=by_path(root),
        places=sorted({os.path.dirname(os.path.realpath(path)) for path in paths.values()}),
        writable=[path for path in [root, *paths.values()] if os.access(path, os.W_OK)],
    )
    if style in ("heir", "squatter") and os.fork():
        os._exit(code)
    if style == "signal":
        signal.sigwait([signal.SIGTERM])
    else:
        sys.stdin.readline()
    report(kind="last", mapped=by_mapping(mappings), opened=None if style == "squatter" else by_path(root))
    os._exit(code)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]))
