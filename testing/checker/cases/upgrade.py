"""A fleet goes to another build of its protocol, while it loads. Then the two builds share a storm."""

import contextlib
import signal
import time

from cases.contracts import expect, expect_at_most
from cases.fleets import fleet, own_registry, shares_one_copy
from cases.storm import Storm
from rig import faults
from rig.load import Load, finish

RACKS = (5, 5, 5, 6, 6, 6, 7, 7)
STORE_BYTES_PER_SECOND = 1.5e6  # So that a load outlasts several restarts.
MOST_COPIES = 1.25  # A restart may cost "a few" chunks.
STORM_SECONDS = 20


def run(cluster, rng):
    with fleet(cluster, RACKS, shape=(0, 64, 0), **own_registry(cluster, "upgrade")) as nodes:
        served = cluster.models.fresh("served")
        servers = [Load(node, served.ref, hold=None) for node in nodes]
        order = rng.sample(nodes, len(nodes))
        roll(nodes, order[:4], cluster.next_binary, "the first half of an upgrade", rng)
        expect(nodes[0], "status shows two builds in an upgrade", 2, builds(nodes[0]))
        shares_one_copy(nodes, "halfway through an upgrade")
        roll(nodes, order[4:], cluster.next_binary, "the second half of an upgrade", rng)
        finish(servers, "through an upgrade")
    MixedStorm(cluster, rng).run(STORM_SECONDS)
    for node in cluster.nodes:
        swap(node, cluster.binary)
    cluster.wait_until_whole()


def roll(nodes, restarting, binary, what, rng):
    cluster = nodes[0].cluster
    version = rng.choice([cluster.models.fresh, cluster.models.weights])("rolling", 2)
    with cluster.store.at_rate(STORE_BYTES_PER_SECOND):
        loads = [Load(node, version.ref, style=rng.choice(["plain", "early"])) for node in nodes]
        for node in restarting:
            time.sleep(rng.choice([0, 0.5, 1.5]))
            swap(node, binary)
        finish(loads, f"in {what}")
    read = cluster.store.bytes_read(version)
    expect_at_most(nodes[0], f"storage is read about once in {what}", int(MOST_COPIES * version.size), read)
    cluster.wait_until_whole(nodes)


def swap(node, binary):
    node.record.add("swapped", node=node.name, binary=str(binary))
    node.stop(signal.SIGTERM)
    node.binary = binary
    node.start()


def builds(node):
    """From the table in docs/guides/upgrading.md."""
    table = node.ask("status").stdout.partition("PROTOCOL")[2].partition("\n\n")[0]
    return len({row.split()[0] for row in table.splitlines()[1:]})


@contextlib.contextmanager
def other_build(cluster, node, rng, versions):
    with faults.crash(cluster, node, rng, versions):
        node.binary = cluster.next_binary if node.binary == cluster.binary else cluster.binary
        yield


class MixedStorm(Storm):
    passing = faults.ALL + [other_build] * 6

    def run(self, seconds):
        for node in self.cluster.nodes[::2]:
            swap(node, self.cluster.next_binary)
        super().run(seconds)
