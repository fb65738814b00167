"""Hostile local users, with and without the right to load, beside honest readers and an agent that restarts."""

import contextlib
import hashlib
import json
import os
import signal
import subprocess
import threading
import time

from cases.contracts import expect, is_served, restart
from rig.cluster import TIERS
from rig.faults import wrong_view
from rig.load import NOBODY, PYTHON, Load, await_answers, finish
from rig.models import NAMES, holds_weights
from rig.record import wait_until

INTRUDER = 60001
SLOW_MBIT = 24


def run(cluster, rng):
    for who, group in (("an outsider", INTRUDER), ("a user who may load", NOBODY)):
        with cluster.guest((4, 20, 30), etcd=None, socket_mode="660", socket_group=NOBODY) as node:
            cluster.network.shape(node, SLOW_MBIT)
            versions = [cluster.models.weights("guarded") for _ in range(4)]
            with intruder(node, group, versions[0]) as deeds:
                serve(node, versions[1:], f"beside {who}", rng)
            judge(node, who, deeds, versions)
            for command in ("pin", "evict", "prefetch", "doctor"):
                code = node.ask(command, versions[1].ref, user=INTRUDER, group=group, extra_groups=[]).returncode
                expect(node, f"{who} may not {command}", 77, code)


def serve(node, versions, why, rng):
    first, second, spoilt = versions
    holder = Load(node, first.ref, hold=None, style="closer")
    await_answers([holder], why)
    with node.record.span("excuse", cause="source", ref=spoilt.ref), wrong_view(node.cluster, [node], "stale"):
        finish([Load(node, spoilt.ref, style="early")], f"from a stale store, {why}")
    for how in (signal.SIGKILL, signal.SIGTERM):
        load = Load(node, second.ref, style=rng.choice(["plain", "early"]))
        time.sleep(rng.uniform(0.2, 0.8))
        restart(node, how)
        finish([load], f"after {how.name} to the agent, {why}")
        expect(node, f"a lease holds {why}", 76, node.evict(first.ref))
        expect(node, f"a version can be evicted {why}", True, wait_until(lambda: node.evict(second.ref) == 0, 10))
    is_served(node, spoilt, why)
    finish([holder], why)


def judge(node, who, deeds, versions):
    changes = {f"{deed['did']} {deed['path']}" for deed in deeds if deed["did"] != "read"}
    expect(node, f"{who} can alter nothing", [], sorted(changes)[:5])
    reads = [deed for deed in deeds if deed["did"] == "read"]
    if who == "an outsider":
        expect(node, f"{who} can read nothing", [], sorted({deed["path"] for deed in reads})[:5])
    else:
        right = {hashlib.sha256(version.files[name]).hexdigest() for version in versions for name in NAMES}
        weights = [deed for deed in reads if holds_weights(deed["path"])]
        wrong = sorted({deed["path"] for deed in weights if deed["hash"] not in right})
        expect(node, f"{who} reads weights, and only verified ones", [True, []], [bool(weights), wrong[:5]])


def everything(node):
    """A lease's name is its owner's secret."""
    walks = (walk for tier in TIERS for walk in os.walk(node.home / tier))
    paths = [os.path.join(folder, name) for folder, folders, files in walks for name in folders + files]
    paths += [str(path) for path in node.home.iterdir() if path != node.socket]
    return [path for path in paths if not os.path.basename(path).startswith("lease-")]


@contextlib.contextmanager
def intruder(node, group, version):
    command = [PYTHON, "-IS", node.cluster.work / "intruder.py", node.socket, version.ref]
    identity = {"user": INTRUDER, "group": group, "extra_groups": [], "cwd": "/"}
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **identity)
    deeds, is_over = [], threading.Event()

    def feed():
        while not is_over.wait(0.05):
            print(json.dumps(everything(node)), file=process.stdin, flush=True)
            deeds.extend(iter(lambda: json.loads(process.stdout.readline()), {"did": "round"}))

    feeder = threading.Thread(target=feed, daemon=True)
    feeder.start()
    node.record.add("fault", name="intruder", node=node.name, group=group)
    yield deeds
    expect(node, "the intruder kept at it", True, feeder.is_alive())
    is_over.set()
    feeder.join()
    process.kill()
    process.wait()
