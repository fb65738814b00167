"""Domains that are paths, with names that are easy to confuse."""

import contextlib
import time

from cases.contracts import expect, expect_at_most
from rig.load import Load, finish
from rig.network import ETCD

DOMAINS = {
    "zone-a": ["zone-a/rack-1", "zone-a/rack-1", "zone-a/rack-10", "zone-a/pod/rack-1", "zone-a/pod/rack-2"],
    "zone-ab": ["zone-ab/rack-1", "zone-ab/rack-1", "zone-ab/rack-2", "zone-ab"],
}
ABOUT_ONE_COPY = 1.5  # With packets' headers and control, and well short of two.
SCALE = 2


def run(cluster, rng):
    racks = sorted({domain for domains in DOMAINS.values() for domain in domains})
    with contextlib.ExitStack() as stack:
        zones = [
            [stack.enter_context(cluster.guest(rack=10 + racks.index(domain), domain=domain)) for domain in domains]
            for domains in DOMAINS.values()
        ]
        cluster.wait_until_whole([*zones[0], *zones[1]])
        for case in (cold, held_elsewhere, chosen, cut_off):
            case(*rng.sample(zones, 2), cluster.models.fresh("sited", SCALE), rng)


def enters_once(zones, version, what):
    cluster = zones[0][0].cluster
    with contextlib.ExitStack() as stack:
        meters = [stack.enter_context(cluster.network.meter(zone)) for zone in zones]
        finish([Load(node, version.ref) for zone in zones for node in zone], what)
        for meter in meters:
            expect_at_most(zones[0][0], f"about one copy enters a site {what}", ABOUT_ONE_COPY * version.size, meter())


def cold(near, far, version, rng):
    with near[0].record.span("calm", name="sites, cold", refs=[version.ref]):
        enters_once([near, far], version, "in a cold start")


def held_elsewhere(near, far, version, rng):
    with near[0].record.span("calm", name="sites, with a holder", refs=[version.ref]):
        finish([Load(rng.choice(far), version.ref)], "with no faults")
        enters_once([near], version, "from a holder in another")


def chosen(near, far, version, rng):
    site = near[0].flags["domain"].split("/")[0]
    code = far[0].ask("prefetch", version.ref, "--domains", site, seconds=120).returncode
    got = [code, sum(node.has(version) for node in near), sum(node.has(version) for node in far)]
    expect(near[0], f"--domains {site} chooses that whole site, and no other", [0, len(near), 0], got)
    far[0].ask("prefetch", version.ref, "--cancel")


def cut_off(near, far, version, rng):
    cluster = near[0].cluster
    outside = [ETCD, *(node.ip for node in far + cluster.nodes)]
    cluster.record.add("fault", name="cut", node=near[0].name)
    with cluster.network.cut([node.ip for node in near], outside):
        time.sleep(rng.choice([0, 3]))
        finish([Load(node, version.ref) for node in near + far], "though a site is cut off from the rest and etcd")
    read = sum(cluster.store.bytes_read(version, node) for node in near)
    expect_at_most(near[0], "a site that is cut off reads about one copy", ABOUT_ONE_COPY * version.size, read)
