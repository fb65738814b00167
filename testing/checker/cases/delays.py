"""Round trips of 0.8 to 2 s, steady or jittery. Distance is no failure, so promise 5 holds."""

import contextlib
import socket
import subprocess
import time

from cases.contracts import expect
from cases.fleets import fleet
from rig.delay import Line
from rig.load import Load, finish
from rig.network import ETCD, STORE

MBIT, QUEUE_SECONDS = 30, 1  # A version takes 1.6 s. Little is dropped, so no timeouts add up to 5 s of silence.
RACKS = (5, 5, 5, 6, 6, 6, 7)
ROUND_TRIPS = (0.8, 1.2, 1.6, 2)
LONGEST_SUDDEN = 1.8  # Half of it passes with nothing arriving, and that must be under a second.
ETCD_PORT = 2570


def run(cluster, rng):
    with Fleet.started(cluster, "delays") as far:
        for count in (len(RACKS), 2):
            for case in (cold, one_holder, mid_load):
                trip, jitter = rng.choice(ROUND_TRIPS), rng.choice([0, 0.25, 0.5])
                trip = min(trip, LONGEST_SUDDEN) if case is mid_load else trip
                far.play(case, rng, count, trip, jitter)


class Fleet:
    """Guests with an etcd of their own, each behind a delay line."""

    @classmethod
    @contextlib.contextmanager
    def started(cls, cluster, name):
        url = f"http://{ETCD}:{ETCD_PORT}"
        command = ["etcd", "--data-dir", cluster.work / f"etcd-{name}", "--listen-peer-urls", f"{url}0"]
        with open(cluster.logs / f"etcd-{name}.log", "a") as log:
            urls = ["--listen-client-urls", url, "--advertise-client-urls", url]
            etcd = subprocess.Popen([*command, *urls], stdout=log, stderr=log)
        with fleet(cluster, RACKS, etcd=url) as nodes:
            yield cls(cluster, nodes)
        etcd.kill()
        etcd.wait()

    def __init__(self, cluster, nodes):
        self.cluster, self.nodes = cluster, nodes
        self.lines = {node: Line(node) for node in nodes}
        for node in nodes:
            cluster.network.shape(node, MBIT, QUEUE_SECONDS)
        cluster.wait_until_whole(nodes)

    def play(self, case, rng, count, round_trip, jitter):
        """Gives the case the nodes in a new order, and a function that moves the first `count` far away."""
        cluster, nodes = self.cluster, rng.sample(self.nodes, len(self.nodes))
        version = rng.choice([cluster.models.fresh, cluster.models.weights])("far")
        services = rng.choice([[], [ETCD], [ETCD, STORE]])
        what = f"{case.__name__} with {count} nodes {round_trip} s away, jitter {jitter}"

        def recede():
            far = [node.name for node in nodes[:count]]
            cluster.record.add("delay", nodes=far, round_trip=round_trip, jitter=jitter, services=services)
            for at, node in enumerate(nodes[:count]):  # One line of each pair delays its traffic.
                addresses = [other.ip for other in nodes[at + 1 :]] + services
                self.lines[node].set(addresses=addresses, round_trip=round_trip, jitter=jitter)

        with cluster.record.span("calm", name=what, refs=[version.ref]):
            case(self, nodes, version, recede, rng)
        if count and STORE in services:
            is_far = seconds_to_connect(nodes[0]) >= round_trip * (1 - jitter)
            expect(nodes[0], "the checker's own delay line delays", True, is_far)
        for line in self.lines.values():
            line.set(addresses=[])


def seconds_to_connect(node):
    since = time.monotonic()
    socket.create_connection((node.ip, 7400), source_address=(STORE, 0)).close()
    return time.monotonic() - since


def load_on(nodes, version):
    finish([Load(node, version.ref) for node in nodes], "on far links")


def cold(far, nodes, version, recede, rng):
    recede()
    time.sleep(rng.choice([0, 6]))
    load_on(nodes, version)


def one_holder(far, nodes, version, recede, rng):
    load_on(nodes[:1], version)
    recede()
    time.sleep(rng.choice([0, 6]))
    load_on(nodes, version)


def mid_load(far, nodes, version, recede, rng):
    if rng.random() < 0.5:
        load_on(nodes[:1], version)
    loads = [Load(node, version.ref) for node in nodes]
    time.sleep(rng.uniform(0.3, 1))
    recede()
    finish(loads, "on far links")
