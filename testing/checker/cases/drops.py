"""Second reads of a chunk on purpose: two that promise 5 allows, and two that it would not, for `lies.py`."""

from cases.calm import wait_until_on_disk
from cases.contracts import expect, is_served
from cases.fleets import own_registry
from rig.lookout import watching
from rig.models import KIB


def run(cluster, rng):
    def small(name):
        """A node's memory holds one."""
        return cluster.models.publish(name, {"w.bin": rng.randbytes(600 * KIB)}, 128 * KIB)

    shared, apart = own_registry(cluster, "drops"), own_registry(cluster, "drops-apart")
    with cluster.guest((0, 1, 0), **apart) as stranger:
        with cluster.guest((0, 1, 0), **shared) as first, cluster.guest((0, 1, 8), **shared) as mate:
            cluster.wait_until_whole([first, mate])
            cluster.wait_until_whole([mate, first])
            dropped_by_all(first, mate, small("evicted"), None)
            dropped_by_all(first, mate, small("displaced"), small("rival"))
            still_held(first, mate, stranger, small("in-memory"), None)
            still_held(first, mate, stranger, small("on-disk"), small("pusher"))


def dropped_by_all(first, mate, version, rival):
    """The only copy goes, by `evict` or to make room for a rival, and then a rack-mate asks."""
    span = first.record.span("calm", name=f"the only copy is {version.name}", refs=[version.ref])
    with span, watching([first, mate], [version]) as lookout:
        is_served(first, version, "with no faults")
        lookout.sample()
        if rival:
            is_served(first, rival, "with no faults")
        else:
            first.evict(version.ref)
        is_served(mate, version, "after the only copy has gone")
    expect(mate, "a dropped version is read again", 2 * version.size, mate.cluster.store.bytes_read(version))


def still_held(first, mate, stranger, version, pusher):
    """One of two copies is evicted. The stranger is in their rack but another registry, so it has to read storage."""
    span = first.record.span("staged_breach", name=f"a copy is still {version.name}", refs=[version.ref])
    with span, watching([first, mate, stranger], [version]) as lookout:
        for node in (first, mate):
            is_served(node, version, "with no faults")
        lookout.sample()
        first.evict(version.ref)
        if pusher:
            wait_until_on_disk(mate, version)
            is_served(mate, pusher, "with no faults")
        is_served(stranger, version, "with no peers")
