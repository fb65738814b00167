"""Storms with everything at once: coded weights, early readers, `--with`, sites, restores, and more faults."""

import contextlib

from cases.storm import FLAGS, STYLES, Storm
from rig import faults
from rig.load import Load

STORMS, STORM_SECONDS = 3, 20


def run(cluster, rng):
    for node in cluster.nodes:
        zone = int(node.rack.removeprefix("rack")) % 2
        node.restart_with(domain=f"zone-{zone}/{node.rack}", restore_from_peers=rng.choice([True, None]))
    cluster.wait_until_whole()
    storm = Tempest(cluster, rng)
    for _ in range(STORMS):
        storm.run(STORM_SECONDS)
    for node in cluster.nodes:
        node.restart_with()


@contextlib.contextmanager
def uneven(cluster, node, rng, versions):
    cluster.network.shape(node, rng.choice([60, 30, 12]), rng.choice([0.05, 1.5]))
    yield
    cluster.network.shape(node)


class Tempest(Storm):
    disabling = [*faults.DISABLING, faults.no_descriptors]
    lasting = [*faults.LASTING, faults.no_descriptors, uneven]
    passing = [*faults.ALL, faults.no_descriptors, faults.no_descriptors, faults.crash, uneven]

    def fresh(self, name):
        return self.cluster.models.weights(name)

    def load(self, node, version, hold, rng):
        also = [rng.choice(self.versions).ref] if rng.random() < 0.25 else []
        style, flags = rng.choice(STYLES + ["early"] * 6), rng.choice(FLAGS)
        return Load(node, version.ref, hold, style, flags, also, unprivileged=style == "early" and rng.random() < 0.5)
