"""Real agents with several cards each, on links that the kernel shapes. It needs root.

`python3 testing/machines/links.py BINARY` times loads over one, two and four links,
and with one in trouble. python/tests/test_links.py uses the same fleet.
"""

import argparse
import contextlib
import hashlib
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ONE_SUBNET = "sysctl -qw net.ipv4.conf.all.{arp_ignore=1,arp_announce=2,rp_filter=2}"


class Network:
    """A network namespace, with a /sys of its own. It ends with its last process."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        script = "mount -t sysfs sysfs /sys && ip link set lo up && echo && exec cat"
        words = ["unshare", "--net", "--mount", "sh", "-c", script]
        keeper = stack.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert keeper.stdout
        assert keeper.stdout.readline()
        self.pid, self.enter = keeper.pid, ["nsenter", f"--target={keeper.pid}", "--net", "--mount"]

    def shell(self, script: str) -> None:
        path = {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        subprocess.run([*self.enter, "bash", "-euc", script], check=True, env=os.environ | path)


class Fleet:
    """Node N's card C is ethC, on the switch's port pN-C. Node 0 holds the models for the others."""

    def __init__(self, stack: contextlib.ExitStack, binary: str, nodes: int, cards: int, rate: float) -> None:
        self.stack, self.binary, self.cards, self.rate = stack, binary, cards, rate
        self.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        stack.callback(subprocess.run, ["chattr", "-Rf", "-i", self.dir])
        (self.dir / "store").mkdir()
        (self.dir / "secret").touch(0o600)
        (self.dir / "secret").write_text(os.urandom(32).hex())
        self.switch, self.nodes = Network(stack), [Network(stack) for _ in range(nodes)]

    def wire(self, is_one_subnet: bool, settings: str = ONE_SUBNET) -> None:
        for switch in range(1 if is_one_subnet else self.cards):
            self.switch.shell(f"ip link add name switch{switch} up type bridge")
        for number, node in enumerate(self.nodes):
            node.shell(settings if is_one_subnet else "")
            for card in range(self.cards):
                switch = 0 if is_one_subnet else card
                self.switch.shell(
                    f"ip link add name p{number}-{card} master switch{switch} mtu 9000 up "
                    f"type veth peer name eth{card} mtu 9000 netns {node.pid}"
                )
                address = f"10.0.{card}.{number + 1}/{16 if is_one_subnet else 24}"
                node.shell(f"ip address add {address} dev eth{card}; ip link set eth{card} up")
                self.shape(number, card, self.rate)

    def shape(self, node: int, card: int, rate: float) -> None:
        bucket = f"root tbf rate {rate * 8:.0f}bit burst {max(rate / 100, 70_000):.0f} latency 50ms"
        self.switch.shell(f"tc qdisc replace dev p{node}-{card} {bucket}")
        self.nodes[node].shell(f"tc qdisc replace dev eth{card} {bucket}")

    def cut(self, node: int, card: int, is_cut: bool = True) -> None:
        """Packets vanish, and neither end is told."""
        self.switch.shell(f"bridge link set dev p{node}-{card} state {0 if is_cut else 3}")

    def agent(self, node: int, *flags: str) -> list[str]:
        home = self.dir / str(node)
        home.mkdir(exist_ok=True)
        options = {
            "node": f"node{node}",
            "socket": home / "socket",
            "store": self.dir / "store",
            "registry-dir": self.dir / "registry",
            "secret-file": self.dir / "secret",
            "state-dir": home / "state",
            "ram-dir": home / "ram",
            "ram-size": "2GB",
            "gate": "off",
        }
        return [
            *self.nodes[node].enter,
            self.binary,
            "agent",
            *(f"--{k}={v}" for k, v in options.items()),
            *flags,
        ]

    def start(self, links: int, *flags: str, listen: str = "10.0.0.{}:7400") -> None:
        """With no `links`, no card is named."""
        named = ["--interfaces=" + ",".join(f"eth{card}" for card in range(links))] * (links > 0)
        for node in range(len(self.nodes)):
            addresses = [f"--listen={listen.format(node + 1)}", f"--advertise=10.0.0.{node + 1}:7400"]
            self.launch(node, *addresses, *named, *flags)
        self.meet()

    def launch(self, node: int, *flags: str) -> subprocess.Popen[bytes]:
        with (self.dir / f"{node}.log").open("w") as log:
            agent = subprocess.Popen(self.agent(node, *flags), stderr=log)
        self.stack.enter_context(agent)
        self.stack.callback(agent.kill)
        return agent

    def meet(self) -> None:
        """Waits until each node knows of all."""
        for node in range(len(self.nodes)):
            while len(json.loads(self.command(node, "status", "--json") or "{}").get("nodes", [])) < len(
                self.nodes
            ):
                time.sleep(0.05)

    def command(self, node: int, verb: str, *words: str) -> str:
        argv = [self.binary, verb, f"--socket={self.dir}/{node}/socket", *words]
        return subprocess.run(argv, capture_output=True, text=True).stdout

    def status(self, node: int) -> Any:
        return json.loads(self.command(node, "status", "--json", f"--nodes=node{node}"))["nodes"][0]

    def publish(self, size: int, chunk: str) -> None:
        """A new model, of random bytes."""
        folder = Path(tempfile.mkdtemp(dir=self.dir / "store"))
        content = os.urandom(size)
        (folder / "weights").write_bytes(content)
        flags = [f"--store={self.dir}/store", "--name=model", f"--chunk-size={chunk}"]
        published = subprocess.run([self.binary, "publish", folder, *flags], capture_output=True, check=True)
        self.version, self.sum = published.stdout.split()[-1].decode(), hashlib.sha256(content).hexdigest()
        assert self.command(0, "run", self.version, "--", "echo", "held") == "held\n"

    def load(self, meanwhile: Callable[[], None] = lambda: None) -> float:
        """The slowest node's wait. Every byte is checked, and none may have come from storage."""
        script = "date +%s.%N; sha256sum <$0/weights"
        said: dict[int, list[str]] = {}

        def read(node: int) -> None:
            words = ["--timeout=100s", self.version, "--", "sh", "-c", script, "{}"]
            said[node] = self.command(node, "run", *words).split()

        readers = [threading.Thread(target=read, args=[node]) for node in range(1, len(self.nodes))]
        began = time.time()
        for reader in readers:
            reader.start()
        meanwhile()
        for reader in readers:
            reader.join()
        for node, words in said.items():
            assert words[1:2] == [self.sum], (self.dir / f"{node}.log").read_text()
            assert self.status(node)["received"]["storage"] == 0
        return max(float(words[0]) for words in said.values()) - began


@contextlib.contextmanager
def fleet(binary: str, nodes: int, cards: int, rate: float) -> Iterator[Fleet]:
    with contextlib.ExitStack() as stack:
        yield Fleet(stack, binary, nodes, cards, rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument(
        "cases", nargs="*", help="LINKS, or LINKS:FAULT:NODE:CARD, where FAULT is cut, down or slow"
    )
    parser.add_argument("--rate", type=float, default=100e6, help="of each link, in bytes a second")
    parser.add_argument("--bytes", type=float, default=1200e6)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--chunk", default="4MiB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--one-subnet", action="store_true")
    args = parser.parse_intermixed_args()
    for case in (args.cases or ["0", "2", "4", "4:cut:1:2", "4:cut:1:0", "4:slow:1:2"]) * args.runs:
        with fleet(args.binary, args.nodes, 4, args.rate) as it:
            print(f"{case}\t{time_case(it, case, args)}\tload {os.getloadavg()[0]:.0f}", flush=True)


def time_case(it: Fleet, case: str, args: argparse.Namespace) -> str:
    links, fault, node, card = [*case.split(":"), "", "0", "0"][:4]
    faults = {
        "cut": lambda: it.cut(int(node), int(card)),
        "down": lambda: it.switch.shell(f"ip link set p{node}-{card} down"),
        "slow": lambda: it.shape(int(node), int(card), args.rate / 10),
    }
    it.wire(args.one_subnet)
    it.start(int(links))
    it.publish(int(args.bytes), args.chunk)
    rate = max(int(links), 1) * args.rate
    if not fault:
        return f"{it.load():.2f} s\tfloor {args.bytes / rate:.2f}"
    half, rest = args.bytes / rate / 2, rate - args.rate * (0.9 if fault == "slow" else 1)
    took = it.load(threading.Timer(half, faults[fault]).start)
    return f"{took:.2f} s\tfloor {half + args.bytes / 2 / rest:.2f}"


if __name__ == "__main__":
    main()
