"""Features drawn together, on tiers that are nearly full. Every request must end, and every byte be right.

Nothing fails but what is drawn here, so no load has an excuse. Draws come in short bursts, and everything must
end after each one: in a long storm, the next eviction or restart would free a request that was stuck.
"""

import contextlib
import os
import pathlib
import random
import signal
import threading
import time

from cases.contracts import expect, restart
from rig import tampering
from rig.faults import despite_immutability, unless_withdrawn
from rig.load import NOBODY, Load, finish
from rig.models import KIB, MIB, is_filling
from rig.record import wait_until

EPISODE_SECONDS = 20
BURSTS, STEPS = 4, 24
PATIENCE_SECONDS = 45  # A burst's loads need a few.
AGENT_USER = 61_003
# MiB in each tier, and in each file of a version. The halves hold the bookkeeping, so what fits is never in doubt.
SHAPES = [(10.5, 6.5, 0), (10.5, 6.5, 12), (6.5, 9.5, 0), (6.5, 6.5, 20), (0, 10.5, 0), (0, 10.5, 12)]
WEIGHTS = [[9], [7], [4], [4], [2], [2, 4], [3, 3], [1, 1, 1], [1, 2, 5]]


def run(cluster, rng, seconds):
    for number in range(max(1, round(seconds / EPISODE_SECONDS))):
        with contextlib.ExitStack() as guests:
            episode = Episode(cluster, guests, cluster.work / f"episode-{number}", rng)
            for _ in range(BURSTS):
                episode.burst()
            episode.rot()


class Episode:
    """Three new agents, five new versions and a compile cache."""

    def __init__(self, cluster, guests, home, rng):
        self.cluster, self.home, self.rng = cluster, home, rng
        self.versions = [self.publish(f"m{at}", sizes) for at, sizes in enumerate(rng.sample(WEIGHTS, 5))]
        self.kernels = self.publish("kernels", [1])
        user = rng.choice([0, AGENT_USER])
        home.mkdir()
        (home / "secret").write_text(rng.randbytes(32).hex())
        (home / "secret").chmod(0o600)
        for path in (home, home / "secret"):
            os.chown(path, user, user)
        flags = {"etcd": None, "registry_dir": home / "registry", "secret_file": home / "secret", "scrub_every": "1s"}
        self.nodes = [guests.enter_context(cluster.guest(rng.choice(SHAPES), user=user, **flags)) for _ in range(3)]
        self.bystander = tampering.Bystander(home / "bystander", user)
        self.wants, self.copies, self.undoing = {}, {}, contextlib.ExitStack()

    def publish(self, name, sizes):
        """A file's name tells its version."""
        files = {f"{name}-{at}.bin": self.rng.randbytes(size * MIB) for at, size in enumerate(sizes)}
        return self.cluster.models.publish(name, files | {f"{name}.json": self.rng.randbytes(99)}, 256 * KIB)

    def burst(self):
        steps = {self.load: 12, self.cancel: 2, self.pause: 2, self.prefetch: 2, self.pin: 1, self.evict: 2}
        steps |= {self.restart: 2, self.tamper: 5}
        with self.undoing:
            for _ in range(STEPS):
                [step] = self.rng.choices(list(steps), steps.values())
                node, version = self.rng.choice(self.nodes), self.rng.choice(self.versions)
                self.cluster.record.add("drawn", step=step.__name__, node=node.name, ref=version.ref)
                # Each step has a generator of its own, so that timing changes little of what a seed draws.
                step(node, version, random.Random(self.rng.random()))
                time.sleep(self.rng.choice([0, 0.02, 0.1, 0.3]))
        finish(list(self.wants), "with nothing pinned, paused or held", PATIENCE_SECONDS)
        for load, place in self.copies.items():
            copy = {path.name: path.read_bytes() for path in place.iterdir() if path.is_file()}
            is_right = copy.items() <= self.kernels.files.items()
            expect(load.node, f"the compile cache of load {load.id} has only right bytes", True, is_right)
        expect(self.nodes[0], "a file outside the tiers is left alone", True, self.bystander.is_untouched())
        self.wants, self.copies = {}, {}

    def load(self, node, version, rng):
        also = rng.sample(self.versions, rng.choice([0, 0, 0, 1, 1, 2]))
        flags = ["--tier", "accel"] if rng.random() < 0.3 else []
        place = self.home / f"kernels-{len(self.cluster.loads)}" if rng.random() < 0.3 else None
        if place:
            place.mkdir()
            os.chown(place, NOBODY, NOBODY)
            flags += [f"--compile-cache={self.kernels.ref}", f"--compile-cache-dir={place}"]
        flags += rng.choice([[]] * 6 + [["--no-wait"], ["--timeout", "3"]])
        style, hold = rng.choice(["plain", "closer", "early", "early"]), rng.choice([0, 0, 0, 0.3, 1, 1, 5])
        unprivileged = style == "early" and rng.random() < 0.5
        load = Load(node, version.ref, hold, style, flags, [other.ref for other in also], unprivileged=unprivileged)
        self.wants[load] = [version, *also]
        if place:
            self.copies[load] = place
        if rng.random() < 0.15:
            threading.Timer(rng.uniform(0, 0.6), load.kill).start()

    def running(self, node):
        return [load for load in self.wants if load.node is node and not load.ended]

    def cancel(self, node, version, rng):
        if loads := self.running(node):
            rng.choice(loads).kill()

    def pause(self, node, version, rng):
        """Whatever of Chainload's own is left of a `run` stops for a while. Its command does not."""
        if loads := self.running(node):
            load = rng.choice(loads)
            load.signal_all_but_the_command(signal.SIGSTOP)
            waking = threading.Timer(rng.choice([0.3, 1, 4]), load.signal_all_but_the_command, [signal.SIGCONT])
            waking.start()
            self.undoing.callback(waking.join)

    def prefetch(self, node, version, rng):
        tier = rng.choice([[], *(["--tier", tier] for tier, cap in node.caps.items() if cap)])
        self.manage(node, {0}, "prefetch", version.ref, "--detach", "--nodes", node.name, *tier)
        self.undoing.callback(self.manage, node, {0, 2}, "prefetch", version.ref, "--cancel")  # 2 the second time.

    def pin(self, node, version, rng):
        self.manage(node, {0, 66}, "pin", version.ref)
        self.undoing.callback(self.manage, node, {0, 66}, "unpin", version.ref)

    def evict(self, node, version, rng):
        code = node.evict(version.ref)
        expect(node, f"evict on {node.name} ends in a documented way, not {code}", True, code in (0, 66, 76))

    def manage(self, node, codes, *words):
        done = node.ask(*words)
        what = f"{words[0]} on {node.name} ends in a documented way, not {done.returncode}: {done.stderr!r}"
        expect(node, what, True, done.returncode in codes)

    def restart(self, node, version, rng):
        restart(node, rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))

    def tamper(self, node, version, rng):
        """Never under a reader, who would be ended."""
        wanted = [version for load in self.running(node) for version in self.wants[load]]
        idle = [it for it in self.versions if it not in wanted]
        if paths := [path for it in idle for path in files_in_memory(node, it) + files_filling(node, it)]:
            path, how = rng.choice(paths), rng.choice(tampering.WAYS)
            self.cluster.record.add("tampered", node=node.name, path=path, how=how.__name__)
            with unless_withdrawn():
                despite_immutability(how, path, self.bystander, rng)

    def rot(self):
        """The scrub finds a changed byte in a pinned version, whatever prefetch is waiting for its room."""
        node, version = self.rng.choice(self.nodes), min(self.versions, key=lambda version: version.size)
        rng = random.Random(self.rng.random())

        def is_found():
            paths = [pathlib.Path(path) for path in files_in_memory(node, version)]
            with unless_withdrawn():
                return not node.has(version) or all(path.read_bytes() == version.files[path.name] for path in paths)
            return False

        finish([Load(node, version.ref)], "with no faults", PATIENCE_SECONDS)
        with self.undoing:
            self.pin(node, version, rng)
            for other in self.versions:
                if other is not version:
                    self.prefetch(node, other, rng)
            time.sleep(1)
            despite_immutability(tampering.write, rng.choice(files_in_memory(node, version)), self.bystander, rng)
            expect(node, f"the scrub on {node.name} finds a changed byte", True, wait_until(is_found, PATIENCE_SECONDS))
        finish([Load(node, version.ref)], "after the scrub", PATIENCE_SECONDS)


def files_in_memory(node, version):
    return [path for path in node.files("accel") + node.files("ram") if os.path.basename(path) in version.files]


def files_filling(node, version):
    digest = version.ref.split("@")[1]
    return [path for path in node.files("accel") + node.files("ram") if is_filling(path) and digest in path]
