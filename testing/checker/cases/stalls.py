"""Agents and links that stall for under a second, and flows that compete. None is a failure, so promise 5 holds."""

import contextlib
import signal
import time

from cases.delays import Fleet, load_on
from cases.uneven import flood
from rig.load import PATIENCE_SECONDS, Load, finish

STALL_SECONDS = (0.2, 0.5, 0.8)


def run(cluster, rng):
    with Fleet.started(cluster, "stalls") as far:
        for case in (stalling_agents, stalling_links, competing_flows):
            for count in (0, 0, 3):
                far.play(case, rng, count, 0.8, 0.25)


def start(nodes, version, recede, rng):
    """The first node is often the only holder."""
    if rng.random() < 0.5:
        load_on(nodes[:1], version)
    recede()
    loads = [Load(node, version.ref) for node in nodes]
    time.sleep(rng.uniform(0.1, 0.8))
    return loads


def stall_until_done(loads, nodes, stall, rng):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not all(load.ended for load in loads) and time.monotonic() < deadline:
        stalled = nodes[: rng.choice([1, 1, 3, len(nodes)])]
        with nodes[0].record.span("short_stall", nodes=[node.name for node in stalled]):
            stall(stalled, rng.choice(STALL_SECONDS))
        time.sleep(rng.uniform(0.5, 1))
    finish(loads, "through short stalls", 0)


def stalling_agents(far, nodes, version, recede, rng):
    def stall(stalled, seconds):
        for number, pause in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
            for node in stalled:
                node.signal(number)
            time.sleep(pause)

    stall_until_done(start(nodes, version, recede, rng), nodes, stall, rng)


def stalling_links(far, nodes, version, recede, rng):
    def stall(stalled, seconds):
        for node in stalled:
            far.lines[node].set(stall=seconds)
        time.sleep(seconds)

    stall_until_done(start(nodes, version, recede, rng), nodes, stall, rng)


def competing_flows(far, nodes, version, recede, rng):
    """They begin in the middle of the load, one or three on each of two links."""
    loads = start(nodes, version, recede, rng)
    with contextlib.ExitStack() as flows:
        for node in nodes[:2] * rng.choice([1, 3]):
            flows.enter_context(flood(node))
        finish(loads, "beside competing flows")
