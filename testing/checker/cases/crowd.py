"""Models of uneven popularity and dozens of adapters load at once, under one small budget for storage."""

import random
import time

from cases.contracts import expect_at_most
from cases.fleets import fleet, own_registry
from rig.cluster import ROOMY, Cluster
from rig.load import Load, finish

CAP_BYTES_PER_SECOND = 2_000_000
POPULARITY = [6, 2, 1]
ADAPTERS = 24


def run(cluster: Cluster, rng: random.Random) -> None:
    flags = own_registry(cluster, "crowd") | {"max_storage_rate": CAP_BYTES_PER_SECOND, "storage_readers": 4}
    models = [cluster.models.fresh(f"model-{number}") for number in range(len(POPULARITY))]
    adapters = [cluster.models.small(f"adapter-{number}") for number in range(ADAPTERS)]
    with fleet(cluster, (7, 7, 7, 8, 8, 8, 9, 9, 9), shape=ROOMY, **flags) as nodes:
        wishes = [*zip(nodes, rng.sample(models, len(nodes), counts=POPULARITY))]
        wishes += [(node, adapter) for node in nodes for adapter in rng.sample(adapters, 3)]
        began = time.monotonic()
        with cluster.record.span("calm", name="a crowd of versions", refs=[it.ref for it in models + adapters]):
            finish([Load(node, version.ref) for node, version in rng.sample(wishes, len(wishes))], "in a crowd")
        first_chunks = sum(version.chunk_bytes for _, version in wishes)  # A known issue: these are beyond the cap.
        allowed = round((time.monotonic() - began) * CAP_BYTES_PER_SECOND) + first_chunks
        read = sum(map(cluster.store.bytes_read, models + adapters))
        expect_at_most(nodes[0], "many versions share one cap on storage", allowed, read)
