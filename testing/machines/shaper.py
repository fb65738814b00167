"""How a link is limited, as lines for `tc -batch`. The black-box checker uses this too."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Shape:
    """One direction of a link. The rate is in bytes a second, and the sizes in bytes."""

    rate: float
    queue: int
    burst: int
    # Packets under 256 bytes pass the queue. Scaled down, it is 100 ms long, and no real ACK waits that long.
    small_first: bool = False

    def install(self, device):
        if not self.small_first:
            return self.change(device)
        return [
            f"qdisc add dev {device} root handle 1: htb default 20",
            *self.classes("add", device),
            f"qdisc add dev {device} parent 1:10 bfifo limit {self.queue}",
            f"qdisc add dev {device} parent 1:20 bfifo limit {self.queue}",
            f"filter add dev {device} parent 1: protocol ip u32 match u16 0 0xff00 at 2 flowid 1:10",
        ]

    def change(self, device):
        """Keeps what is queued."""
        if self.small_first:
            return self.classes("change", device)
        bucket = f"rate {self.rate * 8:.0f}bit burst {self.burst} limit {self.queue}"
        return [f"qdisc replace dev {device} root tbf {bucket}"]

    def classes(self, verb, device):
        whole, half = (htb(assured, self.rate, self.burst) for assured in (self.rate, self.rate / 2))
        return [
            f"class {verb} dev {device} parent 1: classid 1:1 {whole}",
            f"class {verb} dev {device} parent 1:1 classid 1:10 {half} prio 0",
            f"class {verb} dev {device} parent 1:1 classid 1:20 {half} prio 1",
        ]


def burst(rate, mtu):
    """10 ms or two packets: enough to make up for a late timer, too little to beat the floor."""
    return max(2 * mtu + 200, int(rate / 100))


def shared(device, mtu, total, each, matches):
    """A link whose users, each known by a `u32` match, have a limit of their own too."""
    # A class may always use what it is assured, so those shares must add up to less than the total.
    assured = min(each, total / len(matches)) / 10
    lines = [
        f"qdisc add dev {device} root handle 1: htb",
        f"class add dev {device} parent 1: classid 1:1 {htb(total, total, burst(total, mtu))}",
    ]
    for number, match in enumerate(matches, 2):
        lines += [
            f"class add dev {device} parent 1:1 classid 1:{number:x} {htb(assured, each, burst(each, mtu))}",
            # One priority holds only about 2,000 filters.
            f"filter add dev {device} parent 1: prio {1 + number // 1000} protocol ip "
            f"u32 {match} flowid 1:{number:x}",
        ]
    return lines


def htb(assured, ceiling, burst):
    rates = f"rate {assured * 8:.0f}bit ceil {ceiling * 8:.0f}bit"
    return f"htb {rates} burst {burst} cburst {burst} quantum {min(burst // 2, 200_000)}"
