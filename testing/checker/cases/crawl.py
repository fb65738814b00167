"""One healthy loader beside one crawling node, in each role that could make the healthy one wait at its pace."""

import time

from cases.contracts import expect
from rig import faults
from rig.cluster import ETCD_URL
from rig.etcd import holders
from rig.load import Load, finish
from rig.record import wait_until

CRAWL_MBIT = 1  # A version takes 47 s at this rate.
# Promise 6, for a version that storage delivers in 1 s. testing/sim/tests/sim/crawl.rs plays these cases too.
LIMIT_SECONDS = 10


def run(cluster, rng):
    seniors = senior_agents(cluster)

    def races(etcd):
        for role, place in CASES:
            crawler, healthy = place(cluster.nodes, seniors, rng)
            race(crawler, healthy, role, f"{role.__name__}, {place.__name__} ({crawler.name}), etcd {etcd}", rng)

    races("up")
    with faults.no_etcd(cluster, None, rng, []):
        races("down")
    cluster.wait_until_whole()


def race(crawler, healthy, role, what, rng):
    cluster = healthy.cluster
    version = cluster.models.fresh("crawl")
    others = role(crawler, healthy, version, rng)
    load = Load(healthy, version.ref)
    load.note("timed", seconds=LIMIT_SECONDS, what=what)
    if not wait_until(lambda: load.holding or load.ended, LIMIT_SECONDS):
        healthy.describe()
        wait_until(lambda: load.holding or load.ended, LIMIT_SECONDS)  # To show by how much it missed.
    cluster.network.shape(crawler)
    finish([load, *others], "once the crawling link has recovered")


def senior_agents(cluster):
    """Each rack's, from the council in etcd, with the fleet's most senior first."""
    council, seats = (holders(ETCD_URL, kind, cluster.nodes) for kind in ("council", "seats"))
    got = [sorted(node.rack for node in council), set(council) == set(seats)]
    racks = sorted({node.rack for node in cluster.nodes})
    expect(council[0], "the council of a small fleet is every rack's senior agent", [racks, True], got)
    return council


# Roles: each slows the crawler, and returns the loads that it leaves running.


def idle(crawler, healthy, version, rng):
    crawler.cluster.network.shape(crawler, CRAWL_MBIT)
    return []


def fellow_loader(crawler, healthy, version, rng):
    idle(crawler, healthy, version, rng)
    load = Load(crawler, version.ref)
    time.sleep(rng.choice([0, 0.3, 2]))
    return [load]


def fellow_loader_with_a_copy_elsewhere(crawler, healthy, version, rng):
    holder = rng.choice([node for node in crawler.cluster.nodes if node.rack != crawler.rack])
    finish([Load(holder, version.ref)], "before any link crawls")
    return fellow_loader(crawler, healthy, version, rng)


def loader_of_another_version(crawler, healthy, version, rng):
    return fellow_loader(crawler, healthy, crawler.cluster.models.fresh("other"), rng)


def only_holder(crawler, healthy, version, rng):
    finish([Load(crawler, version.ref)], "before any link crawls")
    return idle(crawler, healthy, version, rng)


# Places: each returns the crawler and the healthy node.


def with_mate(crawler, nodes, rng):
    return crawler, rng.choice([node for node in nodes if node.rack == crawler.rack and node is not crawler])


def junior_in_its_rack(nodes, seniors, rng):
    return with_mate(rng.choice([node for node in nodes if node not in seniors]), nodes, rng)


def senior_in_its_rack(nodes, seniors, rng):
    return with_mate(rng.choice(seniors[1:]), nodes, rng)


def senior_in_the_fleet(nodes, seniors, rng):
    return with_mate(seniors[0], nodes, rng)


def in_another_rack(nodes, seniors, rng):
    crawler = rng.choice(nodes)
    return crawler, rng.choice([node for node in nodes if node.rack != crawler.rack])


CASES = [
    (fellow_loader, junior_in_its_rack),
    (fellow_loader, senior_in_its_rack),
    (fellow_loader, in_another_rack),
    (fellow_loader_with_a_copy_elsewhere, junior_in_its_rack),
    (fellow_loader_with_a_copy_elsewhere, senior_in_its_rack),
    (only_holder, junior_in_its_rack),
    (only_holder, in_another_rack),
    (loader_of_another_version, senior_in_its_rack),
    (loader_of_another_version, senior_in_the_fleet),
    (idle, senior_in_the_fleet),
]
