"""Packs and differences: what they save, and storms in which they are spoilt, which is no excuse for any load."""

import contextlib
import random
from collections.abc import Iterator

from cases.contracts import is_served
from cases.parts import some_of
from cases.storm import FLAGS, STYLES, Storm
from features.calls import LIES as COMMON_LIES
from features.calls import confirmed, told
from judge import History
from rig import faults
from rig.cluster import ROOMY, Cluster, Node
from rig.console import call
from rig.load import PATIENCE_SECONDS, Load
from rig.models import NAMES, Version
from rig.record import wait_until

SHAPE = None
MOST_READ = {"pack": 0.8, "difference": 0.1}  # Of the version's size.
HEADER_BYTES = 256


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    with cluster.guest(ROOMY, etcd=None) as node:
        for kind in MOST_READ:
            wait_until(lambda kind=kind: saves(node, kind, rng), PATIENCE_SECONDS)
    Training(cluster, rng).run(seconds)


def add(cluster: Cluster, version: Version, *flags: str) -> Version:
    usual = f"--name={version.name}", f"--chunk-size={version.chunk_bytes}", "--packs-guarded"
    call(cluster.nodes[0], "publish", cluster.store.root / version.folder, *usual, *flags, ref=version.ref)
    return version


def step(cluster: Cluster, base: Version, rng: random.Random, *flags: str) -> Version:
    """One weight in 200 moves a little, so no chunk of them stays the same."""
    files = dict(base.files)
    for path in NAMES:
        data = bytearray(files[path])
        for at in rng.sample(range(HEADER_BYTES + len(data) % 2, len(data), 2), len(data) // 400):
            data[at] ^= 1
        files[path] = bytes(data)
    return add(cluster, cluster.models.publish(base.name, files, base.chunk_bytes), f"--base={base.ref}", *flags)


def saves(node: Node, kind: str, rng: random.Random) -> bool:
    """A load does without a copy whose index is half a second late, so on a busy machine it may take a few."""
    cluster, version = node.cluster, node.cluster.models.weights(kind)
    if kind == "difference":
        is_served(node, version, "with no faults")
    version = step(cluster, version, rng) if kind == "difference" else add(cluster, version, "--pack")
    before = sum(cluster.store.bytes_sent.copy().values())
    is_served(node, version, f"by its {kind}")
    read = sum(cluster.store.bytes_sent.copy().values()) - before
    cluster.record.add("saving", by=kind, share=read / version.size)
    return read <= version.size * MOST_READ[kind]


@contextlib.contextmanager
def bad_copy(cluster: Cluster, node: Node, rng: random.Random, versions: list[Version]) -> Iterator[None]:
    """Files of the newest packs and differences go, shrink, change or become each other. Nothing mends them."""
    folders = [cluster.store.root / ".chainload/packs" / it.ref.split("@")[1] for it in versions[-2:]]
    files = {path: path.read_bytes() for it in folders for path in sorted(it.rglob("*")) if path.is_file()}
    for path, data in rng.sample(list(files.items()), min(len(files), 2)):
        at = rng.randint(0, len(data))
        changed = data[:at] + rng.randbytes(1) + data[at + 1 :]
        faults.replace(path, rng.choice([None, data[:at], changed, changed, rng.choice(list(files.values()))]))
    yield


class Training(Storm):
    passing = [*faults.ALL, *[bad_copy] * 4]

    def fresh(self, name: str) -> Version:
        return add(self.cluster, self.cluster.models.weights(name), "--pack")

    def successor(self, base: Version, rng: random.Random) -> Version:
        version = step(self.cluster, base, rng, *["--pack"] * (rng.random() < 0.5))
        if rng.random() < 0.3:
            self.cluster.record.add("fault", name="bad_copy", node="the store")
            with bad_copy(self.cluster, self.cluster.nodes[0], rng, [version]):
                pass
        return version

    def load(self, node: Node, version: Version, hold: float, rng: random.Random) -> Load:
        only = some_of(list(version.files), rng) if rng.random() < 0.2 else []
        return Load(node, version.ref, hold, rng.choice([*STYLES, "early"]), rng.choice(FLAGS), only=only)


def copies_save_reads(history: History) -> Iterator[str]:
    for kind, most in MOST_READ.items():
        if (least := min(it["share"] for it in history.of["saving"] if it["by"] == kind)) > most:
            yield f"no load by a {kind} read less than {least:.2f} of its version"


def copies_change_no_digest(history: History) -> Iterator[str]:
    for done in confirmed(history, "publish"):
        if done["out"].split()[-1] != done["ref"]:
            yield f"{told(done)}: it printed {done['out']!r}"


LIES = [
    *COMMON_LIES,
    (copies_save_reads, lambda h: [it.update(share=1) for it in h.of["saving"] if it["by"] == "pack"]),
    (copies_save_reads, lambda h: [it.update(share=0.5) for it in h.of["saving"]]),
    (copies_change_no_digest, lambda h: confirmed(h, "publish")[0].update(out="pack@0")),
]
