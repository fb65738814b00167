"""Which machine each node is on, and at what address. There are three ways to lay a fleet out."""

import enum
import socket
import sys
from dataclasses import dataclass

from scenario import Node

STORAGE_PORT, ETCD_PORT, ETCD_PEER_PORT, METRICS_PORT = 8080, 2379, 2380, 8400
CHECK_PORT, FIRST_PORT = 7399, 7400
FIRST_SOURCE_PORT, SOURCE_PORTS = 16384, 512
# Namespaces take their addresses from 198.18.0.0/15, which is set aside for benchmarks.
ROOT, LOCAL_STORAGE = "198.19.255.1", "198.19.255.2"


class Kind(enum.Enum):
    FLEET = "one machine holds the whole fleet"
    RACK = "each machine holds a rack"
    NODE = "each machine is a node"


@dataclass(frozen=True)
class Place:
    node: Node
    machine: str
    namespace: str | None
    listen: str
    # What peers and storage see. A rack's nodes on one machine share it, and ports tell them apart.
    address: str
    port: int

    @property
    def source_ports(self):
        first = FIRST_SOURCE_PORT + self.node.place * SOURCE_PORTS
        return range(first, first + SOURCE_PORTS)


@dataclass(frozen=True)
class Layout:
    kind: Kind
    me: str
    machines: list[str]
    storage: str
    etcd: list[str]
    places: list[Place]
    is_capped_outside: bool = False

    @property
    def here(self):
        return [place for place in self.places if place.machine == self.me]

    @property
    def has_storage(self):
        return self.me == self.machines[0]

    @property
    def storage_url(self):
        return f"http://{self.storage}:{STORAGE_PORT}"

    @property
    def etcd_urls(self):
        return [f"http://{address}:{ETCD_PORT}" for address in self.etcd]


def on_one_machine(plan):
    places = [Place(node, ROOT, namespace(node), inner(node), inner(node), FIRST_PORT) for node in plan.nodes]
    return Layout(Kind.FLEET, ROOT, [ROOT], LOCAL_STORAGE, [ROOT], places)


def on_many_machines(plan, args):
    machines = [socket.gethostbyname(name) for name in args.hosts.read_text().split()]
    etcd, hosts = machines[1 : 1 + args.etcd], machines[1 + args.etcd :]
    if len(hosts) == len(plan.nodes):
        kind = Kind.NODE
        pairs = zip(plan.nodes, hosts, strict=True)
        places = [Place(node, host, None, host, host, FIRST_PORT) for node, host in pairs]
    elif len(hosts) == len(plan.fleet.racks):
        kind = Kind.RACK
        pairs = [(node, hosts[node.rack]) for node in plan.nodes]
        places = [
            Place(it, host, namespace(it), inner(it), host, FIRST_PORT + it.place) for it, host in pairs
        ]
    else:
        counts = f"{len(plan.nodes)} nodes in {len(plan.fleet.racks)} racks"
        sys.exit(f"{len(hosts)} machines are left for {counts}; give one for each node, or for each rack")
    me = socket.gethostbyname(args.me)
    if me not in machines:
        sys.exit(f"{args.me} is not in {args.hosts}")
    return Layout(kind, me, machines, machines[0], etcd, places, args.capped_outside)


def namespace(node):
    return f"chainload-{node.name}"


def inner(node):
    return f"198.18.{node.rack}.{node.place + 1}"
