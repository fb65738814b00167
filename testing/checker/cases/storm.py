"""Random loads under random faults. Then some faults stay for good, and every live node must still finish."""

import contextlib
import dataclasses
import random
import threading
import time

from rig import faults
from rig.load import Load, finish

STYLES = ["plain", "plain", "signal", "closer", "heir", "squatter"]
FLAGS = [()] * 10 + [("--no-wait",), ("--timeout", "1"), ("--tier", "accel")]
MOST_FAULTS = 5
MOST_LOADS_ON_A_NODE = 4


@dataclasses.dataclass
class Strike:
    fault: object
    node: object
    until: float
    healing: contextlib.ExitStack


class Storm:
    passing, lasting, disabling = faults.ALL, faults.LASTING, faults.DISABLING

    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.strikes = []
        base = self.fresh("alpha")
        self.versions = [base, cluster.models.fine_tune(base), self.fresh("beta")]

    def run(self, seconds):
        if seconds:
            self.rage(seconds)
            self.aftermath(random.Random(self.rng.random()))

    def rage(self, seconds):
        actions = [self.one_load, self.rollout, self.passing_fault, self.evict, self.prefetch]
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            # Each step has its own generator, so that timing changes little of what a seed draws.
            rng = random.Random(self.rng.random())
            rng.choices(actions, [50, 6, 16, 8, 1])[0](rng)
            time.sleep(rng.uniform(0, 0.2))
            self.heal(lambda strike: strike.until < time.monotonic())

    def start(self, node, version, rng):
        waiting = sum(load.node is node and not load.ended for load in self.cluster.loads)
        if node.takes_loads and waiting < MOST_LOADS_ON_A_NODE:
            hold = rng.choice([0, 0.3, 1, 1, 5])
            load = self.load(node, version, hold, rng)
            if rng.random() < 0.1:
                threading.Timer(rng.random(), load.kill).start()

    def load(self, node, version, hold, rng):
        return Load(node, version.ref, hold, rng.choice(STYLES), rng.choice(FLAGS))

    def fresh(self, name):
        return self.cluster.models.fresh(name)

    def successor(self, base, rng):
        return self.cluster.models.fine_tune(base) if rng.random() < 0.6 else self.fresh(base.name)

    def one_load(self, rng):
        self.start(rng.choice(self.cluster.nodes), rng.choice(self.versions), rng)

    def rollout(self, rng):
        """A mass restart on a new version, usually with a fault in the middle."""
        version = self.successor(rng.choice(self.versions), rng)
        self.versions = [*self.versions[-4:], version]
        for node in rng.sample(self.cluster.nodes, rng.randint(2, len(self.cluster.nodes))):
            self.start(node, version, rng)
        time.sleep(rng.uniform(0, 0.4))
        self.passing_fault(rng)

    def evict(self, rng):
        """Aims at versions that readers hold."""
        if held := [load for load in self.cluster.loads if load.holding and not load.ended]:
            load = rng.choice(held)
            threading.Thread(target=load.node.evict, args=[load.ref], daemon=True).start()

    def prefetch(self, rng):
        words = ["prefetch", rng.choice(self.versions).ref, "--detach", "--lifetime", "5"]
        words += rng.choice([[], ["--tier", "disk"]])
        self.cluster.record.add("prefetch", words=words)
        threading.Thread(target=rng.choice(self.cluster.nodes).ask, args=words, daemon=True).start()

    def passing_fault(self, rng):
        if len(self.strikes) < MOST_FAULTS:
            self.strike(rng.choice(self.passing), rng.choice([0.05, 0.5, 2, 4, 12]), rng)

    def strike(self, fault, seconds, rng):
        free = [node for node in self.cluster.nodes if not node.struck]
        subject = faults.subject(fault)
        if len(free) < 2 or (subject and any(faults.subject(s.fault) == subject for s in self.strikes)):
            return
        node, healing = rng.choice(free), contextlib.ExitStack()
        node.struck = True
        self.cluster.record.add("fault", name=fault.__name__, node=node.name)
        healing.enter_context(fault(self.cluster, node, rng, self.versions))
        self.strikes.append(Strike(fault, node, time.monotonic() + seconds, healing))

    def heal(self, is_over):
        for strike in [strike for strike in self.strikes if is_over(strike)]:
            strike.healing.close()
            strike.node.struck = False
            self.strikes.remove(strike)
            self.cluster.record.add("healed", name=strike.fault.__name__, node=strike.node.name)

    def aftermath(self, rng):
        cluster = self.cluster
        self.heal(lambda strike: strike.fault not in self.lasting)
        version = self.fresh("gamma")
        for node in cluster.nodes:
            if node.takes_loads:
                Load(node, version.ref)
        time.sleep(rng.uniform(0, 0.6))
        for _ in range(rng.randint(1, 3)):
            self.strike(rng.choice(self.lasting), float("inf"), rng)
        down = [strike.node for strike in self.strikes if strike.fault in self.disabling]
        lasting = ", ".join(f"{strike.fault.__name__} {strike.node.name}" for strike in self.strikes)
        finish([load for load in cluster.loads if not load.ended and load.node not in down], f"despite {lasting}")
        self.heal(lambda strike: True)
        finish([load for load in cluster.loads if not load.ended], "with everything healed")
