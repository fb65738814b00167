"""Readers that start before their weights, and runs that take several versions."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

from cases.contracts import expect, is_served, restart
from rig.faults import replace
from rig.load import PATIENCE_SECONDS, PYTHON, Load, await_answers, finish
from rig.record import wait_until

SLOW_MBIT = 12  # A version takes 4 s.
# A seccomp filter that answers `io_uring_setup`, call 425, with EPERM, as Docker's default profile does.
FORBID_IO_URING = """
import ctypes, os, struct, sys
steps = (0x20, 0, 0, 0), (0x15, 0, 1, 425), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)
rules = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(rules))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


def run(cluster, rng):
    cases = restarts, killed_gates, older_or_no_gate, failure, timeout, shared, opposite_orders, all_or_none
    for case in (*cases, unprivileged, without_io_uring):
        case(cluster, rng)


def started(node, version, **options):
    node.cluster.network.shape(node, SLOW_MBIT)
    load = Load(node, version.ref, style="early", **options)
    wait_until(lambda: load.started or load.ended, 60)
    expect(node, "an early command starts before its weights", [True, False], [load.started, load.holding])
    return load


def restarts(cluster, rng):
    """Only the lease tells the next agent what to finish, and what room to keep from a rival."""
    for shape in ((0, 8, 0), (4, 5, 20)):
        version, rival = cluster.models.weights("early"), cluster.models.weights("rival")
        with cluster.guest(shape, etcd=None) as node:
            load = started(node, version, hold=None)
            queued = Load(node, rival.ref)
            for _ in range(4):
                time.sleep(rng.uniform(0, 0.6))
                cluster.record.add("fault", name="crash", node=node.name)
                restart(node, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                expect(node, "an early lease stops evict after a restart", 76, node.evict(version.ref))
            await_answers([load], "though the agent restarted")
            expect(node, "a rival waits for an early lease", False, queued.started)
            finish([load], "with no faults")
            finish([queued], "once the early reader has gone")


def gate_servers(node):
    """The agent's grandchildren."""

    def children(pid):
        with contextlib.suppress(OSError):
            return [int(it) for file in Path(f"/proc/{pid}/task").glob("*/children") for it in file.read_text().split()]
        return []

    return [server for keeper in children(node.agent.pid) for server in children(keeper)]


def killed_gates(cluster, rng):
    """The process that answers for the gate is killed again and again, under a reader that waits."""
    with cluster.guest(etcd=None) as node:
        load, kills = started(node, cluster.models.weights("gated")), 0
        while kills < 8 and not (load.holding or load.ended):
            time.sleep(rng.uniform(0.1, 0.5))
            for server in gate_servers(node):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(server, signal.SIGKILL)
                    kills += 1
        finish([load], "though its gate's server was killed")
        expect(node, "a gate's server was killed", True, kills > 0)
        expect(node, "a gate goes with its readers", True, wait_until(lambda: not node.gates(), 15))


def older_or_no_gate(cluster, rng):
    with cluster.guest(etcd=None, gate="binds") as node:
        load = started(node, cluster.models.weights("bound"))
        restart(node, rng.choice([signal.SIGKILL, signal.SIGTERM]))
        finish([load], "without passthrough")
    with cluster.guest(etcd=None, gate="off") as node:
        cluster.network.shape(node, SLOW_MBIT)
        load = Load(node, cluster.models.weights("ungated").ref, style="early")
        finish([load], "with no gate")
        expect(node, "with no gate, --early says why it waits", True, "--gate off" in load.errors.read_text())


def failure(cluster, rng):
    """The last shard is wrong in storage, and the agent may restart before it finds out."""
    for restarts_first in (False, True):
        version = cluster.models.weights("doomed")
        path = cluster.store.root / version.folder / "w-4.bin"
        with cluster.guest(etcd=None) as node:
            with cluster.record.span("excuse", cause="source", ref=version.ref):
                replace(path, version.files["w-4.bin"][:-16] + rng.randbytes(16))
                load = started(node, version)
                if restarts_first:
                    restart(node, signal.SIGKILL)
                finish([load], "when a shard is wrong in storage")
                # The agent tries again while the lease lasts, and a reader who joined that try would share its fate.
                is_idle = wait_until(lambda: not loads_of(node), 60)
                expect(node, "a failed early load is given up with its reader", True, is_idle)
                replace(path, version.files["w-4.bin"])
            expect(node, "a failed early load names the cause", True, "w-4.bin" in load.errors.read_text())
            is_served(node, version, "once storage is mended")


def loads_of(node):
    return json.loads(node.ask("status", "--json", seconds=60).stdout)["nodes"][0]["loads"]


def timeout(cluster, rng):
    with cluster.guest(etcd=None) as node:
        load = started(node, cluster.models.weights("late"), flags=("--timeout", "3"))
        node.signal(signal.SIGSTOP)
        ended = wait_until(lambda: load.ended, 15)
        node.signal(signal.SIGCONT)
        expect(node, "--timeout ends an early command whose agent is frozen", [True, False], [ended, load.holding])
        finish([load], "with no faults")


def shared(cluster, rng):
    """The reader that began the load dies. An early one and a plain one have joined it."""
    version = cluster.models.weights("joined")
    with cluster.guest((4, 12, 0), etcd=None) as node, cluster.record.span("calm", name="early", refs=[version.ref]):
        first = started(node, version)
        joiner = started(node, version)
        first.kill()
        time.sleep(rng.uniform(0, 1))
        finish([joiner, Load(node, version.ref)], "though the first reader died")


def opposite_orders(cluster, rng):
    """Memory holds two of three versions, and runs want them in every pair and order."""
    refs = [cluster.models.weights(name).ref for name in ("a", "b", "c")]
    with cluster.guest((0, 13, 30), etcd=None) as node:
        pairs = [(one, other) for one in refs for other in refs] * 2
        loads = []
        for one, other in rng.sample(pairs, len(pairs)):
            loads.append(Load(node, one, rng.choice([0, 0.3]), rng.choice(["plain", "early", "closer"]), also=[other]))
            if len(loads) % 7 == 0:
                restart(node, signal.SIGKILL)
        finish(loads, "though others want the same versions in another order")
        expect(node, "every run of two versions is served", len(loads), sum(load.holding for load in loads))


def all_or_none(cluster, rng):
    one, other, third = (cluster.models.weights(name) for name in ("main", "draft", "third"))
    with cluster.guest((0, 13, 0), etcd=None) as node:
        refused = Load(node, one.ref, also=[other.ref, third.ref])
        finish([refused], "with no faults")
        expect(node, "versions that can never fit together are refused", 73, refused.code)
        holder = Load(node, one.ref, hold=None, style="closer", also=[other.ref])
        await_answers([holder], "with no faults")
        restart(node, signal.SIGKILL)
        expect(node, "each version of a run is leased", [76, 76], [node.evict(one.ref), node.evict(other.ref)])
        finish([holder], "with no faults")


def unprivileged(cluster, rng):
    """It holds the gate's device in a sealed ring, so it starts early, whoever has brought the gate up."""
    for is_beside_root in (False, True):
        version = cluster.models.weights("unheld")
        with cluster.guest(etcd=None) as node:
            cluster.network.shape(node, SLOW_MBIT)
            others = [started(node, version)] if is_beside_root else []
            load = started(node, version, hold=None, unprivileged=True)
            expect(node, "an unprivileged --early starts before the version is whole", False, node.has(version))
            finish([load, *others], "though it is not root's")


def without_io_uring(cluster, rng):
    """It cannot hold the gate's device, so it waits, even where root's reader has brought a gate up."""
    for is_beside_root in (False, True):
        version = cluster.models.weights("confined")
        with cluster.guest(etcd=None) as node:
            cluster.network.shape(node, SLOW_MBIT)
            others = [started(node, version)] if is_beside_root else []
            load = Load(node, version.ref, hold=None, flags=("--early",), under=[PYTHON, "-ISc", FORBID_IO_URING])
            wait_until(lambda load=load: load.started or load.ended, PATIENCE_SECONDS)
            expect(node, "--early without io_uring waits for the whole version", True, node.has(version))
            finish([load, *others], "though it could not start early")
            expect(node, "--early without io_uring says why it waits", True, "io_uring" in load.errors.read_text())
