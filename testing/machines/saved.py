"""The saved runs, a line for each phase, from which docs/benchmarks.md is written."""

import json
import subprocess
import sys
from pathlib import Path

import page
import record

REPOSITORY = Path(__file__).resolve().parents[2]
RUNS, PAGE = REPOSITORY / "docs/benchmarks.jsonl", REPOSITORY / "docs/benchmarks.md"
# What the binary is built from. Saving runs, or changing a document, makes no new commit to measure.
SOURCES = ["crates", "Cargo.toml", "Cargo.lock"]


def current_commit():
    def git(*words):
        return subprocess.check_output(["git", "-C", REPOSITORY, *words, "--", *SOURCES], text=True).strip()

    return git("log", "-1", "--format=%h") + ("-modified" if git("status", "--porcelain") else "")


def count(name):
    """Of this commit's runs on one machine."""
    ours = (name, current_commit(), 1)
    return len(
        {run["seed"] for run in record.read(RUNS) if (run["name"], run["commit"], run["machines"]) == ours}
    )


def add(runs, commit=None):
    with open(RUNS, "a") as file:
        for run in runs:
            if run["name"]:
                print(json.dumps({"commit": commit or current_commit(), **run}), file=file)
            else:
                print(f"{run['phase']} is not saved: storage left no record of it", file=sys.stderr)
    write_page()


def write_page():
    PAGE.write_text(page.text(record.read(RUNS)))
