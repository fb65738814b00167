"""A storm among agents of which some have `--encrypt false`, while the run's own bridge is searched for models."""

import random
import socket
import threading
from collections.abc import Iterator

from cases.contracts import is_served
from cases.storm import Storm
from judge import History
from rig.cluster import Cluster
from rig.load import PATIENCE_SECONDS
from rig.models import KIB, NAMES, Version
from rig.record import wait_until

SHAPE = None
MARK = b"words-of-a-model"
EVERY_PROTOCOL = 3
ADDRESSES = slice(26, 30), slice(30, 34)  # In an Ethernet frame of IPv4.


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    trusting = rng.sample(cluster.nodes, len(cluster.nodes) // 2)
    for node in trusting:
        node.restart_with(encrypt="false")
    cluster.record.add("trusting", ips=[node.ip for node in trusting])
    cluster.wait_until_whole()
    heard: set[tuple[str, ...]] = set()
    threading.Thread(target=listen, args=[cluster, heard], daemon=True).start()
    storm = MarkedStorm(cluster, rng)

    def is_heard() -> bool:
        """Silence would prove nothing, unless the tap hears those that do not encrypt."""
        version = storm.fresh("control")
        for node in trusting:
            is_served(node, version, "with no faults")
        return bool(heard)

    wait_until(is_heard, PATIENCE_SECONDS)
    storm.run(seconds)


def listen(cluster: Cluster, heard: set[tuple[str, ...]]) -> None:
    agents = {node.ip for node in cluster.nodes}
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
    while frame := tap.recv(1 << 17):
        if MARK in frame:
            ends = tuple(socket.inet_ntoa(frame[place]) for place in ADDRESSES)
            if agents.issuperset(ends) and ends not in heard:
                cluster.record.add("overheard", ends=ends)
                heard.add(ends)


class MarkedStorm(Storm):
    def fresh(self, name: str) -> Version:
        """The mark is in every packet's worth of the files, and in the manifest."""
        files = {path: MARK.join(self.rng.randbytes(KIB) for _ in range(1000)) for path in NAMES}
        return self.cluster.models.publish(name, files | {MARK.decode(): b""}, 64 * KIB)


def only_the_trusting_are_overheard(history: History) -> Iterator[str]:
    if not history.of["overheard"]:
        yield "the tap did not even hear agents that do not encrypt"
    for heard in history.of["overheard"]:
        if not set(history.of["trusting"][0]["ips"]).issuperset(heard["ends"]):
            yield f"a model passed in the clear between {heard['ends']} at t={heard['t']}"


LIES = [
    (only_the_trusting_are_overheard, lambda h: h.of["trusting"][0]["ips"].remove(h.of["overheard"][0]["ends"][0])),
    (only_the_trusting_are_overheard, lambda h: h.of["overheard"].clear()),
]
