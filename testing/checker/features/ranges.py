"""Python readers of ranges, beside readers of parts and of whole versions, in a storm with every fault."""

import hashlib
import json
import random
from collections.abc import Iterator

from cases.parts import StormOfParts
from judge import History, killed_before, name
from rig.cluster import Cluster, Node
from rig.load import PYTHON, Load, finish
from rig.models import NAMES, Version

SHAPE = None


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    storm = StormOfRanges(cluster, rng)
    finish([Ranger(node, storm.versions[0], 0, rng) for node in cluster.nodes], "with no faults")
    storm.run(seconds)


class Ranger(Load):
    """It reads each of its ranges, and tries one byte more at either end."""

    def __init__(self, node: Node, version: Version, hold: float, rng: random.Random) -> None:
        whole, *cut = rng.sample(NAMES, rng.randint(2, 4))
        self.ranges = {path: [sorted(rng.sample(range(1, len(version.files[path])), 2))] for path in cut}
        self.probes, self.truth = [], []
        for path, [(start, end)] in self.ranges.items():
            self.probes += [(path, start, end), (path, start - 1, end), (path, start, end + 1)]
            self.truth += [hashlib.sha256(version.files[path][start:end]).hexdigest(), None, None]
        super().__init__(node, version.ref, hold, "ranges", only=rng.choice([[whole], [".config.json"]]))

    def command(self, code: int, flags: list[str], also: list[str], only: list[str]) -> list:
        self.note("probes", probes=self.probes, truth=self.truth)
        work = self.node.cluster.work
        request = {"ref": self.ref, "socket": str(self.node.socket), "only": only, "ranges": self.ranges}
        words = map(json.dumps, (request, self.probes, code))
        return ["env", f"PYTHONPATH={work / 'packages'}", PYTHON, "-S", work / "ranger.py", *words]


class StormOfRanges(StormOfParts):
    def load(self, node: Node, version: Version, hold: float, rng: random.Random) -> Load:
        return (Ranger if rng.random() < 0.6 else super().load)(node, version, hold, rng)


def ranges_are_exact(history: History) -> Iterator[str]:
    """The right bytes of each range, at the start and at the release, and an error for any other byte."""
    probes = {it["load"]: it for it in history.of["probes"]}
    for load in history.loads:
        for when in ("first", "last"):
            if (mine := probes.get(load["asked"]["load"])) and when in load and not killed_before(load, when):
                if load[when]["probed"] != mine["truth"]:
                    yield f"{name(load)}: its {when} look at {mine['probes']} gave {load[when]['probed']}"


def misread(history: History, when: str, probe: int) -> None:
    history.loads[0][when]["probed"][probe] = "0"


LIES = [
    (ranges_are_exact, lambda h: misread(h, "first", 0)),
    (ranges_are_exact, lambda h: misread(h, "last", 0)),
    (ranges_are_exact, lambda h: misread(h, "first", 1)),
]
