"""Which machine each node is on, and at what address. There are three ways to lay a fleet out."""

import enum
import socket
import sys
from collections import Counter
from dataclasses import dataclass

from scenario import Node

STORAGE_PORT, ETCD_PORT, ETCD_PEER_PORT, METRICS_PORT = 8080, 2379, 2380, 8400
CHECK_PORT, FIRST_PORT = 7399, 7400
# Storage tells a machine's nodes apart by the ports that they call from.
FIRST_SOURCE_PORT, SOURCE_PORTS = 32768, 128
MOST_NODES = (0x10000 - FIRST_SOURCE_PORT) // SOURCE_PORTS
# Namespaces take their addresses from 198.18.0.0/15, which is set aside for benchmarks.
ROOT, LOCAL_STORAGE = "198.19.255.1", "198.19.255.2"


class Kind(enum.Enum):
    FLEET = "one machine holds the whole fleet"
    RACK = "each machine holds whole racks"
    NODE = "each machine is a node"


@dataclass(frozen=True)
class Place:
    node: Node
    machine: str
    namespace: str | None
    listen: str
    # What peers and storage see. Where a machine holds racks, its nodes share it, and ports tell them apart.
    address: str
    port: int

    @property
    def source_ports(self):
        first = FIRST_SOURCE_PORT + (self.port - FIRST_PORT) * SOURCE_PORTS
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

    def caller(self, address, port):
        """The node that storage sees at this address and port."""
        slot = (port - FIRST_SOURCE_PORT) // SOURCE_PORTS if self.kind == Kind.RACK else 0
        return next(it.node for it in self.places if (it.address, it.port) == (address, FIRST_PORT + slot))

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
    elif 0 < len(hosts) <= len(plan.fleet.racks):
        kind, places = Kind.RACK, list(whole_racks(plan, hosts))
    else:
        counts = f"{len(plan.nodes)} nodes in {len(plan.fleet.racks)} racks"
        sys.exit(
            f"{len(hosts)} machines are left for {counts}; give one for each node, or at most for each rack"
        )
    me = socket.gethostbyname(args.me)
    if me not in machines:
        sys.exit(f"{args.me} is not in {args.hosts}")
    return Layout(kind, me, machines, machines[0], etcd, places, args.capped_outside)


def whole_racks(plan, hosts):
    """The largest racks first, each on the machine that has the fewest nodes so far."""
    taken, starts = Counter(), {}
    for rack, size in sorted(enumerate(plan.fleet.racks), key=lambda it: -it[1]):
        host = min(hosts, key=taken.__getitem__)
        starts[rack] = host, FIRST_PORT + taken[host]
        taken[host] += size
    if max(taken.values()) > MOST_NODES:
        sys.exit(
            f"a machine would hold {max(taken.values())} nodes, and has ports for {MOST_NODES}; give more"
        )
    for node in plan.nodes:
        host, port = starts[node.rack]
        yield Place(node, host, namespace(node), inner(node), host, port + node.place)


def namespace(node):
    return f"chainload-{node.name}"


def inner(node):
    return f"{subnet(node.rack)}.{node.place + 1}"


def subnet(rack: int) -> str:
    """Routers and sites have 198.19.0 to 198.19.2."""
    return f"198.18.{rack}" if rack < 256 else f"198.19.{rack - 253}"


def router_address(rack: int) -> str:
    return f"198.19.{rack // 250 * 2}.{rack % 250 + 1}"
