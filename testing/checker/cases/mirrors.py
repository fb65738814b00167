"""Storage misleads some nodes in subtler ways than in `views.py`. One sound view of each file must do for all."""

import contextlib
import time

from cases.contracts import expect
from rig.faults import wrong_view
from rig.load import Load, finish
from rig.models import NAMES

VIEWS = ["denied", "expired", "empty", "stale", "short", "torn", "login", "throttled", "hung"]


def run(cluster, rng):
    for view in ("expired", "short", "torn", "login", "throttled", "hung"):
        sound = rng.choice(cluster.nodes)
        case(cluster, {node: view for node in cluster.nodes if node is not sound}, f"is {view} for all but one", rng)
    for _ in range(3):
        sound = rng.choice(cluster.nodes)
        views = {node: rng.choice(VIEWS) for node in cluster.nodes if node is not sound}
        case(cluster, views, f"is {list(views.values())} for all but one", rng)
    case(cluster, {node: f"without {NAMES[at % 2]}" for at, node in enumerate(cluster.nodes)}, "is a patchwork", rng)
    for view in rng.sample(["denied", "empty", "stale", "short", "torn"], 3):
        after_a_failure(cluster, view, rng)


def case(cluster, views, what, rng):
    version, why = cluster.models.weights("mirrored"), f"though storage {what}"
    with contextlib.ExitStack() as stack:
        for node, view in views.items():
            stack.enter_context(wrong_view(cluster, [node], view))
        loads = [Load(node, version.ref, style=rng.choice(["plain", "early"])) for node in cluster.nodes]
        finish(loads, why)
    expect(cluster.nodes[0], f"all are served {why}", [], [load.node.name for load in loads if not load.holding])


def after_a_failure(cluster, view, rng):
    """Nobody can read it, so loads fail. That must not be held against a node whose storage has since been mended."""
    version = cluster.models.weights("mended")
    mended, *others = rng.sample(cluster.nodes, len(cluster.nodes))
    cause = "denial" if view == "denied" else "absence"
    with wrong_view(cluster, others, view), cluster.record.span("excuse", cause=cause, ref=version.ref):
        with wrong_view(cluster, [mended], view):
            finish([Load(node, version.ref) for node in (mended, others[0])], f"when storage is {view} for all")
            late = Load(others[1], version.ref)
            time.sleep(rng.uniform(0, 2))
        load = Load(mended, version.ref)
        finish([load, late], "once one node's storage is mended")
    expect(mended, f"served as soon as its storage is no longer {view}", True, load.holding)
