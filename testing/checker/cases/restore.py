"""Restarts from disk, with and without `--restore-from-peers`."""

import contextlib
import os
import time

from cases.calm import wait_until_on_disk
from cases.contracts import expect_at_most, is_served
from cases.fleets import fleet, own_registry
from rig import faults
from rig.load import Load, finish
from rig.network import STORE

SHAPE, SCALE = (0, 56, 56), 8  # Large enough for peers to join in before the disk has finished.
CHATTER_BYTES = 256 << 10
FAST_MBIT, STORE_BYTES_PER_SECOND = 4000, 100e6


def run(cluster, rng):
    with cluster.store.at_rate(STORE_BYTES_PER_SECOND):
        version = cluster.models.weights("restored", SCALE)
        with rack(version, cluster) as (node, *_):
            reboot([node])
            before = cluster.network.bytes_sent_to(node)
            is_served(node, version, "from disk")
            received = cluster.network.bytes_sent_to(node) - before
            expect_at_most(node, "a restart from disk touches no network", CHATTER_BYTES, received)
        version = cluster.models.weights("restored", SCALE)
        with rack(version, cluster, restore_from_peers=True) as nodes:
            for case in (all_at_once, bad_peers, alone, rotten_disks):
                case(rng.sample(nodes, len(nodes)), version, rng)


@contextlib.contextmanager
def rack(version, cluster, **flags):
    flags |= own_registry(cluster, f"restore-{len(cluster.guests)}")
    with fleet(cluster, (8, 8, 8, 9), shape=SHAPE, **flags) as nodes:
        for node in nodes:
            cluster.network.shape(node, FAST_MBIT)
        settle(nodes, version)
        yield nodes


def settle(nodes, version):
    nodes[0].cluster.wait_until_whole(nodes)
    finish([Load(node, version.ref) for node in nodes], "with no faults")
    for node in nodes:
        wait_until_on_disk(node, version)


def reboot(nodes, meanwhile=lambda node: None):
    for node in nodes:
        node.record.add("fault", name="reboot", node=node.name)
        node.power_off()
        meanwhile(node)
    for node in nodes:
        node.power_on()
    for node in nodes:
        node.wait_until_up()


def all_at_once(nodes, version, rng):
    store = nodes[0].cluster.store
    for rebooted in (nodes[:1], nodes):
        before = store.bytes_read(version)
        reboot(rebooted)
        finish([Load(node, version.ref, style=rng.choice(["plain", "early"])) for node in rebooted], "from disk")
        expect_at_most(nodes[0], "a restore with peers reads no storage", 0, store.bytes_read(version) - before)


def bad_peers(nodes, version, rng):
    """Its own disk has everything, so no peer may hold it up for long."""
    node, cluster = nodes[0], nodes[0].cluster
    for fault in (faults.freeze, faults.crash, faults.slow, faults.corrupt):
        reboot([node])
        with contextlib.ExitStack() as stack:
            is_midway = fault is not faults.corrupt and rng.random() < 0.5
            load = Load(node, version.ref) if is_midway else None
            time.sleep(rng.uniform(0.01, 0.06))
            for peer in nodes[1:]:
                cluster.record.add("fault", name=fault.__name__, node=peer.name)
                stack.enter_context(fault(cluster, peer, rng, [version]))
            load = load or Load(node, version.ref)
            load.note("timed", seconds=10, what=f"peer ({fault.__name__}), with the version on its own disk")
            finish([load], f"from disk, despite {fault.__name__} on every peer")
        for peer in nodes:
            cluster.network.shape(peer, FAST_MBIT)
        settle(nodes, version)


def alone(nodes, version, rng):
    node = nodes[0]
    with node.cluster.network.cut([node.ip], [STORE, *(peer.ip for peer in nodes)]):
        reboot([node])
        is_served(node, version, "from disk, cut off from everything")


def rotten_disks(nodes, version, rng):
    reboot(nodes, lambda node: faults.flip_bytes(max(node.files("disk"), key=os.path.getsize), rng))
    finish([Load(node, version.ref, style=rng.choice(["plain", "early"])) for node in nodes], "from rotten disks")
