"""One seed, from first agent to finished record. `check` starts it in new network, mount and pid namespaces."""

import os
import pathlib
import random
import shutil
import subprocess
import sys
import time

import features
from cases import (
    calm,
    coded,
    combinations,
    commands,
    contracts,
    council,
    crawl,
    crowd,
    delays,
    drops,
    early,
    exhaustion,
    fleets,
    mirrors,
    mounts,
    neighbours,
    orders,
    parts,
    restore,
    rollouts,
    sites,
    stalls,
    tempest,
    tiers,
    uneven,
    upgrade,
    views,
)
from cases.storm import Storm
from rig.cluster import Cluster
from rig.network import shell
from rig.record import Record

STORM_SECONDS = 20
RECOVERY_SECONDS = 30  # From the last fault until promise 5 applies again. The documents give no figure.
# These come last and draw from their own generators, so adding one changes nothing else that a seed draws.
MODULES = [crawl, rollouts, tiers, commands, fleets, council, mounts, views]
MODULES += [mirrors, uneven, coded, exhaustion, neighbours, early, restore, sites, tempest, delays, stalls, upgrade]
MODULES += [orders, parts, crowd]
DIRECTED = {module.__name__.removeprefix("cases."): module for module in MODULES}
STRETCHES = ["calms", "storms", *DIRECTED, "combinations", *features.ALL]
ON_GUESTS_ALONE = {"early", "combinations"}


def has_calms(stretches: list[str]) -> bool:
    """They come before any stretch that uses the cluster's own agents, which so learn their links."""
    return not ON_GUESTS_ALONE.issuperset(stretches)


def main(binary, next_binary, out, seed, seconds, stretches):
    shell("mount -t tmpfs -o mode=755 checker /run")
    os.umask(0o022)
    # An agent with no disk tier remembers its peers in one of these, and must not find another trial's.
    (out / "state").mkdir()
    subprocess.run(["mount", "--bind", out / "state", "/var/lib"], check=True)
    os.environ["XDG_STATE_HOME"] = str(out / "state")
    work = pathlib.Path("/run/checker")
    work.mkdir()
    # Copies that an unprivileged reader can reach.
    binary = shutil.copy(binary, work / "chainload")
    next_binary = next_binary and shutil.copy(next_binary, work / "chainload-next")
    for program in ("reader.py", "intruder.py", "ranger.py"):
        shutil.copy(pathlib.Path(__file__).parent / "rig" / program, work)
    record = Record(out / "record.jsonl")
    record.add("trial", seed=seed, seconds=seconds, unix_time=time.time())
    setting = binary, next_binary, work, out, record, random.Random(f"{seed} cluster")
    if feature := features.ALL.get(stretches[0]):
        shutil.copytree(pathlib.Path(__file__).parents[2] / "python/src", work / "packages")
        cluster = Cluster(*setting, features.MOST_AGENTS, feature.SHAPE)
        cluster.wait_until_whole()
        feature.run(cluster, random.Random(f"{seed} {stretches[0]}"), seconds * features.SHARE_OF_SECONDS)
    else:
        cluster = Cluster(*setting)
        cluster.wait_until_whole()
        course(cluster, seed, seconds, stretches)

    for node in cluster.nodes + cluster.guests:
        node.notice_trouble()
    with record.lock:
        os._exit(0)  # This is process 1, so the kernel ends everything else.


def course(cluster, seed, seconds, stretches):
    if has_calms(stretches):
        calm.run(cluster, random.Random(f"{seed} before"), "before any fault")
        contracts.run(cluster)
    if seconds and "storms" in stretches:
        storms_and_recovery(cluster, seed, seconds)
    for name, stretch in DIRECTED.items():
        if name in stretches:
            cluster.models.rng = random.Random(f"{seed} {name} models")
            with cluster.record.span("stretch", name=name):
                stretch.run(cluster, random.Random(f"{seed} {name}"))
    if seconds and "combinations" in stretches:
        cluster.models.rng = random.Random(f"{seed} combinations models")
        combinations.run(cluster, random.Random(f"{seed} combinations"), seconds)
    if has_calms(stretches):
        drops.run(cluster, random.Random(f"{seed} drops"))  # `lies.py` needs its record.


def storms_and_recovery(cluster, seed, seconds):
    storm = Storm(cluster, random.Random(f"{seed} storm"))
    storms = max(1, round(seconds / STORM_SECONDS))
    for _ in range(storms):
        storm.run(seconds / storms)
    cluster.wait_until_whole()
    time.sleep(RECOVERY_SECONDS)
    calm.run(cluster, random.Random(f"{seed} after"), "after recovery")


if __name__ == "__main__":
    main(*sys.argv[1:3], pathlib.Path(sys.argv[3]), int(sys.argv[4]), float(sys.argv[5]), sys.argv[6:])
