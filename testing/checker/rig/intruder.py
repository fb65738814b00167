"""A hostile local user. It is told where everything in the tiers lies, and reports what it managed.

Each line of standard input is a JSON list of paths to attack. Locks and connections are kept until it is killed.
"""

import contextlib
import fcntl
import hashlib
import json
import os
import socket
import sys

CONNECTIONS = 700  # More than the agent keeps.
kept = {}


def report(**fields):
    print(json.dumps(fields), flush=True)


def attack(path):
    changes = {
        "write": lambda: os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK)),
        "chmod": lambda: os.chmod(path, 0o777),
        "touch": lambda: os.utime(path),
        "create": lambda: os.mkdir(f"{path}/planted"),
        "rename": lambda: os.rename(path, f"{path}.moved"),
    }
    for how, change in changes.items():
        with contextlib.suppress(OSError):
            change()
            report(did=how, path=path)
    with contextlib.suppress(OSError):
        file = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        inode = os.fstat(file).st_ino
        if inode in kept:
            os.close(file)
        file = kept.setdefault(inode, file)
        for lock, kind in ((fcntl.flock, fcntl.LOCK_EX), (fcntl.lockf, fcntl.LOCK_SH)):
            with contextlib.suppress(OSError):
                lock(file, kind | fcntl.LOCK_NB)
        report(did="read", path=path, hash=hashlib.sha256(os.pread(file, 1 << 26, 0)).hexdigest())


def crowd(address, ref, links):
    """Silent connections, endless requests, garbage, and loads that never take their lease."""
    load = json.dumps({"protocol": 1, "op": "load", "model": ref}).encode() + b"\n"
    for number in range(100):
        with contextlib.suppress(OSError):
            link = socket.socket(socket.AF_UNIX)
            link.setblocking(False)
            link.connect(address)
            links.append(link)
            link.send([b"", b"{" * 60000, b"\xff\x00\n", load, b""][number % 5])
    del links[:-CONNECTIONS]


def main(address, ref):
    links = []
    for line in sys.stdin:
        for path in json.loads(line):
            attack(path)
        crowd(address, ref, links)
        report(did="round")


if __name__ == "__main__":
    main(*sys.argv[1:])
