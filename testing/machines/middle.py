"""Times a server in the middle of a chain: it takes a model in, verifies it, and sends it on. Needs root.

A holder, the middle and a follower run in private namespaces, on loopback. The middle has cores of its own,
and its neighbours have the rest. If those are too few, all three share the cores, and do two servers' work.
The holder's path to the follower is slow, so that any release sends the model through the middle.

With `--neighbours cheap`, one process replays the holder's answers and discards the middle's, which leaves
the machine's memory to the middle. Build it first, and compare with bare_relay.py:

    cargo build --release -p chainload-transport --example neighbours
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import shutil
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

import hop

HOLDER, MIDDLE, FOLLOWER = range(3)
# Enough for control messages, and under a hundredth of a load.
SIDE_PATH = "400mbit"
# A chain is in order of arrival.
HEAD_START_S = 0.005


@dataclasses.dataclass
class Result:
    gb_per_s: float
    # From a tenth of the load to nine tenths, which is what a far larger model would get.
    steady_gb_per_s: float
    cpu_s_per_gb: float
    # Shares of the model: what the middle sent, and what it sent as it came.
    sent: float
    forwarded: float
    own_mb: int
    neighbours_cpu_s_per_gb: list[float]

    def __str__(self) -> str:
        others = " and ".join(f"{cost:.2f}" for cost in self.neighbours_cpu_s_per_gb)
        return (
            f"{self.gb_per_s:5.1f} GB/s ({self.steady_gb_per_s:.1f} steady),"
            f" {self.cpu_s_per_gb:.2f} CPU-s/GB, {self.forwarded:4.0%} forwarded of {self.sent:4.0%} sent,"
            f" {self.own_mb:3} MB (neighbours {others})"
        )


def slow_the_side_path() -> None:
    """Only these packets pass through a queue, whose lock would otherwise be the limit."""
    side = f"protocol ip u32 match ip src {hop.address(HOLDER)} match ip dst {hop.address(FOLLOWER)}"
    for command in (
        "ip link add side up mtu 65536 type ifb",
        f"tc qdisc add dev side root tbf rate {SIDE_PATH} burst 256k limit 64m",
        "tc qdisc add dev lo clsact",
        # Packets of under 1 KiB skip the queue.
        f"tc filter add dev lo egress prio 1 {side} match u16 0 0xfc00 at 2 flowid 1:1",
        f"tc filter add dev lo egress prio 2 {side} action mirred egress redirect dev side",
    ):
        subprocess.run(command.split(), check=True)


def share_out(count: int) -> list[list[int]]:
    """The holder's cores, the middle's and the follower's."""
    cores = sorted(os.sched_getaffinity(0))
    own, rest = cores[:count], cores[count:]
    return [rest, own, rest] if len(rest) >= count else [cores, own, cores]


class Agents:
    """A holder and a follower that do all that they would in a fleet."""

    def __init__(
        self, binary: str, work: Path, case: hop.Case, ref: str, stack: contextlib.ExitStack
    ) -> None:
        cores = share_out(case.cores)
        holder, follower = (hop.Agent(binary, work, at, case, cores[at]) for at in (HOLDER, FOLLOWER))
        hop.load_all([stack.enter_context(holder.running())], ref)
        # Any sooner, and it would help the holder to read storage.
        self.followers = [stack.enter_context(follower.running())]
        self.pids = [holder.pid, follower.pid]

    def finish(self) -> None:
        pass


class StandIn:
    """A holder whose bulk streams are answered by `neighbours`, which is also the follower."""

    def __init__(
        self, binary: str, work: Path, case: hop.Case, ref: str, stack: contextlib.ExitStack
    ) -> None:
        cores = share_out(case.cores)[HOLDER]
        real, middle = (f"{hop.address(at)}:{hop.PORT}" for at in (HOLDER, MIDDLE))
        advertised = f"{hop.address(HOLDER)}:{hop.PORT + 2}"
        holder = hop.Agent(binary, work, HOLDER, case, cores, f"--advertise={advertised}")
        hop.load_all([stack.enter_context(holder.running())], ref)
        (recordings := work / "disk" / "recordings").mkdir()
        stack.callback(shutil.rmtree, recordings)
        command = [*hop.on(cores), f"{Path(binary).parent}/examples/neighbours", advertised, real, middle]
        command += [ref.partition("@")[2], str(work / "secret"), str(recordings)]
        self.process = stack.enter_context(subprocess.Popen(command, stdin=PIPE, stdout=PIPE))
        stack.callback(self.process.kill)
        self.read_line()
        self.followers: list[hop.Agent] = []
        self.pids = [self.process.pid]

    def finish(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        self.read_line()

    def read_line(self) -> None:
        if not (self.process.stdout and self.process.stdout.readline()):
            raise RuntimeError("the neighbours have failed")


NEIGHBOURS: dict[str, type[Agents | StandIn]] = {"real": Agents, "cheap": StandIn}


def steady_rate(tiers: Path, size: int, has_ended: threading.Event) -> float:
    """Bytes a second, by how the tiers grow."""
    before, marks = shutil.disk_usage(tiers).used, []
    for share in (0.1, 0.9):
        while (used := shutil.disk_usage(tiers).used) < before + share * size:
            if has_ended.wait(0.002):
                return 0
        marks.append((used, time.monotonic()))
    return (marks[1][0] - marks[0][0]) / (marks[1][1] - marks[0][1])


def load_again(loaders: list[hop.Agent], work: Path, ref: str, size: int) -> str:
    """Has the same agents evict the model and load it once more."""
    for agent in loaders:
        evict = [agent.binary, "evict", ref, f"--socket={agent.home}/socket"]
        subprocess.run(evict, check=True, capture_output=True)
    while shutil.disk_usage(work / "tiers").used > size * 1.1:
        time.sleep(0.01)
    middle = loaders[0]
    began, spent, sent = time.monotonic(), middle.cpu_seconds(), middle.count("sent_bytes")
    folders = hop.load_all(loaders, ref, HEAD_START_S)
    rate, cost = size / 1e9 / (time.monotonic() - began), (middle.cpu_seconds() - spent) / size * 1e9
    held = f"{middle.own_mb()} MB, {middle.status('Threads')} threads"
    hop.compare(work, ref, folders)
    share = (middle.count("sent_bytes") - sent) / size
    return f"{rate:5.1f} GB/s, {cost:.2f} CPU-s/GB, {share:4.0%} sent, {held}"


def measure(binary: str, work: Path, case: hop.Case, ref: str, kind: str, again: int) -> Result:
    middle, size = hop.Agent(binary, work, MIDDLE, case, share_out(case.cores)[MIDDLE]), case.mb * 10**6
    with contextlib.ExitStack() as stack:
        neighbours = NEIGHBOURS[kind](binary, work, case, ref, stack)
        loaders = [stack.enter_context(middle.running()), *neighbours.followers]
        pids = [middle.pid, *neighbours.pids]
        time.sleep(1)
        sampling = hop.sampled([middle], work / "samples") if case.account else contextlib.nullcontext()
        with sampling, hop.warm_memory(work, len(loaders) * size):
            watcher, has_ended = stack.enter_context(ThreadPoolExecutor()), threading.Event()
            stack.callback(has_ended.set)
            steady = watcher.submit(steady_rate, work / "tiers", len(loaders) * size, has_ended)
            began, before = time.monotonic(), [hop.cpu_seconds(pid) for pid in pids]
            folders = hop.load_all(loaders, ref, HEAD_START_S)
            neighbours.finish()
            took = time.monotonic() - began
            cost, *others = (
                (hop.cpu_seconds(it) - was) / size * 1e9 for it, was in zip(pids, before, strict=True)
            )
        sent, forwarded = (middle.count(name) / size for name in ("sent_bytes", "forwarded_bytes"))
        own_mb = middle.own_mb()
        hop.compare(work, ref, folders)
        for number in range(again):
            print(f"{load_again(loaders, work, ref, size)}: load {number + 2}", flush=True)
    shutil.rmtree(work / "nodes")
    if case.account:
        print(hop.costliest(work / "samples", case.account, cost))
    return Result(
        size / 1e9 / took, steady.result() / 1e9 / len(loaders), cost, sent, forwarded, own_mb, others
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=os.path.abspath, help="run in turn; the first publishes")
    parser.add_argument("--cores", nargs="+", type=int, default=[8], help="the middle's")
    parser.add_argument("--weights", nargs="+", choices=["bf16", "fp8", "random"], default=["bf16", "random"])
    parser.add_argument("--neighbours", nargs="+", choices=NEIGHBOURS, default=["real"])
    parser.add_argument("--mb", type=int, default=4000, help="the run needs up to six times as much memory")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--again", type=int, default=0, help="more loads by the same agents, in each run")
    parser.add_argument("--encrypt", choices=["true", "false"], default="true")
    parser.add_argument("--account", type=int, default=0, help="list the middle's costliest tasks, by perf")
    args, work = hop.enter(parser)
    if "cheap" in args.neighbours and (args.weights, args.encrypt, args.again) != (["random"], "true", 0):
        parser.error("cheap neighbours need encryption and --weights random, and play once")
    slow_the_side_path()
    for weights in args.weights:
        case = hop.Case(weights=weights, mb=args.mb, encrypt=args.encrypt, account=args.account)
        ref = hop.publish(args.binaries[0], work / "store", weights, case)
        for kind, case.cores in itertools.product(args.neighbours, args.cores):
            results: dict[str, list[Result]] = {binary: [] for binary in args.binaries}
            for binary in args.binaries * args.runs:
                load = os.getloadavg()[0]
                results[binary].append(result := measure(binary, work, case, ref, kind, args.again))
                print(
                    f"{result}: {weights}, {kind}, {case.cores} cores, load {load:.0f}, {binary}", flush=True
                )
            for binary, runs in results.items() if args.runs > 1 else []:
                rate = statistics.median(run.gb_per_s for run in runs)
                cost = statistics.median(run.cpu_s_per_gb for run in runs)
                print(f"{rate:5.1f} GB/s, {cost:.2f} CPU-s/GB: the medians of {binary}")
        shutil.rmtree(work / "store" / weights)


if __name__ == "__main__":
    main()
