"""One node runs out of something. Its leases must hold, the others must finish, and it must recover by itself."""

import contextlib
import os
import signal
import time

from cases.contracts import expect, is_served
from cases.fleets import fleet, own_registry
from rig.faults import no_descriptors, no_memory
from rig.load import Load, await_answers, finish
from rig.network import shell

ROLES = ["the only holder", "a fellow loader", "an idle lender"]


def run(cluster, rng):
    for lack in (no_descriptors, no_memory, no_pages, no_inodes, no_disk):
        # The first to start is the most senior, so it plans for the others.
        with fleet(cluster, (8, 8, 8, 9), shape=(0, 15, 20), **own_registry(cluster, lack.__name__)) as nodes:
            sick = nodes[rng.choice([0, 0, 1])]
            with own_file_systems(sick):
                cluster.wait_until_whole(nodes)
                for role in ROLES:
                    case(sick, [node for node in nodes if node is not sick], lack, role, rng)


def case(sick, others, lack, role, rng):
    cluster, why = sick.cluster, f"though {role} has {lack.__name__}"
    leased, version = cluster.models.weights("leased"), cluster.models.weights("wanted")
    reader = Load(sick, leased.ref, hold=None, style=rng.choice(["plain", "closer", "heir"]))
    await_answers([reader], "with no faults")
    if role == "the only holder":
        is_served(sick, version, "with no faults")
    own = [Load(sick, version.ref, style=rng.choice(["plain", "early"]))] if role == "a fellow loader" else []
    loads = [Load(node, version.ref) for node in others]
    time.sleep(rng.choice([0, 0, 0.3]))
    cluster.record.add("fault", name=lack.__name__, node=sick.name, role=role)
    with cluster.record.span("excuse", cause="outage", node=sick.name), lack(cluster, sick, rng, []):
        finish(loads, why)
        # Something to evict for, while it may be unable to tell whether the lease is alive.
        own.append(Load(sick, cluster.models.weights("pusher").ref))
        sick.ask("evict", leased.ref, seconds=2)
    finish(own, f"once it no longer has {lack.__name__}")
    sick.wait_until_up()
    expect(sick, f"a lease still stops evict after {lack.__name__}", 76, sick.evict(leased.ref))
    is_served(sick, version, f"after {lack.__name__}")
    finish([reader], "with no faults")


@contextlib.contextmanager
def own_file_systems(node):
    node.stop(signal.SIGTERM)
    for tier in ("ram", "disk"):
        shell(f"mount -t tmpfs -o mode=755,size=64m,nr_inodes=300 {tier} {node.home / tier}")
    node.start()
    node.wait_until_up()
    yield


@contextlib.contextmanager
def filled(folder, spare_bytes):
    """Another program takes the file system's room, and whatever the agent frees stays free."""
    hog = os.open(folder, os.O_TMPFILE | os.O_WRONLY)
    with contextlib.suppress(OSError):
        while os.write(hog, bytes(1 << 20)):
            pass
    os.ftruncate(hog, os.fstat(hog).st_size - spare_bytes)
    yield
    os.close(hog)


def no_pages(cluster, node, rng, versions):
    return filled(node.home / "ram", rng.choice([0, 8192, 2 << 20]))


def no_disk(cluster, node, rng, versions):
    return filled(node.home / "disk", rng.choice([0, 8192, 2 << 20]))


@contextlib.contextmanager
def no_inodes(cluster, node, rng, versions):
    hogs = []
    with contextlib.suppress(OSError):
        while True:
            hogs.append(os.open(node.home / "ram", os.O_TMPFILE | os.O_WRONLY))
    for _ in range(rng.choice([0, 3, 12])):
        os.close(hogs.pop())
    yield
    for hog in hogs:
        os.close(hog)
