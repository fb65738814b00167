"""A delay line for one node's link, since not every kernel has netem. It loses nothing, and keeps frames in order.

As a program it copies frames between two tap devices, and takes its settings as lines of JSON on standard input.
"""

import collections
import fcntl
import json
import math
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TAP_WITH_OFFLOAD_HEADER, CHECKSUMS_AND_TSO = 0x5002, 0x3  # So that one read takes up to 64 KiB.
ETHERTYPE, SOURCE, DESTINATION = slice(22, 24), slice(36, 40), slice(40, 44)  # After that header.
JITTER_EVERY_SECONDS = 0.1


class Line:
    def __init__(self, node):
        name, pipe = node.name, subprocess.PIPE
        self.process = subprocess.Popen([sys.executable, __file__, name], stdin=pipe, stdout=pipe, bufsize=0)
        self.process.stdout.readline()
        # With ARP, this bridge would answer for storage and etcd, and the node would reach them around the line.
        script = f"""link add {name}-br arp off up type bridge
                     link set {name}-in master {name}-br txqueuelen 10000 up
                     link set {name}-out master hub txqueuelen 10000 up
                     link set {name} master {name}-br"""
        subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)

    def set(self, **settings):
        """A `round_trip` to `addresses`, of which up to the share `jitter` comes and goes; or a `stall` of all."""
        self.process.stdin.write(json.dumps(settings).encode() + b"\n")


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TAP_WITH_OFFLOAD_HEADER))
    fcntl.ioctl(device, TUNSETOFFLOAD, CHECKSUMS_AND_TSO)
    return device


def main(name):
    inner, outer = tap(f"{name}-in"), tap(f"{name}-out")
    for end in ("in", "out"):  # A frame written to a device that is down is an error.
        subprocess.run(["ip", "link", "set", f"{name}-{end}", "up"], check=True)
    print(flush=True)
    rng, orders = random.Random(name), open(0, "rb", buffering=0)
    settings, stalled_until, redraw_at = {"addresses": [], "round_trip": 0, "jitter": 0}, 0, 0
    queues = collections.defaultdict(collections.deque)  # By way out and the other end's address.
    while True:
        due = max(stalled_until, min((queue[0][0] for queue in queues.values() if queue), default=math.inf))
        ready, _, _ = select.select([orders, inner, outer], [], [], min(1, max(0, due - time.monotonic())))
        now = time.monotonic()
        if orders in ready:
            ready.remove(orders)
            settings |= json.loads(orders.readline() or sys.exit())
            stalled_until, redraw_at = max(stalled_until, now + settings.pop("stall", 0)), 0
        if now >= redraw_at:
            delay = settings["round_trip"] / 2 * (1 - settings["jitter"] * rng.random())
            redraw_at = now + JITTER_EVERY_SECONDS * rng.choice([1, 1, 3, 10])
        for device in ready:
            frame = os.read(device, 1 << 17)
            way_out, end = (outer, DESTINATION) if device == inner else (inner, SOURCE)
            address = socket.inet_ntoa(frame[end]) if frame[ETHERTYPE] == b"\x08\x00" else None
            queues[way_out, address].append((now + delay * (address in settings["addresses"]), frame))
        for (way_out, _), queue in queues.items():
            while queue and max(queue[0][0], stalled_until) <= now:
                os.write(way_out, queue.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1])
