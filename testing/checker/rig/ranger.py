"""A reader of files and ranges through the Python package. It reports as `reader.py` does."""

import hashlib
import json
import os
import sys
from typing import Optional

import chainload
from reader import by_mapping, by_path, listing, map_file, report

CODES = {
    chainload.BadSource: 65,
    chainload.BadManifest: 65,
    chainload.UnknownVersion: 66,
    chainload.TooLarge: 73,
    chainload.Denied: 77,
}


def read(model: chainload.Model, path: str, start: int, end: int) -> Optional[str]:
    try:
        return hashlib.sha256(model.read(path, start, end)).hexdigest()
    except chainload.NotLoaded:
        return None


def main(request: dict, probes: list, code: int) -> None:
    with chainload.open(request.pop("ref"), **request) as model:
        report(kind="started", same_dir=True)
        roots = {"": str(model.path)}
        paths = listing(roots)
        mappings = {name: map_file(path) for name, path in paths.items()}

        def view() -> dict:
            probed = [read(model, *probe) for probe in probes]
            return {"mapped": by_mapping(mappings), "opened": by_path(listing(roots)), "probed": probed}

        places = sorted({os.path.dirname(os.path.realpath(path)) for path in paths.values()})
        report(kind="first", places=places, writable=[it for it in paths.values() if os.access(it, os.W_OK)], **view())
        sys.stdin.readline()
        report(kind="last", **view())
    sys.exit(code)


if __name__ == "__main__":
    try:
        main(*map(json.loads, sys.argv[1:]))
    except chainload.Error as error:
        print(repr(error), file=sys.stderr)
        sys.exit(CODES.get(type(error), 1))
