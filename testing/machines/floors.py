"""The least that servers can wait when many versions share storage, whatever delivers them.

Only the models' own bytes count: no headers, manifests, delays or start of a process.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class Want:
    """A node asks for a piece at a time. Different pieces have no bytes in common."""

    node: str
    rack: str
    piece: str
    size: int
    at: float


@dataclass(frozen=True)
class Rates:
    link: float
    uplink: float
    storage: float


def slowest(wants: Sequence[Want], rates: Rates) -> float:
    """Somebody waits this long, for the tightest cut: storage, a rack's uplink or a node's link."""
    cuts = [(wants, rates.storage)]
    cuts += [(behind, rates.uplink) for behind in grouped(wants, lambda want: want.rack)]
    cuts += [(behind, rates.link) for behind in grouped(wants, lambda want: want.node)]
    return max(longest_wait(behind, rate) for behind, rate in cuts)


def median(wants: Sequence[Want], rates: Rates) -> float:
    """No order of reading lets half of the nodes wait less. It may take an order that is bad for the rest."""
    nodes = grouped(wants, lambda want: want.node)
    half = math.ceil(len(nodes) / 2)
    by_links = sorted(longest_wait(own, rates.link) for own in nodes)[half - 1]
    spread = max(want.at for want in wants) - min(want.at for want in wants)
    return max(by_links, least_bytes(nodes, half) / rates.storage - spread)


def longest_wait(wants: Sequence[Want], rate: float) -> float:
    """Each piece crosses once. First come, first served makes the longest wait least."""
    firsts = [min(same, key=lambda want: want.at) for same in grouped(wants, lambda want: want.piece)]
    free_at = longest = 0.0
    for want in sorted(firsts, key=lambda want: want.at):
        free_at = max(free_at, want.at) + want.size / rate
        longest = max(longest, free_at - want.at)
    return longest


def least_bytes(nodes: list[list[Want]], count: int) -> float:
    """That give so many nodes the largest piece that each wants. It is a knapsack."""
    largest = [max(own, key=lambda want: want.size) for own in nodes]
    least = [0.0] + [math.inf] * count
    for (_, size), served in Counter((want.piece, want.size) for want in largest).items():
        least = [min(cost, least[max(0, at - served)] + size) for at, cost in enumerate(least)]
    return least[count]


def grouped(wants: Sequence[Want], key: Callable[[Want], str]) -> list[list[Want]]:
    groups = defaultdict(list)
    for want in wants:
        groups[key(want)].append(want)
    return list(groups.values())
