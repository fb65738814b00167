"""More one-node domains than the council has places. They load while its members fail, with etcd up and down."""

import contextlib
import signal

from cases.contracts import expect, expect_at_most, restart
from cases.fleets import fleet, shares_one_copy
from rig.etcd import SpareEtcd
from rig.load import Load, finish
from rig.record import wait_until

DOMAINS, PLACES = 26, 20
# The documents want a fleet to go on sharing, but give no figure. Domains with no planner would read 12 copies or more.
MOST_COPIES = 3
REFILL_SECONDS = 60  # A dead member's lease lasts 10 s.


def run(cluster, rng):
    """These agents have an etcd to themselves, so the seed's own fleet plays no part."""
    etcd = SpareEtcd(cluster)
    with fleet(cluster, range(10, 10 + DOMAINS), etcd=etcd.url) as nodes:
        council = seated(etcd, nodes)
        young = etcd.holders("seats", nodes)[PLACES:]
        expect(nodes[0], "the council has young members too", True, any(node in council for node in young))
        shares_one_copy(nodes, f"in {DOMAINS} domains")
        for etcd_up in (True, False):
            for case in (planners_killed, planner_frozen, oldest_dead, council_dead):
                council, seats = seated(etcd, nodes), etcd.holders("seats", nodes)
                what = f"{case.__name__}, etcd {'up' if etcd_up else 'down'}"
                cluster.record.add("fault", name=what)
                with contextlib.nullcontext() if etcd_up else etcd.down():
                    case(nodes, council, seats, what)
                    if etcd_up:
                        seated(etcd, [node for node in nodes if node.agent])
                revive(nodes)
        council = seated(etcd, nodes)
        with etcd.down():
            for node in nodes:
                restart(node, signal.SIGKILL)
            council[0].stop()
            loads_share([node for node in nodes if node.agent], "all restarted and the planner dead, etcd down")
    etcd.process.kill()


def seated(etcd, live):
    """Waits for a full council of live agents, and returns it, most senior first."""

    def full():
        council = etcd.holders("council", live)
        return len(council) == len(set(council) - {None}) == min(PLACES, len(live))

    expect(live[0], f"the council is filled from {len(live)} live domains", True, wait_until(full, REFILL_SECONDS))
    return [node for node in etcd.holders("council", live) if node]


def revive(nodes):
    for node in nodes:
        if not node.agent:
            node.start()
    for node in nodes:
        node.cluster.wait_until_whole([node, *nodes])


def loads_share(nodes, what, victims=(), then=lambda victims: None, most_copies=MOST_COPIES):
    """The victims are frozen once storage has sent a quarter of the version, and `then` may kill them."""
    cluster = nodes[0].cluster
    version = cluster.models.fresh("council")
    loads = [Load(node, version.ref) for node in nodes]
    if victims:
        wait_until(lambda: cluster.store.bytes_read(version) > version.size / 4, 60)
        freeze(victims)
        expect(nodes[0], f"the fault comes mid-load: {what}", False, all(load.holding for load in loads))
        then(victims)
    finish(loads, what)
    if most_copies:
        read = cluster.store.bytes_read(version)
        expect_at_most(nodes[0], f"the fleet goes on sharing: {what}", most_copies * version.size, read)


def freeze(nodes):
    for node in nodes:
        node.signal(signal.SIGSTOP)


def kill(nodes):
    freeze(nodes)  # So that they all go at once.
    for node in nodes:
        node.stop()


def planners_killed(nodes, council, seats, what):
    loads_share([node for node in nodes if node not in council[:3]], what, council[:3], kill)


def planner_frozen(nodes, council, seats, what):
    loads_share([node for node in nodes if node is not council[0]], what, council[:1])
    council[0].signal(signal.SIGCONT)


def oldest_dead(nodes, council, seats, what):
    kill(seats[:14])
    loads_share([node for node in nodes if node.agent], what)


def council_dead(nodes, council, seats, what):
    """Those left know of no live domain but their own, so each may read storage."""
    loads_share([node for node in nodes if node not in council], what, council, kill, most_copies=None)
