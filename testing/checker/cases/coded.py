"""Coded weights are damaged on the wire and on disk. Decoders must survive, and every load must get the right bytes."""

import contextlib
import os
import random
import socket
import threading

from cases.calm import wait_until_on_disk
from cases.contracts import expect_at_most, is_served
from cases.fleets import fleet, own_registry
from rig.cluster import blocks
from rig.load import Load, finish
from rig.network import STORE

HANDSHAKE_BYTES = 600  # Left alone, since a failed handshake would keep the damage from any decoder.
DAMAGES = {
    "a flipped bit": lambda data, at, rng: data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :],
    "a run of ones": lambda data, at, rng: (data[:at] + b"\xff" * 8 + data[at + 8 :])[: len(data)],
    "a run of zeros": lambda data, at, rng: (data[:at] + bytes(300) + data[at + 300 :])[: len(data)],
    "noise": lambda data, at, rng: data[:at] + rng.randbytes(len(data) - at),
    "missing bytes": lambda data, at, rng: data[:at] + data[at + rng.randint(1, 9) :],
    "extra bytes": lambda data, at, rng: data[:at] + rng.randbytes(rng.randint(1, 9)) + data[at:],
}


def run(cluster, rng):
    for damage in DAMAGES:
        on_the_wire(cluster, damage, rng)
    for damage in DAMAGES:
        on_disk(cluster, damage, rng)


def spoil(data, damage, rng):
    """Often near the start, where lengths and tables are likely to be."""
    return DAMAGES[damage](data, rng.randrange(min(len(data), rng.choice([8, 64, len(data)]))), rng)


def on_the_wire(cluster, damage, rng):
    """Peers reach one agent through a proxy that spoils its answers. It is the only holder, and then a loader."""
    flags = own_registry(cluster, f"coded-{len(cluster.guests)}")
    with Mangler(damage, rng) as mangler, fleet(cluster, (8, 8, 9), **flags) as nodes:
        with cluster.guest(rack=8, advertise=mangler.address, encrypt="false", trust_proxy=True, **flags) as liar:
            mangler.target = (liar.ip, 7400)
            cluster.wait_until_whole([*nodes, liar])
            held, cold = (cluster.models.weights("coded") for _ in range(2))
            is_served(liar, held, "with no faults")
            mangler.chance = rng.choice([0.03, 0.3, 1])
            why = f"though a peer sends {damage} in {mangler.chance} of its writes"
            cluster.record.add("fault", name="corrupt", node=liar.name, why=why)
            finish([Load(node, held.ref, style=rng.choice(["plain", "early"])) for node in nodes], why)
            own = Load(liar, cold.ref)
            finish([Load(node, cold.ref) for node in nodes] + [own], why)
            status = liar.ask("status").stdout
            cluster.record.add("evidence", node=liar.name, spoilt=mangler.spoilt, status=status)


def on_disk(cluster, damage, rng):
    """After a reboot, the node's own reader or a peer is the first to meet the damage."""
    version = cluster.models.weights("shelved")
    with fleet(cluster, (9, 9), shape=(0, 8, 16), **own_registry(cluster, f"coded-{len(cluster.guests)}")) as nodes:
        holder = nodes[0]
        is_served(holder, version, "with no faults")
        wait_until_on_disk(holder, version)
        holder.power_off()
        used = sum(blocks(holder.files("disk")).values())
        expect_at_most(holder, "BF16 shrinks on disk", int(version.size * 0.9), used)
        cluster.record.add("fault", name="reboot", node=holder.name, damage=damage)
        with open(max(holder.files("disk"), key=os.path.getsize), "r+b", buffering=0) as file:
            starts = data_starts(file)
            for start in rng.sample(starts, rng.choice([1, len(starts) // 2, len(starts)])):
                page = os.pread(file.fileno(), 4096, start)
                os.pwrite(file.fileno(), spoil(page, damage, rng)[: len(page)], start)
        holder.power_on()
        cluster.wait_until_whole(nodes[::-1])
        for node in rng.sample(nodes, 2):
            is_served(node, version, f"after {damage} in a coded disk copy")


def data_starts(file):
    """Each coded chunk has a hole after it."""
    starts, at = [], 0
    with contextlib.suppress(OSError):
        while True:
            starts.append(file.seek(at, os.SEEK_DATA))
            at = file.seek(starts[-1], os.SEEK_HOLE)
    return starts


class Mangler(contextlib.AbstractContextManager):
    def __init__(self, damage, rng):
        self.damage, self.rng = damage, random.Random(rng.random())
        self.target, self.chance, self.spoilt = None, 0, 0
        self.server = socket.create_server((STORE, 0))
        self.address = f"{STORE}:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def __exit__(self, *_):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.join, args=[self.server.accept()[0]], daemon=True).start()

    def join(self, caller):
        with contextlib.suppress(OSError, TypeError), caller, socket.create_connection(self.target) as callee:
            threading.Thread(target=self.pump, args=[caller, callee, float("inf")], daemon=True).start()
            self.pump(callee, caller, HANDSHAKE_BYTES)

    def pump(self, source, sink, spared_bytes):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                is_spared, spared_bytes = spared_bytes > 0, spared_bytes - len(data)
                if not is_spared and self.rng.random() < self.chance:
                    data, self.spoilt = spoil(data, self.damage, self.rng), self.spoilt + 1
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
