"""A storm of loads and faults, with operators at work in it."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cases.storm import Storm
from rig import faults
from rig.cluster import Cluster, Node
from rig.load import finish

Operator = Callable[[random.Random], None]
# These leave a node's readers and memory alone.
GENTLE = [faults.crash, faults.crash, faults.freeze, faults.cut, faults.no_etcd, faults.etcd_frozen, faults.no_storage]
PAUSE_SECONDS = 0.1
STORAGE_BYTES_PER_SECOND = 30e6  # The storm alone would fill the usual rate.
POOLS = ["a", "b"]


class Bustle(Storm):
    passing = [*GENTLE, faults.reboot, faults.reboot, faults.storage_errors]
    share_of_faults = 0.3

    def prefetch(self, rng: random.Random) -> None:
        """Rollouts are left to the operators."""

    def passing_fault(self, rng: random.Random) -> None:
        """Fewer and shorter than in other storms, since most commands rightly fail while any node is away."""
        if len(self.strikes) < 2 and rng.random() < self.share_of_faults:
            self.strike(rng.choice(self.passing), rng.choice([0.05, 0.5, 1] * 4 + [4, 12]), rng)

    def beside(self, operators: list[Operator], seconds: float) -> None:
        """Each operator takes turn after turn, on a thread of its own. In the end all is healed."""
        is_over = threading.Event()
        self.cluster.store.rate = STORAGE_BYTES_PER_SECOND

        def work(operator: Operator, rng: random.Random) -> None:
            while not is_over.wait(PAUSE_SECONDS):
                operator(random.Random(rng.random()))

        with ThreadPoolExecutor(len(operators)) as pool:
            shifts = [pool.submit(work, operator, random.Random(self.rng.random())) for operator in operators]
            try:
                self.rage(seconds)
            finally:
                is_over.set()
                self.heal(lambda strike: True)
        for shift in shifts:
            shift.result()
        finish([load for load in self.cluster.loads if not load.ended], "with everything healed")


class GentleBustle(Bustle):
    """For readers that must outlast it."""

    passing, share_of_faults = GENTLE, 1


def any_node(cluster: Cluster, rng: random.Random) -> Node:
    """One that is sound just now."""
    return rng.choice([node for node in cluster.nodes if not node.struck] or cluster.nodes)


def label(cluster: Cluster, rng: random.Random) -> None:
    """Each pool gets a node at least. Some nodes may have no label."""
    pools = POOLS + rng.choices([*POOLS, None], k=len(cluster.nodes) - len(POOLS))
    for node, pool in zip(cluster.nodes, rng.sample(pools, len(pools))):
        node.restart_with(labels=pool and f"pool={pool}")
    cluster.wait_until_whole()


def scopes(cluster: Cluster) -> dict[tuple[str, ...], list[str]]:
    """Flags that choose nodes, and the nodes that the manual says they choose."""
    nodes, rack, ends = cluster.nodes, cluster.nodes[0].rack, [cluster.nodes[0], cluster.nodes[-1]]
    pool = [node for node in nodes if node.flags["labels"] == "pool=a"]
    chosen = {
        (): nodes,
        ("--select=pool=a",): pool,
        ("--select=pool!=a",): [node for node in nodes if node not in pool],
        (f"--domains={rack}",): [node for node in nodes if node.rack == rack],
        (f"--nodes={ends[0].name},{ends[1].name}",): ends,
        ("--select=pool=a", f"--domains={pool[0].rack}"): [node for node in pool if node.rack == pool[0].rack],
    }
    return {flags: [node.name for node in targets] for flags, targets in chosen.items()}
