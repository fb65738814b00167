"""One bridge with a namespace for each node. Everything lives in the run's own namespaces, and dies with them."""

import collections
import contextlib
import json
import re
import subprocess

from rig.shaper import Shape

STORE, ETCD = "10.201.255.1", "10.201.255.2"
LINK_MBIT = 120  # A model then takes half a second to cross a link, so faults land mid-load.
BURST, QUEUE_SECONDS = 128 << 10, 0.05


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    def __init__(self):
        self.cuts = collections.Counter()
        shell(f"""ip link set lo up; ip link add hub address 02:00:00:00:00:01 type bridge; ip link set hub up
                  ip addr add {STORE}/16 dev hub; ip addr add {ETCD}/16 dev hub""")

    def plug(self, node):
        name = node.name
        shell(f"""ip netns add {name}; ip link add name {name} type veth peer name eth0 netns {name}
                  ip link set dev {name} master hub up; ip -n {name} addr add {node.ip}/16 dev eth0
                  ip -n {name} link set eth0 up; ip -n {name} link set lo up""")
        self.shape(node)

    def shape(self, node, mbit=LINK_MBIT, queue_seconds=QUEUE_SECONDS):
        rate = mbit * 1e6 / 8
        shape = Shape(rate, queue=BURST + int(rate * queue_seconds), burst=BURST)
        [inward], [outward] = shape.change(node.name), shape.change("eth0")
        shell(f"tc {inward}; tc -n {node.name} {outward}")

    def bytes_sent_to(self, node):
        link = subprocess.check_output(["ip", "-json", "-stats", "link", "show", "dev", node.name])
        return json.loads(link)[0]["stats64"]["tx"]["bytes"]

    @contextlib.contextmanager
    def meter(self, nodes):
        """Yields a function for the bytes that have reached these nodes from anywhere else. A cut ends it."""
        inside = "{ " + ", ".join(node.ip for node in nodes) + " }"
        rule = f"ip daddr {inside} ip saddr != {inside} counter;"
        table = f"meter_{nodes[0].name}"
        chain = f"chain leaving {{ type filter hook postrouting priority 0; {rule} }}"
        subprocess.run(["nft", "-f", "-"], input=f"table bridge {table} {{\n{chain}\n}}\n", text=True, check=True)
        listing = ["nft", "list", "table", "bridge", table]
        yield lambda: int(re.search(r"bytes (\d+)", subprocess.check_output(listing, text=True))[1])
        shell(f"nft delete table bridge {table}")

    @contextlib.contextmanager
    def cut(self, these, those, one_way=False):
        """Silently drops packets between two lists of addresses. Cuts may overlap."""
        pairs = [(a, b) for a in these for b in those if a != b]
        pairs += [] if one_way else [(b, a) for a, b in pairs]
        self.cuts.update(pairs)
        self.apply()
        try:
            yield
        finally:
            self.cuts.subtract(pairs)
            self.apply()

    def apply(self):
        pairs = ", ".join(f"{a} . {b}" for a, b in +self.cuts)
        rule = f"ip saddr . ip daddr {{ {pairs} }} drop;" if pairs else ""
        hooks = ("forward", "input", "output")
        chains = "".join(f"chain on_{h} {{ type filter hook {h} priority 0; {rule} }}\n" for h in hooks)
        rules = f"flush ruleset\ntable bridge cuts {{\n{chains}}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
