"""What docs/concepts/tiers.md promises of chunks that a node already has, of the queue, and of `evict`."""

import os
import signal
import time
from mmap import PAGESIZE

from cases.calm import wait_until_on_disk
from cases.contracts import expect, expect_at_most, is_served
from rig.faults import filled_pages
from rig.load import Load, await_answers, finish
from rig.models import KIB, holds_weights, is_filling
from rig.record import wait_until

SLOW_MBIT = 12
HEADERS, CHATTER_BYTES = 1.06, 128 * KIB  # What a link carries besides chunks: packets' headers, and control.


def run(cluster, rng):
    for case in (fine_tune, crash, rot, noise_in_holes, queue, victims, evict):
        case(cluster, rng)


def half_load(node, version):
    node.cluster.network.shape(node, SLOW_MBIT)
    load = Load(node, version.ref)
    expect(node, "a load gets halfway", True, wait_until(lambda: node.bytes_held(version) > version.size / 2, 60))
    return load


def fine_tune(cluster, rng):
    for shape, place in (((0, 15, 0), "memory"), ((0, 8, 30), "disk")):
        base = cluster.models.fresh("base")
        tuned, known = cluster.models.fine_tune(base), set(base.chunks())
        with cluster.guest(shape) as node:
            is_served(node, base, "with no faults")
            if place == "disk":
                wait_until_on_disk(node, base)
            is_served(node, tuned, "with no faults")
        new = sum(len(chunk) for chunk in tuned.chunks() if chunk not in known)
        expect_at_most(node, f"a base in {place} spares its chunks' reads", new, cluster.store.bytes_read(tuned))


def crash(cluster, rng):
    for how in (signal.SIGKILL, signal.SIGTERM):
        version = cluster.models.fresh("crash")
        with cluster.guest() as node:
            load = half_load(node, version)
            missing = version.size - node.bytes_held(version)
            node.stop(how)
            time.sleep(0.3)  # For the link's queue to empty.
            before = cluster.network.bytes_sent_to(node)
            node.start()
            finish([load], f"after {how.name} to its agent")
            fetched = cluster.network.bytes_sent_to(node) - before
        expect_at_most(
            node, f"{how.name} costs no chunk that was held", int(missing * HEADERS) + CHATTER_BYTES, fetched
        )


def rot(cluster, rng):
    version = cluster.models.fresh("rot")
    with cluster.guest((0, 8, 30)) as node:
        is_served(node, version, "with no faults")
        wait_until_on_disk(node, version)
        node.power_off()
        with open(max(node.files("disk"), key=os.path.getsize), "r+b") as file:
            data = bytearray(file.read())
            data[data.index(rng.choice(version.chunks()[:40])[:64])] ^= 1
            os.pwrite(file.fileno(), data, 0)
        before = cluster.store.bytes_read(version)
        node.power_on()
        is_served(node, version, "from a disk with one rotten bit")
    expect_at_most(node, "rot costs only its chunk", version.chunk_bytes, cluster.store.bytes_read(version) - before)


def noise_in_holes(cluster, rng):
    """What a half-filled version has not received must not be taken for data. The tiers have room for the noise."""
    version = cluster.models.fresh("holes")
    with cluster.guest((0, 32, 32)) as node:
        load = half_load(node, version)
        node.stop()
        in_memory = [path for path in node.files("ram") if holds_weights(path)]
        expect(node, "a half-filled file is found", True, any(map(is_filling, in_memory)))
        for path in in_memory + node.files("disk"):
            with open(path, "r+b", buffering=0) as file:
                size = file.seek(0, os.SEEK_END)
                for page in sorted({*range(size // PAGESIZE)} - {*filled_pages(file, size)}):
                    os.pwrite(file.fileno(), rng.randbytes(PAGESIZE), page * PAGESIZE)
        cluster.network.shape(node)
        node.start()
        finish([load], "with noise in its holes")
        node.power_off()
        node.power_on()
        is_served(node, version, "from a disk that had noise in its holes")


def queue(cluster, rng):
    held, *versions = (cluster.models.fresh(f"queue-{number}") for number in range(4))
    with cluster.guest((0, 8, 0)) as node:
        loads = [Load(node, held.ref, hold=None)]
        await_answers(loads, "with no faults")
        for version in versions:
            loads.append(load := Load(node, version.ref, hold=None))
            says = wait_until(lambda: any(ahead.ref[:12] in load.errors.read_text() for ahead in loads[:-1]), 30)
            expect(node, "a queued load says which version it waits for", True, says)
        is_served(node, held, "ahead of the queue, being cached")
        for done, load in enumerate(loads, 1):
            await_answers([load], "in its turn")
            expect(node, "loads leave the queue in order of arrival", done, sum(each.holding for each in loads))
            finish([load], "in its turn")


def victims(cluster, rng):
    other, old, new, last = (cluster.models.fresh(name) for name in ("other", "daily", "daily", "last"))
    with cluster.guest((0, 20, 0)) as node:
        for version in (other, old, new, last):
            is_served(node, version, "with no faults")
        kept = sorted(version.ref for version in (other, new, last))
        expect(node, "a replaced version is evicted first, and no more than suffice", kept, sorted(node.versions()))


def evict(cluster, rng):
    """Straight after a load, while the disk may still be being written."""
    with cluster.guest((8, 8, 30)) as node:
        for _ in range(4):
            version = cluster.models.fresh("brief")
            is_served(node, version, "with no faults")
            answers = [node.evict(version.ref), [*node.versions()], node.evict(version.ref)]
            expect(node, "evict succeeds, empties every tier, and then finds nothing", [0, [], 66], answers)
