"""A backup of etcd brings back the registrations of nodes that have been forgotten since."""

import json
import socket
import threading
from contextlib import suppress

from conftest import Cluster, known_bug, wait_until
from test_backups import draw_host
from test_restores import Etcd, etcd, insist, knows_a_forgotten_node

__all__ = ["etcd"]


class Cutter:
    """A way to etcd. Once it is armed, it cuts each request that reads node1's life beside its entry."""

    def __init__(self, etcd: Etcd) -> None:
        self.host, self.is_armed, self.reads = etcd.host, False, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while self.listener.fileno() >= 0:
            with suppress(OSError):
                ends = self.listener.accept()[0], socket.create_connection((self.host, 12379))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=self.copy, args=pair, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            is_request = sink.getpeername() == (self.host, 12379)
            while data := source.recv(1 << 16):
                if is_request and b"/members/rack/node1" in data and b"/lives/rack/node1" in data:
                    self.reads += 1
                    if self.is_armed:
                        break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def restore_unread(cluster: Cluster, etcd: Etcd, restarts: bool) -> bool:
    """Says whether the node is still forgotten."""
    way = Cutter(etcd)
    with way.listener:
        witness = cluster.add_agent(etcd=way.url, registry_dir=None, listen=f"{draw_host()}:17400")
        wait_until(lambda: etcd.lists(witness))
        node, memory = etcd.add_agent(), witness.dir / "state/registry"
        life = json.loads(etcd.ask("get", "--prefix", "/chainload/lives/rack/node1", "--print-value-only"))
        wait_until(lambda: memory.exists() and life["home"] in memory.read_text() and way.reads)
        [entry] = json.loads(etcd.ask("get", "/chainload/members/rack/node1", "-w", "json"))["kvs"]
        etcd.back_up()
        node.process.terminate()
        node.process.wait()
        insist(witness, "forget", "--nodes=node1")
        wait_until(lambda: knows_a_forgotten_node(witness))
        if restarts:
            witness.kill()
        etcd.kill()
        way.is_armed, way.reads = True, 0
        etcd.restore()
        if restarts:
            witness.start()
        wait_until(lambda: etcd.ask("lease", "keep-alive", "--once", f"{entry['lease']:x}") and way.reads)
        wait_until(lambda: not etcd.lists(node))
        return knows_a_forgotten_node(witness)


def test_a_forget_outlasts_a_restored_registration_whose_life_cannot_be_read(
    cluster: Cluster, etcd: Etcd
) -> None:
    assert restore_unread(cluster, etcd, restarts=False), "it counts again"


def test_so_it_does_if_its_witness_has_restarted(cluster: Cluster, etcd: Etcd) -> None:
    is_forgotten = restore_unread(cluster, etcd, restarts=True)
    with known_bug("F10e", "counts again"):
        assert is_forgotten, "it counts again"
