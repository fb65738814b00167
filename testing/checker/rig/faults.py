"""Each fault is a context manager of (cluster, a node it has to itself, rng, versions in use); leaving heals it.

A fault that entitles loads to fail records an `excuse`. No other does.
"""

import errno
import os
import resource
import shutil
import signal
import subprocess
from collections.abc import Callable
from contextlib import contextmanager, nullcontext, suppress
from mmap import PAGESIZE

from rig.models import NAMES, holds_weights
from rig.network import ETCD, STORE

VIEWS = ["denied", "empty", "stale"]


@contextmanager
def crash(cluster, node, rng, versions):
    node.stop(rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
    yield
    node.start()


@contextmanager
def freeze(cluster, node, rng, versions):
    node.signal(signal.SIGSTOP)
    yield
    node.signal(signal.SIGCONT)


@contextmanager
def reboot(cluster, node, rng, versions):
    node.power_off()
    disk, earlier = node.home / "disk", node.home / "earlier-disk"
    fate = rng.choice(["kept", "empty", "old", "rotten", "rotten", "torn"])
    cluster.record.add("disk", node=node.name, fate=fate)
    if fate == "empty":
        node.wipe("disk")
    elif fate == "old" and earlier.exists():
        shutil.rmtree(disk)
        earlier.rename(disk)
    elif not earlier.exists():
        subprocess.run(["cp", "-a", "--sparse=always", disk, earlier], check=True)  # Filled holes would break the cap.
    for path in node.files("disk"):
        if fate == "rotten" and rng.random() < 0.7:
            flip_bytes(path, rng)
        elif fate == "torn" and rng.random() < 0.2:
            os.unlink(path)
        elif fate == "torn" and rng.random() < 0.4:
            os.truncate(path, rng.randint(0, os.path.getsize(path)))
    yield
    node.power_on()


@contextmanager
def corrupt(cluster, node, rng, versions):
    """The node's own readers are beyond help, so it has none; its peers must not be fooled."""
    node.takes_loads = False
    node.kill_readers()
    for path in node.files("accel") + node.files("ram"):
        if holds_weights(path):
            with unless_withdrawn():
                despite_immutability(flip_bytes, path, rng)
    yield
    node.power_off()
    node.power_on()


@contextmanager
def unless_withdrawn():
    """A file that was listed a moment ago may have been evicted, or taken away to be mended."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ELOOP):
            raise


def despite_immutability(change: Callable[..., None], path: str, *arguments: object) -> None:
    """A version is immutable until a moment after its last reader, and the agent may be quick to make it so again."""
    for tries_left in reversed(range(20)):
        subprocess.run(["chattr", "-f", "-i", path, os.path.dirname(path)])
        with suppress(PermissionError) if tries_left else nullcontext():
            return change(path, *arguments)


def flip_bytes(path, rng):
    with open(path, "r+b", buffering=0) as file:
        size = file.seek(0, os.SEEK_END)
        filled = filled_pages(file, size)
        for at in rng.sample(range(size), min(size, rng.randint(1, 6))):
            # Writing in a hole would take a page, which the agent would be blamed for. Hit real data instead.
            if filled and at // PAGESIZE not in filled:
                at = min(size - 1, filled[at // PAGESIZE % len(filled)] * PAGESIZE + at % PAGESIZE)
            if byte := os.pread(file.fileno(), 1, at):
                flipped = bytes([byte[0] ^ 1 << rng.randrange(8)])
                if filled:
                    os.pwrite(file.fileno(), flipped, at)


def filled_pages(file, size):
    pages = []
    with suppress(OSError):  # The rest is one hole.
        for start in range(0, size, PAGESIZE):
            if file.seek(start, os.SEEK_DATA) == start:
                pages.append(start // PAGESIZE)
    return pages


@contextmanager
def slow(cluster, node, rng, versions):
    cluster.network.shape(node, rng.choice([1, 8]))
    yield
    cluster.network.shape(node)


def cut(cluster, node, rng, versions):
    """A node, its rack or a random half loses the others, or only some, perhaps one way, perhaps etcd too."""
    rack = [other for other in cluster.nodes if other.rack == node.rack]
    side = rng.choice([[node], rack, rng.sample(cluster.nodes, len(cluster.nodes) // 2)])
    share = rng.choice([1, 1, 0.5])
    others = [other.ip for other in cluster.nodes if other not in side and rng.random() < share]
    sides = [[member.ip for member in side], others + [ETCD] * (rng.random() < 0.5)]
    rng.shuffle(sides)
    one_way = rng.random() < 0.25
    cluster.record.add("cut", sides=sides, one_way=one_way)
    return cluster.network.cut(*sides, one_way)


@contextmanager
def no_storage(cluster, node, rng, versions):
    with cluster.record.span("excuse", cause="outage", node=node.name), cluster.network.cut([node.ip], [STORE]):
        yield


@contextmanager
def wrong_view(cluster, nodes, view):
    cluster.store.views |= {node.ip: view for node in nodes}
    yield
    for node in nodes:
        del cluster.store.views[node.ip]


@contextmanager
def denied(cluster, node, rng, versions):
    """In a storm its peers may be out of reach, so its own loads may fail. Nobody else's may."""
    view = rng.choice(VIEWS)
    with cluster.record.span(
        "excuse",
        cause={"empty": "absence", "denied": "denial", "expired": "denial"}.get(view, "source"),
        node=node.name,
    ):
        with wrong_view(cluster, [node], view):
            yield


@contextmanager
def no_etcd(cluster, node, rng, versions):
    cluster.etcd.kill()
    cluster.etcd.wait()
    if rng.random() < 0.5:
        cluster.record.add("etcd_emptied")
        shutil.rmtree(cluster.work / "etcd", ignore_errors=True)
    yield
    cluster.start_etcd()


@contextmanager
def emptied_etcd(cluster):
    cluster.etcd.kill()
    cluster.etcd.wait()
    cluster.record.add("etcd_emptied")
    shutil.rmtree(cluster.work / "etcd")
    yield
    cluster.start_etcd()


@contextmanager
def etcd_frozen(cluster, node, rng, versions):
    cluster.etcd.send_signal(signal.SIGSTOP)
    yield
    cluster.etcd.send_signal(signal.SIGCONT)


@contextmanager
def storage_errors(cluster, node, rng, versions):
    trouble = rng.choice(["hang", "hang_up", "busy", "cut_short"])
    with cluster.record.span("excuse", cause="outage", trouble=trouble):
        cluster.store.trouble = trouble
        yield
        cluster.store.trouble = None


@contextmanager
def bad_source(cluster, node, rng, versions):
    """The newest version's file becomes another version's, or noise, or shrinks, or goes."""
    version, name = versions[-1], rng.choice(NAMES)
    path, data = cluster.store.root / version.folder / name, version.files[name]
    wrong = rng.choice([versions[-2].files[name], rng.randbytes(len(data)), data[: len(data) // 2], None])
    with cluster.record.span("excuse", cause="source", ref=version.ref):
        replace(path, wrong)
        yield
        replace(path, data)


def replace(path, data):
    if data is None:
        return path.unlink()
    draft = path.with_name("draft")
    draft.write_bytes(data)
    draft.rename(path)


@contextmanager
def readers_frozen(cluster, node, rng, versions):
    loads = [load for load in cluster.loads if load.node is node]
    for load in loads:
        load.signal(signal.SIGSTOP)
    yield
    for load in loads:
        load.signal(signal.SIGCONT)


@contextmanager
def readers_killed(cluster, node, rng, versions):
    node.kill_readers()
    yield


@contextmanager
def limited(node, kind, value):
    pid = node.agent.pid
    before = resource.prlimit(pid, kind)
    resource.prlimit(pid, kind, (value, before[1]))
    yield
    with suppress(ProcessLookupError):
        resource.prlimit(pid, kind, before)


@contextmanager
def no_descriptors(cluster, node, rng, versions):
    """It can open nothing more, or only a few. Its own loads may fail."""
    node.wait_until_up()  # Or the limit may stop the program from loading at all.
    held = len(os.listdir(f"/proc/{node.agent.pid}/fd"))
    with cluster.record.span("excuse", cause="outage", node=node.name):
        with limited(node, resource.RLIMIT_NOFILE, rng.choice([3, held, held + 2, held + 8])):
            yield


@contextmanager
def no_memory(cluster, node, rng, versions):
    """It can map nothing more, so it may abort. Then it is started again, as its supervisor would."""
    with open(f"/proc/{node.agent.pid}/statm") as statm:
        mapped = int(statm.read().split()[0]) * PAGESIZE
    with cluster.record.span("no_memory", node=node.name):
        with limited(node, resource.RLIMIT_AS, mapped + rng.choice([0, 1 << 20, 5 << 20])):
            yield
        has_failed = node.ask("ls").returncode
        node.notice_trouble()
        if has_failed:
            node.stop()
            node.start()


# Promise 4 holds even if these never heal. A disabling one takes its own node out of it.
DISABLING = [crash, freeze, reboot, corrupt, slow, no_storage]
LASTING = [*DISABLING, denied, denied, cut, cut, no_etcd, etcd_frozen]
ALL = [*LASTING, crash, reboot, storage_errors, bad_source, readers_frozen, readers_killed]


def subject(fault):
    """Faults with the same subject cannot overlap."""
    return {no_etcd: "etcd", etcd_frozen: "etcd", storage_errors: "store", bad_source: "store"}.get(fault)
