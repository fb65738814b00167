"""The command under `chainload run`: reports what it sees at its start and again when told to let go.

Styles: `plain`; `signal` is let go by SIGTERM; `closer` closes its inherited descriptors; `heir` leaves the
lease to a child; `squatter` leaves a child that has only the mappings, and no lease; `early` runs under
`--early`, and opens every file at once.
"""

import hashlib
import json
import mmap
import os
import signal
import sys
import threading
import time


def report(**fields):
    os.write(1, json.dumps(fields).encode() + b"\n")


def listing(roots):
    paths = {}
    for prefix, root in roots.items():
        found = (os.path.join(folder, name) for folder, _, names in os.walk(root) for name in names)
        paths |= {prefix + os.path.relpath(path, root): path for path in found}
    return paths


def by_path(paths):
    hashes = {}
    for name, path in paths.items():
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


def is_late(path):
    try:
        return bool(os.getxattr(path, "user.chainload.late"))
    except OSError:
        return False


def await_files(roots, code):
    """Each file is opened once, on a thread of its own, so that this one can hear SIGTERM."""
    awaited, seen, is_first = listing(roots), {}, True
    for name, path in awaited.items():
        threading.Thread(target=lambda one: seen.update(by_path(one)), args=[{name: path}], daemon=True).start()
    while awaited:
        opened = {name: seen[name] for name in awaited if name in seen}
        awaited = {name: path for name, path in awaited.items() if name not in opened}
        if opened or is_first:
            listed = [name for name, path in listing(roots).items() if os.path.isfile(path)]
            late = [name for name, path in awaited.items() if is_late(path)]
            report(kind="looked", listed=listed, opened=opened, late=late)
        is_first = False
        time.sleep(0.003)
        if signal.SIGTERM in signal.sigpending():  # `sigtimedwait` makes up a signal if its process is frozen.
            report(kind="stopped")
            os._exit(code)


def main(style, code, root, others):
    roots = {"": root} | {f"with{number}/": other for number, other in enumerate(others)}
    variables = ["CHAINLOAD_MODEL_DIR", *(f"CHAINLOAD_MODEL_DIR_WITH{number}" for number in range(len(others)))]
    named = [os.environ.get(variable) for variable in variables]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with open(f"/proc/{os.getppid()}/stat") as parent:
        grandparent = int(parent.read().rpartition(")")[2].split()[1])
    process = {"pid": os.getpid(), "grandparent": grandparent, "group": os.getpgrp()}
    report(kind="started", same_dir=list(roots.values()) == named, **process)
    if style == "early":
        await_files(roots, code)
    if style in ("closer", "squatter"):
        os.closerange(3, 1 << 16)
    paths = listing(roots)
    mappings = {name: map_file(path) for name, path in paths.items()}
    report(
        kind="first",
        mapped=by_mapping(mappings),
        opened=by_path(listing(roots)),
        places=sorted({os.path.dirname(os.path.realpath(path)) for path in paths.values()}),
        writable=[path for path in [*roots.values(), *paths.values()] if os.access(path, os.W_OK)],
    )
    if style in ("heir", "squatter") and os.fork():
        os._exit(code)
    if style == "signal":
        signal.sigwait([signal.SIGTERM])
    else:
        sys.stdin.readline()
    report(
        kind="last",
        mapped=by_mapping(mappings),
        opened=None if style == "squatter" else by_path(listing(roots)),
        is_told_to_stop=signal.SIGTERM in signal.sigpending(),
    )
    os._exit(code)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4:])
