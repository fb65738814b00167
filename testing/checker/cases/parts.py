"""Readers of random parts, which overlap each other and whole loads: with no fault, and then in storms."""

import random
import time

from cases.calm import cancel_soon, empty
from cases.storm import FLAGS, STYLES, Storm
from rig.cluster import Cluster, Node
from rig.load import Load, finish
from rig.models import NAMES, Version

CALMS, STORMS, STORM_SECONDS = 4, 2, 20


def run(cluster: Cluster, rng: random.Random) -> None:
    for _ in range(CALMS):
        with cluster.record.span("calm", name="overlapping parts", refs=(refs := [])):
            refs.append(overlap(cluster, rng).ref)
    storm = StormOfParts(cluster, rng)
    for _ in range(STORMS):
        storm.run(STORM_SECONDS)


def some_of(paths: list[str], rng: random.Random) -> list[str]:
    return rng.sample(paths, rng.randint(1, len(paths) - 1))


def overlap(cluster: Cluster, rng: random.Random) -> Version:
    """Parts come and go, but none has one certain file. Whole loads then need only the rest from storage."""
    empty(cluster.nodes)
    version, unwanted = cluster.models.fresh("parts"), rng.choice(NAMES)
    paths, loads = [path for path in version.files if path != unwanted], []
    for node in rng.choices(cluster.nodes, k=2 * len(cluster.nodes)):
        load = Load(node, version.ref, only=some_of(paths, rng))
        loads.append(cancel_soon(load, rng) if rng.random() < 0.33 else load)
        time.sleep(rng.choice([0, 0, 0, 0.05, 0.2]))
    finish(loads, "with no faults")
    finish([Load(node, version.ref) for node in rng.sample(cluster.nodes, 3)], "with no faults")
    return version


class StormOfParts(Storm):
    def load(self, node: Node, version: Version, hold: float, rng: random.Random) -> Load:
        only = some_of(list(version.files), rng) if rng.random() < 0.8 else []
        return Load(node, version.ref, hold, rng.choice(STYLES + ["early"] * 2), rng.choice(FLAGS), only=only)
