"""Rate limits by tc, and counts by nftables of the bytes that arrive from each machine."""

import json
import subprocess
from collections import Counter
from pathlib import Path

import rack

# The kernel queues only what leaves a device, so what arrives is sent through this one.
INWARD = "chainload-in"
TABLE = "ip chainload_bench"


def shape(fleet, args):
    """Limit this machine's link, and start counting its traffic."""
    unshape(fleet, args)
    device = device_of(fleet)
    # At scaled-down rates, a 64 KB burst of segments would fill much of a queue by itself.
    mtu = mtu_of(device)
    options = f"mtu {mtu} gso_max_segs {max(1, int(args.link * 2000) // mtu)}"
    batch("ip", [f"link set {device} {options}"])
    if fleet.me.role == "storage":
        batch("tc", storage_limits(device, fleet.having("agents"), args.storage, args.storage_each))
    elif fleet.me.role == "agents":
        mb_s = args.uplink if fleet.me.is_rack else args.link
        batch("ip", [f"link add {INWARD} mtu {mtu} type ifb", f"link set {INWARD} up"])
        redirect = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {INWARD}"
        inward = [f"qdisc add dev {device} ingress", f"filter add dev {device} ingress {redirect}"]
        batch("tc", [*link_limit(device, mtu, mb_s), *link_limit(INWARD, mtu, mb_s), *inward])
        batch("nft", counting_rules(device))
    if fleet.me.is_rack:
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        batch("nft", rack.translation(TABLE, fleet.me, device))
        for number in range(fleet.me.agents):
            outer, inner = rack.wiring(number, options)
            batch("ip", outer)
            batch("ip", inner, rack.inside(number))
            batch("tc", link_limit(rack.name(number), mtu, args.link))
            batch("tc", link_limit("eth0", mtu, args.link), rack.inside(number))


def unshape(fleet, _args):
    """Undo `shape`."""
    device = device_of(fleet)
    namespaces = [rack.name(number) for number in range(fleet.me.agents)]
    for command in (
        f"tc qdisc del dev {device} root",
        f"tc qdisc del dev {device} ingress",
        f"ip link set {device} gso_max_segs 65535",
        f"ip link del {INWARD}",
        f"nft delete table {TABLE}",
        *(f"ip {kind} del {name}" for name in namespaces for kind in ("link", "netns")),
    ):
        subprocess.run(command.split(), stderr=subprocess.DEVNULL, check=False)


def change_rate(fleet, mb_s):
    """Changes a shaped link without dropping what it has queued."""
    for device in (device_of(fleet), INWARD):
        batch("tc", link_classes("change", device, mtu_of(device), mb_s))


def received(fleet):
    """Bytes so far, by the sender's domain or service. Senders would count what their queues drop, too."""
    names = {host.address: host.domain or host.role for host in fleet.hosts}
    listed = json.loads(output("nft", "-j", f"list set {TABLE} senders"))["nftables"][-1]["set"]
    counts = Counter()
    for sender in listed.get("elem", []):
        counts[names.get(sender["elem"]["val"], "other")] += sender["elem"]["counter"]["bytes"]
    return counts


def link_limit(device, mtu, mb_s):
    """Packets under 256 bytes jump the queue: at full scale, no ACK waits 100 ms behind data."""
    queue = max(512 << 10, int(mb_s * 1e5))
    return [
        f"qdisc add dev {device} root handle 1: htb default 20",
        *link_classes("add", device, mtu, mb_s),
        f"qdisc add dev {device} parent 1:10 bfifo limit {queue}",
        f"qdisc add dev {device} parent 1:20 bfifo limit {queue}",
        f"filter add dev {device} parent 1: protocol ip u32 match u16 0 0xff00 at 2 flowid 1:10",
    ]


def link_classes(verb, device, mtu, mb_s):
    return [
        f"class {verb} dev {device} parent 1: classid 1:1 {htb(mtu, mb_s, mb_s)}",
        f"class {verb} dev {device} parent 1:1 classid 1:10 {htb(mtu, mb_s / 2, mb_s)} prio 0",
        f"class {verb} dev {device} parent 1:1 classid 1:20 {htb(mtu, mb_s / 2, mb_s)} prio 1",
    ]


def storage_limits(device, hosts, total, each):
    readers = []
    for host in hosts:
        for number in range(host.agents):
            ports = f" match ip dport {rack.source_ports(number)[0]} {0x10000 - rack.SOURCE_PORTS:#x}"
            readers.append(f"match ip dst {host.address}{ports if host.is_rack else ''}")
    # A class may always use what it is assured, so those shares must add up to less than the total.
    assured, mtu = min(each, total / len(readers)) / 10, mtu_of(device)
    lines = [
        f"qdisc add dev {device} root handle 1: htb",
        f"class add dev {device} parent 1: classid 1:1 {htb(mtu, total, total)}",
    ]
    for number, reader in enumerate(readers, 2):
        lines += [
            f"class add dev {device} parent 1:1 classid 1:{number:x} {htb(mtu, assured, each)}",
            # One priority holds only about 2,000 filters.
            f"filter add dev {device} parent 1: prio {1 + number // 1000} protocol ip "
            f"u32 {reader} flowid 1:{number:x}",
        ]
    return lines


def htb(mtu, assured, ceiling):
    """Bursts of 10 ms or two packets: enough to make up for a late timer, too few to beat the floor."""
    burst = max(2 * mtu, int(ceiling * 1e4))
    rates = f"rate {assured * 8e6:.0f}bit ceil {ceiling * 8e6:.0f}bit"
    return f"htb {rates} burst {burst} cburst {burst} quantum {mtu}"


def counting_rules(device):
    return [
        f"add table {TABLE}",
        f"add set {TABLE} senders {{ type ipv4_addr; flags dynamic; }}",
        f"add chain {TABLE} counting {{ type filter hook prerouting priority 0; }}",
        f"add rule {TABLE} counting iifname {device} add @senders {{ ip saddr counter }}",
    ]


def device_of(fleet):
    devices = json.loads(output("ip", "-j", "address"))
    return next(
        it["ifname"] for it in devices if any(a["local"] == fleet.me.address for a in it["addr_info"])
    )


def mtu_of(device):
    return int(Path(f"/sys/class/net/{device}/mtu").read_text())


def batch(tool, lines, prefix=()):
    flag = "-f" if tool == "nft" else "-batch"
    subprocess.run([*prefix, tool, flag, "-"], input="\n".join(lines) + "\n", text=True, check=True)


def output(*command):
    return subprocess.check_output(command, text=True)
