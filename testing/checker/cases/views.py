"""Storage is sound, but some nodes see it wrongly. With nothing else amiss, every load must finish, theirs too."""

from cases.contracts import expect
from rig.faults import VIEWS, wrong_view
from rig.load import Load, finish


def run(cluster, rng):
    nodes = cluster.nodes
    for view in VIEWS:
        sound = rng.choice(nodes)
        others = [node for node in nodes if node is not sound]
        case(cluster, view, rng.sample(others, 2), nodes, "two nodes")
        case(cluster, view, others, nodes, "all but one node")
        case(cluster, view, others, [rng.choice(others)], "all but one idle node")


def case(cluster, view, struck, loaders, who):
    version, why = cluster.models.fresh("viewed"), f"though storage is {view} for {who}"
    with wrong_view(cluster, struck, view):
        loads = [Load(node, version.ref, 0) for node in loaders]
        finish(loads, why)
    for load in loads:
        expect(load.node, f"served {why}", True, bool(load.holding))
