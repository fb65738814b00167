"""Plays the scenarios of docs/benchmarks.md in turn, and saves each run as it ends."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import page
import saved
import summary


def play(args):
    """Returns whether every run was ok. Scenarios take turns, so stopping early leaves each its share."""
    flags = args.flags.split()
    verdicts = []
    for _ in range(args.runs):
        for name in args.names or page.ROWS:
            # A new seed for each, also when runs are added to the saved ones.
            seed = saved.count(name) if not flags else len(verdicts)
            scenario, _, yardstick = name.partition(":")
            results = Path(tempfile.mkdtemp(prefix=f"chainload-{scenario}-"))
            command = [sys.executable, "-B", Path(__file__).parent, "here", scenario, f"--seed={seed}"]
            command += ["--results", results]
            if yardstick == page.PREVIOUS:
                command += ["--binary", args.previous]
            else:
                command += ["--binary", args.binary, *[f"--yardstick={yardstick}"] * bool(yardstick)]
            as_root = ["sudo", "env", f"PATH={os.environ['PATH']}"] if os.geteuid() else []
            print(f"\n== {name}, seed {seed}", file=sys.stderr, flush=True)
            played = subprocess.run([*as_root, *command, *flags], check=False)
            verdicts.append(played.returncode == 0 or yardstick == page.PREVIOUS)
            if not flags:
                saved.add([{**run, "name": run["name"] and name} for run in summary.runs([results])])
    return all(verdicts)
