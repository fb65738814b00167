"""Whether the machines are fit for a run. A single sick one spoils a run of hundreds."""

import hashlib
import os
import shutil
import socket
import struct
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import models
from layout import CHECK_PORT, Kind
from services import wait_for

# For an agent, its `run` and its reader, beside the tiers.
BYTES_BESIDE_TIERS = 25e6
MOST_CLOCK_ERROR = 0.25
# Seconds for the other machines to begin their checks.
PATIENCE = 60
TRIES = 3


def tier_bytes(plan, layout):
    """The most that this machine's memory tiers will hold."""
    wanted = defaultdict(set)
    for load in (load for phase in plan.phases for load in phase.loads):
        wanted[load.node].update(load.models)
    sizes = (sum(models.part_size(plan.models[name]) for name in wanted[place.node]) for place in layout.here)
    return sum(min(size, plan.tiers["accel"] + plan.tiers["ram"]) for size in sizes)


def available_bytes():
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) << 10


def own_problems(plan, layout):
    programs = [
        "ip",
        "tc",
        "nsenter",
        *["nginx"] * layout.has_storage,
        *["etcd"] * (layout.me in layout.etcd),
    ]
    programs += ["nft"] * (layout.kind != Kind.FLEET)
    yield from (f"there is no program {name}" for name in programs if not shutil.which(name))
    need = tier_bytes(plan, layout) + BYTES_BESIDE_TIERS * len(layout.here)
    if layout.kind == Kind.FLEET:
        need += sum(model.size for model in plan.models.values())
    if need > available_bytes():
        yield f"it needs {need / 1e9:.1f} GB of memory, and {available_bytes() / 1e9:.1f} GB is free"


def busy_share():
    """Of the cores that we may use."""

    def idle_seconds():
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in ours) / os.sysconf("SC_CLK_TCK")

    before, began = idle_seconds(), time.monotonic()
    time.sleep(0.5)
    return max(
        0, round(1 - (idle_seconds() - before) / (time.monotonic() - began) / len(os.sched_getaffinity(0)), 2)
    )


def processor():
    names = (
        line.split(":")[1] for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line
    )
    return next(names, os.uname().machine).strip()


def problems_with_others(plan, layout, binary):
    """Each machine calls two others, so a sick one is named by two, or names two."""
    build = hashlib.sha256(binary.read_bytes()).hexdigest()
    size = int(plan.fleet.uplink if layout.kind == Kind.RACK else plan.fleet.nic) // 2
    at, count = layout.machines.index(layout.me), len(layout.machines)
    others = [layout.machines[(at + step) % count] for step in {1, count // 2}]

    def problems_with(other):
        try:
            return [f"{other} {problem}" for problem in call(other, build, size)]
        except (OSError, ValueError) as error:
            return [f"{other} cannot be reached: {error}"]

    with socket.create_server((layout.me, CHECK_PORT)) as server, ThreadPoolExecutor(2 * len(others)) as pool:
        server.settimeout(PATIENCE)
        for _ in others:
            pool.submit(answer, server, build, size)
        return sum(pool.map(problems_with, others), [])


def answer(server, build, size):
    try:
        with server.accept()[0] as caller:
            caller.settimeout(PATIENCE)
            caller.sendall(build.encode())
            while asked := caller.recv(1):
                caller.sendall(bytes(size) if asked == b"B" else struct.pack("d", time.time()))
    except OSError:
        pass  # The caller reports it.


def call(other, build, size):
    def connect():
        try:
            return socket.create_connection((other, CHECK_PORT), timeout=15)
        except OSError:
            return None

    with wait_for(connect, "it answers", PATIENCE, 1) as line, line.makefile("rb") as replies:

        def ask(question, length):
            sent = time.time()
            line.sendall(question)
            if len(reply := replies.read(length)) < length:
                raise ConnectionError("it hung up")
            return time.time() - sent, sent, reply

        if replies.read(len(build)).decode() != build:
            yield "has another build of chainload"
        took, sent, reply = min(ask(b"T", 8) for _ in range(TRIES))
        if abs(error := struct.unpack("d", reply)[0] - sent - took / 2) > MOST_CLOCK_ERROR:
            yield f"has a clock that is {error:+.1f} s from ours"
        # Half a second's worth each, since two calls may share a link.
        if all(ask(b"B", size)[0] > 1 for _ in range(TRIES)):
            yield f"cannot send the scenario's {2 * size / 1e6:g} MB/s"
