"""Times one server's work: taking a model in, verifying it, and sending it on. Needs root.

Real agents run in private namespaces, on loopback, and share the cores that they are given.
A case is a list of changes to the defaults, as in `cores=8,followers=2,encrypt=false`.
"""

import argparse
import collections
import contextlib
import ctypes
import dataclasses
import filecmp
import functools
import http.client
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import models

PORT = 7400
FILES = 32
SO_MAX_PACING_RATE = 47
# Warm memory is freed so far ahead of the tiers, since relays take some of it for themselves.
WARM_AHEAD_BYTES = 2 << 30
KERNEL_ENTRY = re.compile(r"(?:64_sys_|^asm_exc_page_|^asm_sysvec_)(\w+)")
KERNEL_PARTS = {
    "_copy_to_iter": "copy",
    "_copy_from_iter": "copy",
    "post_alloc_hook": "zero",
    "folio_zero_user": "zero",
    "try_to_wake_up": "wake",
    "__schedule": "sleep",
    # On loopback, whoever sends a packet also does the work of taking it in.
    "net_rx_action": "rx",
    "__tcp_transmit_skb": "tx",
}


@dataclasses.dataclass
class Case:
    cores: int = 16
    # They form a chain behind one holder. With none, the holder restores from its disk tier's page cache.
    followers: int = 1
    # With "files" or "pack" there is no holder, and the followers read that from the store.
    source: str = "holder"
    encrypt: str = "true"
    # With 1 and encrypt=false, chunks go by RDMA on card.c, whose copying is not counted.
    rdma: int = 0
    coding: str = "true"
    weights: str = "bf16"
    chunk_kib: int = 4096
    mb: int = 16000
    # What the kernel lets each connection have.
    flow_mbit: int = 0
    # The option of the tiers' tmpfs.
    huge: str = "within_size"
    # So many of the costliest tasks are listed, each with its CPU-milliseconds a GB. Needs perf.
    account: int = 0

    @classmethod
    def parse(cls, text: str) -> "Case":
        changes = (change.split("=") for change in text.split(","))
        return cls(**{name: type(getattr(cls, name))(value) for name, value in changes})


def address(number: int) -> str:
    return f"127.0.0.{number + 1}"


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def cpu_seconds(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


class Agent:
    def __init__(
        self, binary: str, work: Path, number: int, case: Case, cores: list[int], *more: str
    ) -> None:
        self.binary, self.home = binary, work / "nodes" / str(number)
        self.tier = work / "tiers" / str(number)
        for folder in (self.home, self.tier):
            folder.mkdir(parents=True, exist_ok=True)
        self.metrics = f"{address(number)}:{PORT + 1}"
        flags = {
            "node": f"node-{number}",
            "domain": "rack",
            "listen": f"{address(number)}:{PORT}",
            "metrics-listen": self.metrics,
            "socket": self.home / "socket",
            "state-dir": self.home / "state",
            "store": work / "store",
            "registry-dir": work / "nodes" / "registry",
            "secret-file": work / "secret",
            "ram-dir": self.tier,
            "ram-size": f"{case.mb * 2}MB",
            "disk-dir": work / "disk",
            "disk-size": "0" if case.followers else f"{case.mb * 2}MB",
            "coding": case.coding,
            "encrypt": case.encrypt,
        }
        pinned = on(cores)
        if case.rdma:
            pinned += ["env", f"LD_LIBRARY_PATH={work}", "CHAINLOAD_RDMA=stand-in"]
        self.command = [*pinned, binary, "agent", *(f"--{k}={v}" for k, v in flags.items()), *more]

    @contextlib.contextmanager
    def running(self) -> Iterator["Agent"]:
        with open(self.home / "log", "w") as log, subprocess.Popen(self.command, stderr=log) as process:
            self.pid = process.pid
            try:
                yield self
            except Exception:
                sys.stderr.write((self.home / "log").read_text())
                raise
            finally:
                process.kill()
        subprocess.run(["chattr", "-Rf", "-i", self.tier])
        shutil.rmtree(self.tier)

    def load(self, ref: str) -> subprocess.Popen[str]:
        run = [self.binary, "run", ref, f"--socket={self.home}/socket", "--timeout=120s", "--", "echo", "{}"]
        return subprocess.Popen(run, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def cpu_seconds(self) -> float:
        return cpu_seconds(self.pid)

    def count(self, name: str) -> float:
        with contextlib.closing(http.client.HTTPConnection(self.metrics)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"chainload_{name}_total"))

    def own_mb(self) -> int:
        """Its heap and stacks, and the files in which it keeps codings."""
        kept = 0
        for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                kept += descriptor.stat().st_blocks * 512 * ("memfd:" in str(descriptor.readlink()))
        return (self.status("RssAnon") * 1024 + kept) // 10**6

    def status(self, field: str) -> int:
        return int(Path(f"/proc/{self.pid}/status").read_text().split(f"{field}:")[1].split()[0])


def publish(binary: str, store: Path, name: str, case: Case) -> str:
    (store / name).mkdir()
    write = functools.partial(models.write, store / name, case.weights, size=case.mb * 10**6 // FILES)
    with ProcessPoolExecutor() as pool:
        list(pool.map(write, range(FILES)))
    flags = [f"--store={store}", f"--name={name}", f"--chunk-size={case.chunk_kib}KiB"]
    flags += ["--pack", "--packs-guarded"] * (case.source == "pack")
    published = subprocess.run([binary, "publish", name, *flags], text=True, capture_output=True, check=True)
    return published.stdout.split()[-1]


def load_all(agents: list[Agent], ref: str, gap_s: float = 0) -> list[Path]:
    runs = []
    for agent in agents:
        runs.append(agent.load(ref))
        time.sleep(gap_s)
    printed = [run.communicate() for run in runs]
    if failures := [errors for folder, errors in printed if not folder]:
        raise RuntimeError(failures)
    return [Path(folder.strip()) for folder, _ in printed]


def compare(work: Path, ref: str, folders: list[Path]) -> None:
    sources = list((work / "store" / ref.partition("@")[0]).iterdir())
    copies = [folder / source.name for folder in folders for source in sources]
    with ProcessPoolExecutor() as pool:
        if not all(pool.map(filecmp.cmp, sources * len(folders), copies, [False] * len(copies))):
            raise RuntimeError("a reader got wrong bytes")


@contextlib.contextmanager
def warm_memory(work: Path, size: int) -> Iterator[None]:
    command = [sys.executable, f"{Path(__file__).parent}/warm_memory.py", f"{work}/spare", f"{work}/tiers"]
    command += [str(size), str(WARM_AHEAD_BYTES)]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as warmer:
        try:
            assert warmer.stdout and warmer.stdout.readline()
            yield
        finally:
            warmer.kill()
    for file in (work / "spare").iterdir():
        file.unlink()


@contextlib.contextmanager
def sampled(agents: list[Agent], samples: Path) -> Iterator[None]:
    pids = ",".join(str(agent.pid) for agent in agents)
    with subprocess.Popen(
        ["perf", "record", "-qNg", "-ecpu-clock", "-F999", f"-p{pids}", "-o", samples]
    ) as perf:
        time.sleep(1)
        try:
            yield
        finally:
            perf.terminate()


def costliest(samples: Path, count: int, cost: float) -> str:
    script = ["perf", "script", "--fields=comm,ip,sym", "-i", str(samples)]
    stacks = subprocess.check_output(script, text=True, stderr=subprocess.DEVNULL).strip().split("\n\n")
    tasks = collections.Counter(map(task_of, stacks)).most_common(count)
    return " ".join(f"{task}={seen / len(stacks) * cost * 1000:.0f}" for task, seen in tasks)


def task_of(stack: str) -> str:
    """A sample's thread and function, or in the kernel its system call and which part of that."""
    thread, *lines = stack.strip().splitlines()
    frames = [line.split(maxsplit=1) for line in lines] or [["0", "?"]]
    kernel = [name for place, name in frames if place.startswith("ffff")]
    if not kernel:
        return f"{thread[:3]}:{frames[0][1].split('::')[-1][:20]}"
    entries = (found[1] for name in reversed(kernel) if (found := KERNEL_ENTRY.search(name)))
    parts = (f".{KERNEL_PARTS[name]}" for name in kernel if name in KERNEL_PARTS)
    return f"{thread[:3]}:{next(entries, 'kernel')}{next(parts, '')}"


def limit_flows(agent: Agent, mbit: int) -> None:
    """Has TCP pace each connection that the agent accepts. A shaper's one lock would be the limit instead."""
    ss = ["ss", "-Htlnp", f"sport = {PORT}"]
    while not (found := re.search(rf"pid={agent.pid},fd=(\d+)", subprocess.check_output(ss, text=True))):
        time.sleep(0.1)
    process = os.pidfd_open(agent.pid)
    with socket.socket(fileno=ctypes.CDLL(None).pidfd_getfd(process, int(found[1]), 0)) as listener:
        listener.setsockopt(
            socket.SOL_SOCKET, SO_MAX_PACING_RATE, (mbit * 125_000).to_bytes(8, sys.byteorder)
        )
    os.close(process)


def measure(binary: str, work: Path, case: Case, ref: str) -> str:
    subprocess.run(["mount", "-o", f"remount,huge={case.huge}", work / "tiers"], check=True)
    if case.rdma:
        card = Path(__file__).with_name("card.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", work / "libibverbs.so.1", card], check=True)
    cores = sorted(os.sched_getaffinity(0))[: case.cores]
    holder, *followers = agents = [Agent(binary, work, at, case, cores) for at in range(case.followers + 1)]
    if not followers:
        with holder.running():
            load_all([holder], ref)
            prefetch = ["prefetch", ref, "--tier=disk", f"--socket={holder.home}/socket"]
            subprocess.run([binary, *prefetch], check=True, capture_output=True)
        holder.tier.mkdir()
    with contextlib.ExitStack() as stack:
        if case.source != "holder":
            agents = followers
        else:
            stack.enter_context(holder.running())
            load_all([holder] if followers else [], ref)
        loaders = [stack.enter_context(agent.running()) for agent in followers] or [holder]
        size = case.mb * 10**6 * len(loaders)
        time.sleep(1)
        for agent in agents if case.flow_mbit else []:
            limit_flows(agent, case.flow_mbit)
        sampling = sampled(agents, work / "samples") if case.account else contextlib.nullcontext()
        with sampling, warm_memory(work, size):
            began, spent = time.monotonic(), sum(agent.cpu_seconds() for agent in agents)
            folders = load_all(loaders, ref)
            took, spent = time.monotonic() - began, sum(agent.cpu_seconds() for agent in agents) - spent
        memory, threads = max(it.own_mb() for it in agents), max(it.status("Threads") for it in agents)
        wire, forwarded = (
            sum(agent.count(name) for agent in agents) / size
            for name in ("wire_sent_bytes", "forwarded_bytes")
        )
        if case.rdma and sum(agent.count("rdma_received_bytes") for agent in agents) < size:
            raise RuntimeError("some bytes did not go by RDMA")
        compare(work, ref, folders)
    for folder in [work / "nodes", *(work / "disk").iterdir()]:
        shutil.rmtree(folder)
    speed, cost = case.mb / 1000 / took, spent / size * 1e9
    shares = f"{wire:.2f} on the wire, {forwarded:.2f} forwarded"
    if case.account:
        print(costliest(work / "samples", case.account, cost))
    return f"{speed:5.1f} GB/s, {cost:.2f} CPU-s/GB, {shares}, {memory} MB, {threads} threads"


def enter(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, Path]:
    """Runs the script again in private namespaces. There it returns the arguments, and a folder in memory."""
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not (work := args.inside):
        with tempfile.TemporaryDirectory() as folder:
            again = [sys.executable, *sys.argv, f"--inside={folder}"]
            sys.exit(subprocess.call(["unshare", "--mount", "--net", *again]))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for folder in [work, *(work / name for name in ("store", "tiers", "disk", "spare"))]:
        folder.mkdir(exist_ok=True)
        options = "size=100%,huge=within_size,mode=755"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "hop", folder], check=True)
    (work / "secret").touch(0o600)
    (work / "secret").write_text(os.urandom(32).hex())
    return args, work


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The defaults: {Case()}")
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("cases", nargs="*", default=["cores=8", "cores=16", "cores=32"])
    args, work = enter(parser)
    refs: dict[str, str] = {}
    for text in args.cases:
        case = Case.parse(text)
        if (name := f"{case.weights}-{case.mb}-{case.chunk_kib}-{case.source}") not in refs:
            refs[name] = publish(args.binary, work / "store", name, case)
        print(f"{measure(args.binary, work, case, refs[name])}: {text}", flush=True)


if __name__ == "__main__":
    main()
