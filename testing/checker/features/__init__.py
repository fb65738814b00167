"""Stretches for one feature each, on a cluster of their own. No verdict here depends on how fast the machine is.

Each module has `run`, which acts and records; rules, which see only the record; and `LIES`, which show each rule fail.
`SHAPE` gives every node's tiers, or is None for the usual tight ones.
"""

import collections
from types import ModuleType

from features import catalog, copies, following, labels, ranges, restarts, spoilt, staging, wiretap
from judge import History

MODULES = [copies, ranges, wiretap, labels, staging, catalog, spoilt, restarts, following]
ALL = {module.__name__.removeprefix("features."): module for module in MODULES}
MOST_AGENTS = 8
SHARE_OF_SECONDS = 0.25


def breaches(feature: ModuleType, history: History) -> list[str]:
    rules = dict.fromkeys(rule for rule, _ in feature.LIES)
    return [f"{rule.__name__}: {text}" for rule in rules for text in rule(history)]


def summary(history: History) -> str:
    codes = collections.defaultdict(collections.Counter)
    for call in history.of["call"]:
        codes[call["verb"]][call["code"]] += 1
    counts = [f"{len(history.of[kind])} {kind}s" for kind in ("fault", "look", "victim", "answer") if history.of[kind]]
    return ", ".join([f"{len(history.loads)} loads", *counts, *(f"{verb} {dict(it)}" for verb, it in codes.items())])
