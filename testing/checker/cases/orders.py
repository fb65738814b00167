"""What docs/guides/operating.md promises of `ls`, `status`, `pin`, `unpin`, `evict` and `prefetch` on many nodes.

Each answer is held against what the nodes themselves list. The orders aim at rack9, which holds only guests.
"""

import contextlib
import json
import signal

from cases.contracts import expect
from rig import etcd, faults
from rig.cluster import ETCD_URL
from rig.load import Load, await_answers, finish
from rig.network import ETCD
from rig.record import wait_until

RACK = ("--domains", "rack9")
SECONDS = 90  # For one command. A silent node is called twice.


def run(cluster, rng):
    with contextlib.ExitStack() as stack:
        guests = [stack.enter_context(cluster.guest()) for _ in range(3)]
        cluster.wait_until_whole([cluster.nodes[0], *guests])
        for case in (meet_leases_and_pins, one_loses_etcd, one_is_frozen, etcd_hangs, etcd_is_emptied, target_restarts):
            case(cluster, rng.choice(cluster.nodes), rng.sample(guests, 3), rng)


def staged(cluster, asker, guests):
    version = cluster.models.fresh("ordered")
    code = asker.ask("prefetch", version.ref, *RACK, seconds=SECONDS).returncode
    expect(asker, "prefetch returns when all have it", [0, True], [code, all(node.has(version) for node in guests)])
    asker.ask("prefetch", version.ref, "--cancel")
    return version


def order(asker, verb, version, *flags):
    return asker.ask(verb, version.ref, *RACK, *flags, seconds=SECONDS).returncode


def pinned(guests, version):
    return [node.versions().get(version.ref, {}).get("pinned", False) for node in guests]


def names(nodes):
    return sorted(node.name for node in nodes)


def is_registered(node):
    return node.name in etcd.members(ETCD_URL, node.rack)


def listings_are_whole_or_warn(asker, guests, why):
    for words in (["ls", *RACK], ["status", *RACK]):
        answer = asker.ask(*words, "--json", seconds=SECONDS)
        shown = json.loads(answer.stdout or "{}")
        absent = sum(node.name in answer.stderr.partition("not counted:")[2] for node in guests)
        is_honest = shown.get("answered", len(shown.get("nodes", []))) + absent == len(guests) or answer.returncode != 0
        expect(asker, f"{words[0]} hears from every node, names it as absent, or fails, {why}", True, is_honest)


def withdraw(asker, guests, version, why):
    """Repeats `evict` until it claims success, which must then be true."""
    is_done = wait_until(lambda: order(asker, "evict", version) == 0, 120)
    left = names(node for node in guests if version.ref in node.versions())
    expect(asker, f"evict exits with 0 only once all have obeyed, {why}", [True, []], [is_done, left])


def withdraw_without(asker, guests, version, why):
    """The first of the guests is not registered."""
    answer = asker.ask("evict", version.ref, *RACK, seconds=SECONDS)
    left = names(node for node in guests[1:] if version.ref in node.versions())
    found = [answer.returncode, guests[0].name in answer.stdout, left]
    expect(asker, f"evict succeeds and names the absent node, {why}", [0, True, []], found)


def obeys_on_return(asker, node, version, why):
    has_obeyed = wait_until(lambda: is_registered(node) and version.ref not in node.versions(), 60)
    expect(asker, f"an absent node obeys on its return, {why}", True, has_obeyed)


def meet_leases_and_pins(cluster, asker, guests, rng):
    version, (leased, kept, free) = staged(cluster, asker, guests), guests
    holder = Load(leased, version.ref, hold=None)
    await_answers([holder], "with no faults")
    code = asker.ask("pin", version.ref, "--nodes", kept.name).returncode
    expect(asker, "pin reaches only its target", [0, [False, True, False]], [code, pinned(guests, version)])
    code = order(asker, "evict", version, "--dry-run")
    expect(asker, "a dry run changes nothing", [76, True], [code, free.has(version)])
    code = order(asker, "evict", version)
    expect(asker, "evict spares leases and pins", [76, True, True, False], [code, *(n.has(version) for n in guests)])
    shown = json.loads(asker.ask("ls", version.ref, *RACK, "--json").stdout)
    found = [
        shown["lacking"],
        *(sorted(row[key]) for row in shown["versions"] for key in ("whole", "leased", "pinned")),
    ]
    expect(asker, "ls names who holds what", [[free.name], names([leased, kept]), [leased.name], [kept.name]], found)
    finish([holder], "with no faults")
    expect(asker, "unpin reaches all", [0, [False] * 3], [order(asker, "unpin", version), pinned(guests, version)])
    withdraw(asker, guests, version, "with no faults")


def one_loses_etcd(cluster, asker, guests, rng):
    version, unheard, why = staged(cluster, asker, guests), cluster.models.fresh("unheard"), "when one has lost etcd"
    with cluster.network.cut([guests[0].ip], [ETCD]):
        wait_until(lambda: not is_registered(guests[0]), 60)
        listings_are_whole_or_warn(asker, guests, why)
        expect(asker, f"prefetch waits, {why}", 124, order(asker, "prefetch", unheard, "--timeout", "4"))
        asker.ask("prefetch", unheard.ref, "--cancel")
        withdraw_without(asker, guests, version, why)
    obeys_on_return(asker, guests[0], version, why)


def one_is_frozen(cluster, asker, guests, rng):
    version = staged(cluster, asker, guests)
    with faults.freeze(cluster, guests[0], rng, []):
        wait_until(lambda: not is_registered(guests[0]), 60)
        listings_are_whole_or_warn(asker, guests, "when one is frozen")
        withdraw_without(asker, guests, version, "when one is frozen")
    obeys_on_return(asker, guests[0], version, "when it was frozen")


def etcd_hangs(cluster, asker, guests, rng):
    version = staged(cluster, asker, guests)
    with faults.etcd_frozen(cluster, None, rng, []):
        for _ in range(2):  # Each waits 5 s for each of two listings, which outlasts every lease.
            listings_are_whole_or_warn(asker, guests, "while etcd hangs")
    for _ in range(20):
        listings_are_whole_or_warn(asker, guests, "just after etcd has hung")
    withdraw(asker, guests, version, "just after etcd has hung")


def etcd_is_emptied(cluster, asker, guests, rng):
    version = staged(cluster, asker, guests)
    with faults.emptied_etcd(cluster):
        pass
    for _ in range(20):
        listings_are_whole_or_warn(asker, guests, "just after etcd was emptied")
    withdraw(asker, guests, version, "just after etcd was emptied")


def target_restarts(cluster, asker, guests, rng):
    """A target cannot have the version, and is stopped while `prefetch` waits for it."""
    version, target = cluster.models.fresh("ordered"), guests[0]
    with cluster.network.cut([target.ip], [ETCD]):
        waiting = asker.begin("prefetch", version.ref, *RACK, "--timeout", str(SECONDS))
        wait_until(lambda: guests[1].has(version) and guests[2].has(version), 60)
    target.stop(rng.choice([signal.SIGTERM, signal.SIGKILL]))
    code = waiting.wait()
    target.start()
    found = [code, wait_until(lambda: target.has(version), 60)]
    expect(asker, "prefetch does without a target that has left, which stages it on its return", [0, True], found)
    asker.ask("prefetch", version.ref, "--cancel")
