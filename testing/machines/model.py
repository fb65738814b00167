"""Random models, and a checksum of one that owes nothing to Chainload's own.

As a program, this is the reader: it prints the checksum of $CHAINLOAD_MODEL_DIR.
"""

import hashlib
import json
import os
import random
import subprocess
from pathlib import Path

import services


def make(fleet, args):
    """On the storage machine: write a model of new random bytes, and publish it."""
    store = services.service(fleet, args).home / "store"
    folder = store / args.name
    folder.mkdir(parents=True)
    weights = [random.uniform(0.95, 1.05) for _ in range(args.files)]
    sizes = [int(args.mb * 1e6 * weight / sum(weights)) for weight in weights]
    for number, size in enumerate(sizes):
        (folder / f"part-{number:05}.bin").write_bytes(os.urandom(size))
    publish = ["chainload", "publish", args.name, "--store", store, "--name", args.name]
    ref = subprocess.check_output([*publish, "--chunk-size", args.chunk_size], text=True).split()[-1]
    facts = {"ref": ref, "bytes": sum(sizes), "sha256": checksum(folder)}
    (store / f"{args.name}.json").write_text(json.dumps(facts))


def checksum(folder):
    """Covers every file's name, size and bytes."""
    digest = hashlib.sha256()
    for path in sorted(path for path in folder.rglob("*") if not path.is_dir()):
        digest.update(f"{path.relative_to(folder)} {path.stat().st_size}\n".encode())
        with open(path, "rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()


if __name__ == "__main__":
    print(checksum(Path(os.environ["CHAINLOAD_MODEL_DIR"])))
