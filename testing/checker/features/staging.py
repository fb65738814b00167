"""Rollouts that replace and cancel each other, by labels, in part and with shares."""

import functools
import json
import random
from collections.abc import Iterator

from cases.contracts import expect
from features.bustle import Bustle, any_node, label, scopes
from features.calls import LIES as COMMON_LIES
from features.calls import Write, calls, confirmed, false_share, next_looks, possible, told, was_struck
from judge import History
from rig.cluster import ROOMY, Cluster, Node
from rig.console import call, look
from rig.load import PATIENCE_SECONDS
from rig.record import wait_until

SHAPE = ROOMY
Whole = dict[str, list[str]]  # The targets of each rollout of a whole version to memory.


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    label(cluster, rng)
    whole: Whole = {}
    asker, lines = cluster.nodes[0], dict(zip(("one", "two", "three"), rng.sample(list(scopes(cluster)), 3)))
    for _ in range(2):
        wait_until(lambda: start(asker, whole, "first", ("--select=pool=a",), 100, []), PATIENCE_SECONDS)
        wait_until(lambda: call(asker, "status", "--json")["code"] == 0, PATIENCE_SECONDS)
    Bustle(cluster, rng).beside([functools.partial(turn, cluster, whole, *line) for line in lines.items()], seconds)

    def lacking() -> list:
        listed = {it["model"] for it in json.loads(asker.ask("status", "--json").stdout or "{}").get("rollouts", [])}
        wanted = [(ref, node) for ref in listed & whole.keys() for node in cluster.nodes if node.name in whole[ref]]
        return [(ref, node.name) for ref, node in wanted if not node.versions().get(ref, {}).get("ready")]

    if not wait_until(lambda: not lacking(), PATIENCE_SECONDS):
        expect(asker, "every live rollout is staged in the end", [], lacking())


def start(asker: Node, whole: Whole, name: str, scope: tuple[str, ...], share: int, flags: list[str]) -> str:
    """Returns the version, if the command succeeded."""
    version, targets = asker.cluster.models.small(name), scopes(asker.cluster)[scope]
    size = len(version.files["a.bin"]) if "--only=a.bin" in flags else version.size
    tier = "disk" if "--tier=disk" in flags else "ram"
    if (size, tier) == (version.size, "ram"):
        whole[version.ref] = targets
    flags = [*scope, *flags, *[f"--at-least={share}%"] * (share < 100)]
    facts = {"ref": version.ref, "targets": targets, "share": share, "tier": tier, "bytes": size}
    answer = call(asker, "prefetch", version.ref, *flags, **facts)
    look(asker.cluster.nodes)
    return version.ref if answer["code"] == 0 else ""


def turn(cluster: Cluster, whole: Whole, name: str, scope: tuple[str, ...], rng: random.Random) -> None:
    """An operator keeps to one name, tier and set of targets, so each rollout replaces its last."""
    flags, share = rng.choice([(["--detach"], 100), (["--timeout=4"], 100), (["--timeout=4"], 50)])
    flags += ["--tier=disk"] * (name == "two") + ["--only=a.bin"] * (rng.random() < 0.3)
    ref = start(any_node(cluster, rng), whole, name, scope, share, flags)
    if ref and rng.random() < 0.3:
        call(any_node(cluster, rng), "prefetch", ref, "--cancel", ref=ref)
    call(any_node(cluster, rng), "status", "--json")


def staged_means_staged(history: History) -> Iterator[str]:
    """A node that has restarted is left out: it may have lost its memory, or not have verified it yet."""
    for done in confirmed(history, "prefetch"):
        if not {"--detach", "--cancel"} & {*done["words"]}:
            lacking = [
                it["node"]
                for it in next_looks(history, done)
                if it["versions"].get(done["ref"], {"tiers": {}})["tiers"].get(done["tier"], 0) < done["bytes"]
                and not was_struck(history, it["node"], ("reboot", "crash"), done["since"], it["t"])
            ]
            yield from false_share(done, lacking)


def only_targets_stage(history: History) -> Iterator[str]:
    """And they stage no more than the part. A mark that has rotted on disk counts as a chunk until that is read."""
    rollouts = {it["ref"]: it for it in calls(history, "prefetch") if "targets" in it}
    for seen in history.of["look"]:
        fates = [it["fate"] for it in history.of["disk"] if it["node"] == seen["node"] and it["t"] < seen["t"]]
        for ref in seen["versions"].keys() & rollouts.keys():
            most = rollouts[ref]["bytes"] if seen["node"] in rollouts[ref]["targets"] else 0
            sizes = seen["versions"][ref]["tiers"] | ({"disk": 0} if most and "rotten" in fates else {})
            if any(size > most for size in sizes.values()):
                yield f"{told(rollouts.pop(ref))}: {seen['node']} had {seen['versions'][ref]} at t={seen['t']}"


def the_last_rollout_counts(history: History) -> Iterator[str]:
    """A confirmed rollout is listed until it is replaced or cancelled, and then never again. Emptying etcd ends it."""
    for name in {it["ref"].split("@")[0] for it in calls(history, "prefetch")}:
        mine = [it for it in calls(history, "prefetch") if it["ref"].startswith(f"{name}@")]
        writes = [Write(it["since"], it["t"], it["ref"] if "targets" in it else None, it["code"] == 0) for it in mine]
        for status in confirmed(history, "status"):
            allowed = possible(writes, None, status["since"], status["t"])
            since = min((it.since for it in writes if it.value in allowed), default=0)
            allowed |= {None for it in history.of["etcd_emptied"] if since <= it["t"] <= status["t"]}
            listed = [it["model"] for it in json.loads(status["out"])["rollouts"] if it["model"].startswith(f"{name}@")]
            if len(listed) > 1 or (listed or [None])[0] not in allowed:
                yield f"{told(status)}: it listed {listed}, and not one of {allowed}"


def stage_elsewhere(history: History) -> None:
    done = confirmed(history, "prefetch")[0]
    seen = next(it for it in history.of["look"] if it["node"] not in done["targets"])
    seen["versions"][done["ref"]] = {"tiers": {"ram": 1}}


LIES = [
    *COMMON_LIES,
    (staged_means_staged, lambda h: next_looks(h, confirmed(h, "prefetch")[0])[0]["versions"].clear()),
    (only_targets_stage, stage_elsewhere),
    (only_targets_stage, lambda h: confirmed(h, "prefetch")[0].update(bytes=1)),
    (the_last_rollout_counts, lambda h: confirmed(h, "status")[0].update(out='{"rollouts": []}')),
    (the_last_rollout_counts, lambda h: confirmed(h, "status")[1].update(out=confirmed(h, "status")[0]["out"])),
]
