"""Links that are slower than their neighbours', busy, or behind deep queues. None is a failure, so promise 5 holds."""

import contextlib
import socket
import subprocess
import threading
import time

from cases.fleets import fleet
from rig.load import PYTHON, Load, finish
from rig.network import QUEUE_SECONDS, STORE

FULL_MBIT, SCALE = 60, 2  # A version takes 1.5 s on a full link, and 15 s on a tenth of one.
STORE_BYTES_PER_SECOND = 15e6
RACKS = (5, 5, 5, 6, 6, 6, 7, 7)
FLOOD = """import socket, sys, threading
link = socket.create_connection((sys.argv[1], int(sys.argv[2])))
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 16), b""))).start()
while True: link.sendall(bytes(1 << 16))"""


def run(cluster, rng):
    with cluster.store.at_rate(STORE_BYTES_PER_SECOND):
        cases = [(case, share) for share in (2, 4, 10) for case in (slow_loaders, slow_holder, falling_links)]
        cases += [(slow_lenders, rng.choice([4, 10])), (slow_rack, rng.choice([2, 4])), (busy_links, 1)]
        with fleet(cluster, RACKS, etcd=None, registry_dir=cluster.work / "uneven") as nodes:
            for case, share in cases:
                queue = 1 if case is busy_links else rng.choice([QUEUE_SECONDS, 0.5, 1.5])
                for node in nodes:
                    cluster.network.shape(node, FULL_MBIT)
                version = rng.choice([cluster.models.fresh, cluster.models.weights])("uneven", SCALE)
                what = f"{case.__name__} at 1/{share} with {queue} s of queue"

                def slow(node, share=share, queue=queue):
                    cluster.record.add("uneven", node=node.name, share=share, queue=queue)
                    cluster.network.shape(node, FULL_MBIT / share, queue)

                with cluster.record.span("calm", name=what, refs=[version.ref]):
                    case(rng.sample(nodes, len(nodes)), version, slow, rng)


def load_on(nodes, version):
    finish([Load(node, version.ref) for node in nodes], "on uneven links")


def slow_loaders(nodes, version, slow, rng):
    for node in nodes[:3]:
        slow(node)
    load_on(nodes, version)


def slow_holder(nodes, version, slow, rng):
    """Idle agents lend to it, and then nodes of every rack ask in turn, so that each lent read can be repeated."""
    slow(nodes[0])
    load_on(nodes[:1], version)
    load_on(nodes[1 : rng.choice([2, 4])], version)
    load_on(nodes[4:], version)


def falling_links(nodes, version, slow, rng):
    """The only holder, or else two loaders, slow down in the middle of a load."""
    has_holder = rng.random() < 0.5
    if has_holder:
        load_on(nodes[:1], version)
    loads = [Load(node, version.ref) for node in nodes]
    time.sleep(rng.uniform(0.3, 0.9))
    for node in nodes[: 1 if has_holder else 2]:
        slow(node)
    finish(loads, "on uneven links")


def slow_lenders(nodes, version, slow, rng):
    for node in nodes[1:5]:
        slow(node)
    load_on(nodes[:1], version)
    load_on(nodes[5:], version)


def slow_rack(nodes, version, slow, rng):
    for node in nodes:
        if node.rack == nodes[0].rack:
            slow(node)
    load_on(nodes, version)


def busy_links(nodes, version, slow, rng):
    """Another program fills two nodes' deep queues, both ways. One of them is the only holder."""
    load_on(nodes[:1], version)
    with contextlib.ExitStack() as stack:
        for node in nodes[:2]:
            slow(node)
            stack.enter_context(flood(node))
        time.sleep(rng.choice([0, 3]))
        load_on(nodes, version)


@contextlib.contextmanager
def flood(node):
    def until_closed(action):
        with contextlib.suppress(OSError):
            while action():
                pass

    with socket.create_server((STORE, 0)) as server:
        command = [PYTHON, "-c", FLOOD, STORE, str(server.getsockname()[1])]
        client = subprocess.Popen(["nsenter", f"--net=/run/netns/{node.name}", *command])
        with server.accept()[0] as link:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # It fills a queue, as BBR does not.
            for action in (lambda: link.recv(1 << 16), lambda: link.send(bytes(1 << 16))):
                threading.Thread(target=until_closed, args=[action], daemon=True).start()
            yield
            client.kill()
            client.wait()
