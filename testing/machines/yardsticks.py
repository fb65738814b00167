"""Other ways to carry a phase's model over the same links, to compare with. Each plays one node's load."""

import contextlib
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import reader
from layout import FIRST_PORT
from network import STORAGE_NAMESPACE, inside

RING, TORRENT = (Path(__file__).resolve().with_name(name) for name in ("ring.py", "torrent.py"))


def timed(child):
    """Seconds from its first line to its second, which leaves out Python's start. None if it never ends."""
    child.stdout.readline()
    began = time.monotonic()
    return time.monotonic() - began if child.stdout.readline() else None


class Ring:
    def __init__(self, machine, phase):
        places = {place.node: place for place in machine.layout.places}
        self.ring, self.models = [places[load.node] for load in phase.loads], machine.plan.models

    def load(self, start, agent, model):
        me, after = agent.place, self.ring[(self.ring.index(agent.place) + 1) % len(self.ring)]
        words = [me.listen, me.port, after.address, after.port, len(self.ring), self.models[model].size]
        with start([*inside(me.namespace), sys.executable, "-IS", RING, *map(str, words)], agent) as node:
            wait = timed(node)
        return {"outcome": "carried", "wait": wait} if wait else {"outcome": "unfinished"}

    def close(self):
        pass


class Torrent:
    """For one machine and one model. A seed takes storage's place, behind the same limits.

    A node's peers are its rack and a few nodes outside it, so that most bytes stay off the uplinks.
    """

    LEAST_PEERS, LEAST_OUTSIDERS = 6, 2

    def __init__(self, machine, phase):
        import torrent  # Only this needs libtorrent.

        [model] = {name for load in phase.loads for name in load.models}
        fleet, places = machine.plan.fleet, {place.node: place for place in machine.layout.places}
        self.places, self.seed_address = [places[load.node] for load in phase.loads], machine.layout.storage
        self.file, self.checksum = (
            machine.args.work / f"{model}.torrent",
            machine.models[model]["parts"][0]["sha256"],
        )
        self.rng, self.timeout = random.Random(machine.plan.seed), phase.timeout
        # Enough to take all that storage can give.
        count = min(len(self.places), int(2 * fleet.storage / fleet.storage_per_node))
        self.near_seed = self.rng.sample(self.places, count)
        self.peers = {place: self.draw_peers(place) for place in self.places}
        self.everyone = threading.Barrier(len(self.places))
        torrent.describe(machine.storage.root / model, fleet.chunk_kib << 10, self.file)
        command = self.command(STORAGE_NAMESPACE, machine.storage.root / model, self.seed_address)
        self.seed = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.seed.stdout.readline()

    def draw_peers(self, me):
        mates = [it for it in self.places if it.node.rack == me.node.rack and it is not me]
        others = [it for it in self.places if it.node.rack != me.node.rack]
        count = min(len(others), max(self.LEAST_OUTSIDERS, self.LEAST_PEERS - len(mates)))
        peers = [it.address for it in mates + self.rng.sample(others, count)]
        return peers + [self.seed_address] * (me in self.near_seed)

    def command(self, namespace, folder, address, *peers):
        words = [self.file, folder, address, FIRST_PORT, *peers]
        return [*inside(namespace), sys.executable, "-I", TORRENT, *map(str, words)]

    def load(self, start, agent, model):
        me, folder = agent.place, agent.memory / model
        with start(self.command(me.namespace, folder, me.listen, *self.peers[me]), agent) as node:
            wait = timed(node)
            with contextlib.suppress(threading.BrokenBarrierError):
                self.everyone.wait(self.timeout)
        if not wait:
            return {"outcome": "unfinished"}
        return {"outcome": "right" if reader.checksum(folder) == self.checksum else "WRONG", "wait": wait}

    def close(self):
        self.seed.kill()
        self.seed.wait()


KINDS = {"ring": Ring, "torrent": Torrent}
