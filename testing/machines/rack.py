"""A rack in one machine: each agent in a network namespace of its own, behind a shaped link.

The machine's own link is then the uplink. Other machines see only its address, so ports tell agents apart:
one to listen on, and a block to call from.
"""

FIRST_PORT = 7400
FIRST_SOURCE_PORT, SOURCE_PORTS = 16384, 512


def name(number):
    """Of the namespace, and of the machine's end of its link."""
    return f"chainload{number}"


def address(number):
    return f"198.18.{number}.2"


def inside(number):
    return ["nsenter", f"--net=/run/netns/{name(number)}"]


def source_ports(number):
    first = FIRST_SOURCE_PORT + number * SOURCE_PORTS
    return range(first, first + SOURCE_PORTS)


def wiring(number, options):
    """Lines for `ip`: outside the namespace, and then inside it."""
    gateway = f"198.18.{number}.1"
    outer = [
        f"netns add {name(number)}",
        f"link add {name(number)} {options} type veth peer name eth0 netns {name(number)} {options}",
        f"address add {gateway}/24 dev {name(number)}",
        f"link set {name(number)} up",
    ]
    inner = [
        "link set lo up",
        f"address add {address(number)}/24 dev eth0",
        "link set eth0 up",
        f"route add default via {gateway}",
    ]
    return outer, inner


def translation(table, host, device):
    """Lines for `nft`."""
    lines = [
        f"add chain {table} arriving {{ type nat hook prerouting priority -100; }}",
        f"add chain {table} leaving {{ type nat hook postrouting priority 100; }}",
    ]
    for number in range(host.agents):
        ports = source_ports(number)
        lines += [
            f"add rule {table} arriving ip daddr {host.address} tcp dport {FIRST_PORT + number} "
            f"dnat to {address(number)}",
            f"add rule {table} leaving oifname {device} ip saddr {address(number)} ip protocol tcp "
            f"snat to {host.address}:{ports[0]}-{ports[-1]}",
        ]
    return lines
