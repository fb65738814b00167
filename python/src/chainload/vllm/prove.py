"""Proves that your model, on this hardware, answers as after a plain start when it takes its weights last.

It starts `vllm serve` once in each order, and compares their log-probabilities bit for bit. The result goes
into the store. From then on, every server like this one takes its weights last under `chainload run --early`,
also for later versions that differ only in the weights' values.

Run it where your servers run, with their environment and their flags:

    python -m chainload.vllm.prove $MODEL --tensor-parallel-size 8

It exits with 0 if the proof is recorded, and otherwise with 1.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

from .._client import resolve
from .._errors import Error
from .._publishing import publish, tag
from . import proofs
from .trial import TrialFailed, answers_of
from .weights_last import SWITCH


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m chainload.vllm.prove", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    store = os.environ.get("CHAINLOAD_STORE")
    parser.add_argument(
        "--store", default=store, required=not store, help="the agents' store [env: CHAINLOAD_STORE]"
    )
    parser.add_argument("model", metavar="NAME@DIGEST")
    parser.add_argument("flags", nargs=argparse.REMAINDER, help="what follows the model in your `vllm serve`")
    options = parser.parse_args()
    # An exception ends the engine on its way out, which the signal alone would not.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        prove(resolve(options.model, timeout=30), options.flags, options.store)
    except (Error, OSError) as error:
        sys.exit(f"not proven: {error}")


def prove(ref: str, flags: list[str], store: str) -> None:
    expected = answers_of(ref, flags, {SWITCH: "off"})
    with tempfile.TemporaryDirectory() as folder:
        try:
            answers = answers_of(ref, flags, {SWITCH: "auto", proofs.PROVING_VARIABLE: folder})
            failure = None if answers == expected else "the log-probabilities differ from a plain start's"
        except TrialFailed as error:
            failure = f"with its weights last, {error}"
        workers = [json.loads(file.read_text()) for file in Path(folder).iterdir()]
    if not workers:
        raise Error(failure or "this engine never takes its weights last; its log, above, says why")
    for name, engine in {proofs.name_of(it): it for it in workers}.items():
        record = _publish(name, {"model": ref, "failure": failure, "engine": engine}, store)
        for label in [proofs.TRIED] if failure else [proofs.TRIED, proofs.PASSED]:
            tag(record, label, store=store)
        print("failed:" if failure else "proven:", record)
    if failure:
        raise Error(failure)


def _publish(name: str, record: dict[str, Any], store: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "proof.json").write_text(json.dumps(record, indent=2, sort_keys=True))
        # A temporary folder is private, but a proof is for all who read the store.
        return publish(folder, name=name, store=store, upload=True, uploads_guarded=True)


if __name__ == "__main__":
    main()
