"""A guest under QEMU's software emulation, which takes commands through QEMU's guest agent."""

import base64
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")
R = TypeVar("R")

CARDS = 2


class Outcome(NamedTuple):
    code: int
    out: str
    err: str


class Guest:
    """It has two NUMA nodes, each with a core, 1 GiB and a card. Card C is ethC, at 10.0.C.NUMBER."""

    def __init__(self, number: int, work: Path) -> None:
        self.number, self.name, self.address = number, f"guest{number}", f"10.0.0.{number}"
        image, port = Path(os.environ["IMAGE"]), work / f"{number}.sock"
        # With a thread for each core, QEMU 7.2 at times crashes a kernel that patches its own code.
        words = f"""qemu-system-x86_64 -accel tcg,thread=single
            -machine q35 -cpu Westmere -smp 2,sockets=2 -m 2G
            -nodefaults -display none -no-reboot -serial file:{image}/{number}.console
            -kernel {image}/kernel -initrd {image}/initrd
            -drive file={image}/disk,format=raw,if=none,id=disk,snapshot=on -device virtio-blk-pci,drive=disk
            -virtfs local,path={work}/share,mount_tag=share,security_model=none,readonly=on
            -chardev socket,id=agent,path={port},server=on,wait=off
            -device virtio-serial -device virtserialport,chardev=agent"""
        for card in range(CARDS):
            tap, mac = f"tap{number}{card}", f"52:54:00:00:0{card}:0{number}"
            host(f"ip tuntap add {tap} mode tap && ip link set {tap} mtu 9000 master switch{card} up")
            words += f"""
                -object memory-backend-ram,id=memory{card},size=1G
                -numa node,nodeid={card},cpus={card},memdev=memory{card}
                -device pxb-pcie,id=bus{card},bus=pcie.0,bus_nr={100 + 10 * card},numa_node={card}
                -device pcie-root-port,id=port{card},bus=bus{card},chassis={card}
                -netdev tap,id={tap},ifname={tap},script=no,downscript=no
                -device virtio-net-pci,bus=port{card},netdev={tap},romfile=,mac={mac}"""
        self.qemu = subprocess.Popen(
            [*words.split(), "-append", "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off"],
            env={**os.environ, "TMPDIR": str(work)},
        )
        self.lock, self.port = threading.Lock(), socket.socket(socket.AF_UNIX)
        until(lambda: self.port.connect_ex(str(port)) == 0)
        self.port.settimeout(300)
        self.answers = self.port.makefile()
        self.run(f"""hostname {self.name}; cp /share/chainload /usr/local/bin/
            for card in $(seq 0 {CARDS - 1}); do
                name=$(grep -l "00:0$card:0{number}$" /sys/class/net/*/address | cut -d/ -f5)
                ip link set $name name new$card
            done
            for card in $(seq 0 {CARDS - 1}); do
                ip link set new$card name eth$card mtu 9000 up
                ip address add 10.0.$card.{number}/24 dev eth$card
            done""")

    def attempt(self, script: str) -> Outcome:
        """Runs it in bash, as root. What it leaves running must not keep its output open."""
        words = ["-euo", "pipefail", "-c", script]
        pid = self.ask("guest-exec", {"path": "/bin/bash", "arg": words, "capture-output": True})["pid"]
        while not (status := self.ask("guest-exec-status", {"pid": pid}))["exited"]:
            time.sleep(0.05)
        out, err = (base64.b64decode(status.get(f"{it}-data", "")).decode().strip() for it in ("out", "err"))
        return Outcome(status.get("exitcode", 128 + status.get("signal", 0)), out, err)

    def run(self, script: str) -> str:
        outcome = self.attempt(script)
        assert outcome.code == 0, f"{self.name}: `{script}` exited with {outcome.code}: {outcome.err}"
        return outcome.out

    def ask(self, verb: str, arguments: dict[str, Any]) -> Any:
        with self.lock:
            self.port.sendall(json.dumps({"execute": verb, "arguments": arguments}).encode() + b"\n")
            answer = json.loads(self.answers.readline())
        assert "return" in answer, answer
        return answer["return"]

    def end(self) -> None:
        self.qemu.kill()
        self.qemu.wait()


def host(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True)


def together(work: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(work, items))


def until(condition: Callable[[], T], seconds: float = 120) -> T:
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < deadline, f"not within {seconds} s"
        time.sleep(0.1)
    return found
