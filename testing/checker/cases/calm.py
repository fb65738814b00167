"""Stretches with no fault, for promise 5. Each uses new versions, which only `thrash` gives a reason to drop."""

import threading
import time

from rig.load import PATIENCE_SECONDS, Load, finish
from rig.lookout import watching
from rig.models import MIB
from rig.record import wait_until


def run(cluster, rng, label):
    for stretch in (staggered, cancelled_by_all, lone_canceller, two_versions, left_on_disk, thrash, rollout):
        with cluster.record.span("calm", name=f"{stretch.__name__} {label}", refs=(refs := [])):
            refs += [version.ref for version in stretch(cluster, rng)]


def cancel_soon(load, rng):
    threading.Timer(rng.uniform(0.05, 0.8), load.kill).start()
    return load


def arrive(nodes, versions, rng):
    """Arrivals over two seconds or so; a third of them give up."""
    loads = []
    for node in rng.choices(nodes, k=len(nodes) + 2):
        load = Load(node, rng.choice(versions).ref)
        loads.append(cancel_soon(load, rng) if rng.random() < 0.33 else load)
        time.sleep(rng.choice([0, 0, 0.05, 0.2, 0.5]))
    finish(loads + [Load(node, version.ref) for node in nodes for version in versions], "with no faults")


def staggered(cluster, rng):
    versions = [cluster.models.fresh("calm")]
    arrive(cluster.nodes, versions, rng)
    return versions


def cancelled_by_all(cluster, rng):
    """Everyone gives up, twice, and then others ask."""
    version = cluster.models.fresh("calm")
    for _ in range(2):
        nodes = rng.sample(cluster.nodes, rng.randint(1, 4))
        finish([cancel_soon(Load(node, version.ref), rng) for node in nodes], "with no faults")
        time.sleep(rng.choice([0, 0.1, 1.5]))
    finish([Load(node, version.ref) for node in rng.sample(cluster.nodes, 3)], "with no faults")
    return [version]


def lone_canceller(cluster, rng):
    """A lone loader, to whom idle agents lend, gives up; it or another asks again later."""
    version, node = cluster.models.fresh("calm"), rng.choice(cluster.nodes)
    finish([cancel_soon(Load(node, version.ref), rng)], "with no faults")
    time.sleep(rng.choice([0, 0.5, 4]))
    finish([Load(rng.choice([node, rng.choice(cluster.nodes)]), version.ref)], "with no faults")
    return [version]


def thrash(cluster, rng):
    """Three nodes each keep one version, while the rest evict them from under each other's transfers."""
    versions = [cluster.models.fresh("thrash") for _ in range(3)]
    nodes = rng.sample(cluster.nodes, len(cluster.nodes))
    with watching(nodes, versions):
        keepers = [Load(node, version.ref, hold=None) for node, version in zip(nodes, versions)]
        time.sleep(0.3)
        arrive(nodes[3:], versions, rng)
        finish(keepers, "with no faults")
    return versions


def rollout(cluster, rng):
    """A prefetch to the whole fleet, which a reader joins."""
    version, node = cluster.models.fresh("rollout"), rng.choice(cluster.nodes)
    load = Load(node, version.ref)
    code = node.ask("prefetch", version.ref, seconds=PATIENCE_SECONDS).returncode
    staged = sum(other.versions().get(version.ref, {}).get("ready", False) for other in cluster.nodes)
    wanted = [0, len(cluster.nodes)]
    node.record.add("expect", what="prefetch returns when all have it", wanted=wanted, got=[code, staged])
    node.ask("prefetch", version.ref, "--cancel")
    finish([load], "with no faults")
    return [version]


def empty(nodes):
    for node in nodes:
        since, listed = node.record.now(), node.versions()
        node.record.add("listed", since=since, node=node.name, tiers={ref: listed[ref]["tiers"] for ref in listed})
        for ref in listed:
            gone = wait_until(lambda node=node, ref=ref: node.evict(ref) in (0, 66), 30)
            node.record.add("expect", what=f"{node.name} can evict {ref} with no reader left", wanted=True, got=gone)


def two_versions(cluster, rng):
    """A base and its fine-tune at once, on emptied nodes with room for both."""
    nodes = [node for node in cluster.nodes if node.caps["accel"] + node.caps["ram"] >= 15 * MIB]
    empty(nodes)
    base = cluster.models.fresh("pair")
    versions = [base, cluster.models.fine_tune(base)]
    arrive(nodes, versions, rng)
    return versions


def left_on_disk(cluster, rng):
    """The only copy is pushed out of memory onto a disk, which is not dropping it; then a rack-mate asks."""
    node = next(node for node in cluster.nodes if node.caps == {"accel": 0, "ram": 8 * MIB, "disk": 30 * MIB})
    empty([node])
    versions = [cluster.models.fresh("shelved"), cluster.models.fresh("pusher")]
    for version in versions:
        finish([Load(node, version.ref)], "with no faults")
        wait_until_on_disk(node, version)
    mate = rng.choice([other for other in cluster.nodes if other.rack == node.rack and other is not node])
    finish([Load(mate, versions[0].ref)], "with no faults")
    return versions


def wait_until_on_disk(node, version):
    def written():
        entry = node.versions().get(version.ref)
        return bool(entry) and entry["tiers"].get("disk", 0) >= entry["total_bytes"]

    node.record.add("expect", what=f"{node.name} writes a load to disk", wanted=True, got=wait_until(written, 60))
