"""This machine's share of the network: namespaces, the links between them, and the limits on every link.

Racks and sites that lie within the machine are routers, each in a namespace of its own, under the root's.
"""

import json
import subprocess
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

import shaper
from layout import LOCAL_STORAGE, ROOT, SOURCE_PORTS, STORAGE_PORT, Kind, router_address, subnet

LOCAL_MTU = 9000
LEAST_QUEUE = 512 << 10
STORAGE_NAMESPACE = "chainload-storage"
# The kernel queues only what leaves a device, so what arrives at a machine is sent through this one.
INWARD = "chainload-in"
TABLE = "ip chainload_machines"


@dataclass(frozen=True)
class Router:
    namespace: str | None
    address: str


@dataclass(frozen=True)
class Link:
    """Each end is a namespace and a device."""

    shape: shaper.Shape
    inward: tuple[str | None, str]
    outward: tuple[str | None, str]


class Network:
    def __init__(self, fleet, layout):
        self.fleet, self.layout = fleet, layout
        # By the name of the node, rack or site that the link leads to.
        self.links = {}
        self.scripts, self.routers = defaultdict(list), set()
        self.device = None if layout.kind == Kind.FLEET else device_with(layout.me)
        self.mtu = LOCAL_MTU if layout.kind == Kind.FLEET else self.device_facts()["mtu"]
        if layout.kind == Kind.RACK:
            self.mtu = min(self.mtu, LOCAL_MTU)
        # At scaled-down rates, a 64 KB burst of segments would fill much of a queue by itself.
        self.segments = f"gso_max_segs {max(1, int(fleet.nic / 500) // self.mtu)}"

    def build(self):
        self.remove()
        if self.layout.kind == Kind.FLEET:
            self.add_fleet()
        elif self.layout.has_storage:
            self.scripts["ip", None].append(f"link set {self.device} {self.segments}")
            self.scripts["tc", None] += self.storage_limits(self.device)
        elif self.layout.here and self.layout.kind == Kind.RACK:
            self.add_racks()
            self.add_translation()
        elif self.layout.here:
            self.add_own_link()
        for link in self.links.values():
            for namespace, device in (link.inward, link.outward):
                self.scripts["tc", namespace] += link.shape.install(device)
        # A namespace's script comes after that of the one that makes it.
        for tool in ("ip", "tc", "nft"):
            for (its_tool, namespace), lines in self.scripts.items():
                if its_tool == tool:
                    batch(tool, namespace, lines)
        for router in self.routers:
            subprocess.run([*inside(router), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"], check=True)

    def remove(self):
        """Undoes `build`, whichever scenario it was for."""
        if not self.device:
            return
        ours = [path.name for path in Path("/run/netns").glob("chainload-*")]
        undo = [f"tc qdisc del dev {self.device} {way}" for way in ("root", "ingress")]
        undo.append(f"ip link set {self.device} gso_max_segs 65535")
        was_shaped = self.layout.has_storage or INWARD in output("ip", "-brief", "link")
        for command in (
            *(undo if was_shaped else []),
            f"ip link del {INWARD}",
            f"nft delete table {TABLE}",
            *(f"ip -n {name} link del uplink" for name in ours if name.startswith(rack_namespace(""))),
            *(f"ip netns del {name}" for name in ours),
        ):
            subprocess.run(command.split(), stderr=subprocess.DEVNULL, check=False)

    def slow(self, name, share):
        """A link that is not here is someone else's to slow."""
        if link := self.links.get(name):
            rate = link.shape.rate * share
            shape = replace(link.shape, rate=rate, burst=shaper.burst(rate, self.mtu))
            for namespace, device in (link.inward, link.outward):
                batch("tc", namespace, shape.change(device))

    def lose(self, name, share):
        """Drops that share of the packets on a node's link, each way, unknown to their sender."""
        if link := self.links.get(name):
            namespace, device = link.inward
            # A machine that is a node has no router here, so only what arrives is lost.
            hook, ways = ("forward", "io") if device != INWARD else ("prerouting", "i")
            chain, device = f"{TABLE} lossy-{name}", self.device if device == INWARD else device
            lines = [f"add table {TABLE}", f"add chain {chain} {{ type filter hook {hook} priority 0; }}"]
            lot = f"numgen random mod 1000 < {round(1000 * share)}"
            rules = [f"add rule {chain} {way}ifname {device} {lot} drop" for way in ways]
            batch("nft", namespace, [*lines, f"flush chain {chain}", *rules])

    def carried_inward(self):
        """Bytes so far, by the name of what each link leads to."""
        sent = {}
        for namespace in {link.inward[0] for link in self.links.values()}:
            for device in json.loads(output(*inside(namespace), "ip", "-j", "-s", "link")):
                sent[namespace, device["ifname"]] = device["stats64"]["tx"]["bytes"]
        return {name: sent[link.inward] for name, link in self.links.items()}

    def received(self):
        """Bytes so far, by the machine that sent them. Senders would count what their queues drop, too."""
        listed = json.loads(output("nft", "-j", f"list set {TABLE} senders"))["nftables"][-1]["set"]
        return {it["elem"]["val"]: it["elem"]["counter"]["bytes"] for it in listed.get("elem", [])}

    def add_fleet(self):
        self.scripts["ip", None] += ["link set lo up", f"address add {ROOT} dev lo"]
        self.attach(Router(None, ROOT), "storage", Router(STORAGE_NAMESPACE, LOCAL_STORAGE))
        self.scripts["tc", STORAGE_NAMESPACE] += self.storage_limits("uplink")
        self.add_racks()

    def add_racks(self):
        root, sites = Router(None, ROOT), {}
        for rack in sorted({place.node.rack for place in self.layout.here}):
            places, parent = [place for place in self.layout.here if place.node.rack == rack], root
            node, route = places[0].node, f"route add {subnet(rack)}.0/24 via"
            if self.layout.kind == Kind.FLEET and (site := node.site_name):
                if site not in sites:
                    sites[site] = Router(f"chainload-{site}", f"198.19.1.{node.site + 1}")
                    self.links[site] = Link(
                        self.shape(self.fleet.site_link), *self.attach(root, site, sites[site])
                    )
                parent = sites[site]
                self.scripts["ip", None].append(f"{route} {parent.address} dev {site} onlink")
            name, router = f"rack-{rack}", Router(rack_namespace(rack), router_address(rack))
            ends = self.attach(parent, name, router)
            if not self.layout.is_capped_outside:
                self.links[node.domain] = Link(self.shape(self.fleet.uplink), *ends)
            self.scripts["ip", parent.namespace].append(f"{route} {router.address} dev {name} onlink")
            self.add_nodes(router, places)

    def add_own_link(self):
        device, (first, *_) = self.device, self.layout.here
        self.scripts["nft", None] += [
            f"add table {TABLE}",
            f"add set {TABLE} senders {{ type ipv4_addr; flags dynamic; }}",
            f"add chain {TABLE} counting {{ type filter hook prerouting priority 0; }}",
            f"add rule {TABLE} counting iifname {device} add @senders {{ ip saddr counter }}",
        ]
        if self.layout.is_capped_outside:
            return
        self.links[first.node.name] = Link(self.shape(self.fleet.nic), (None, INWARD), (None, device))
        self.scripts["ip", None] += [
            f"link set {device} {self.segments}",
            f"link add {INWARD} mtu {self.mtu} type ifb",
            f"link set {INWARD} up",
        ]
        redirect = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {INWARD}"
        self.scripts["tc", None] += [
            f"qdisc add dev {device} ingress",
            f"filter add dev {device} ingress {redirect}",
        ]

    def add_nodes(self, router, places):
        for place in places:
            ends = self.attach(router, place.node.name, Router(place.namespace, place.listen))
            self.links[place.node.name] = Link(self.shape(self.fleet.nic), *ends)

    def attach(self, parent, device, child):
        """Makes the child's namespace, and a link to it. Returns the link's ends."""
        options = f"mtu {self.mtu} {self.segments}"
        self.routers.add(parent.namespace)
        self.scripts["ip", None].append(f"netns add {child.namespace}")
        self.scripts["ip", parent.namespace] += [
            f"link add {device} {options} type veth peer name uplink netns {child.namespace} {options}",
            # Not as a `peer`: where `arp_ignore` is set, the kernel does not answer for such an address.
            f"address add {parent.address} dev {device}",
            f"link set dev {device} up",
            f"route add {child.address} dev {device}",
        ]
        self.scripts["ip", child.namespace] += [
            "link set lo up",
            f"address add {child.address} dev uplink",
            "link set dev uplink up",
            f"route add default via {parent.address} dev uplink onlink",
        ]
        return (parent.namespace, device), (child.namespace, "uplink")

    def shape(self, rate):
        queue = max(LEAST_QUEUE, int(rate * self.fleet.queue_ms / 1000))
        return shaper.Shape(rate, queue, shaper.burst(rate, self.mtu), self.fleet.small_first)

    def storage_limits(self, device):
        def match(place):
            ports = f" match ip dport {place.source_ports[0]} {0x10000 - SOURCE_PORTS:#x}"
            return f"match ip dst {place.address}{ports if self.layout.kind == Kind.RACK else ''}"

        matches = [match(place) for place in self.layout.places]
        return shaper.shared(device, self.mtu, self.fleet.storage, self.fleet.storage_per_node, matches)

    def add_translation(self):
        """Each node is a port of this machine. Its rack's router knows that too, so mates need no uplink."""
        for router in {None, *(rack_namespace(place.node.rack) for place in self.layout.here)}:
            self.scripts["nft", router] += [
                f"add table {TABLE}",
                f"add chain {TABLE} arriving {{ type nat hook prerouting priority -100; }}",
                f"add chain {TABLE} leaving {{ type nat hook postrouting priority 100; }}",
            ]
        for place in self.layout.here:
            ports = place.source_ports
            called = f"ip daddr {place.address} tcp dport {place.port}"
            arriving = f"add rule {TABLE} arriving {called} dnat to {place.listen}"
            leaving = f"add rule {TABLE} leaving oifname {self.device} ip saddr {place.listen}"
            self.scripts["nft", rack_namespace(place.node.rack)].append(arriving)
            self.scripts["nft", None] += [
                arriving,
                f"{leaving} tcp dport {STORAGE_PORT} snat to {place.address}:{ports[0]}-{ports[-1]}",
                f"{leaving} snat to {place.address}",
            ]

    def device_facts(self):
        return json.loads(output("ip", "-j", "link", "show", "dev", self.device))[0]


def rack_namespace(rack):
    return f"chainload-rack-{rack}"


def device_with(address):
    devices = json.loads(output("ip", "-j", "address"))
    return next(it["ifname"] for it in devices if any(own["local"] == address for own in it["addr_info"]))


def inside(namespace):
    return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []


def batch(tool, namespace, lines):
    command = [*inside(namespace), tool, "-f" if tool == "nft" else "-batch", "-"]
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def output(*command):
    return subprocess.check_output(command, text=True)
