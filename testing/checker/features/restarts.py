"""`history`, held against the loads that the readers themselves saw."""

import functools
import json
import random
from collections.abc import Iterator

from features.bustle import Bustle, any_node
from features.calls import LIES as COMMON_LIES
from features.calls import calls, confirmed, told, was_struck
from judge import History
from rig.cluster import ROOMY, Cluster
from rig.console import call
from rig.load import PATIENCE_SECONDS, Load, finish
from rig.record import wait_until

SHAPE = ROOMY
ROUNDING_SECONDS = 0.25  # A record's times are right to a fifth of a second.


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    ref = restart_some(cluster, rng)
    for node in cluster.nodes:
        node.restart_with()
    cluster.wait_until_whole()
    wait_until(lambda: ask(cluster, ref, rng), PATIENCE_SECONDS)
    Bustle(cluster, rng).beside([functools.partial(turn, cluster)], seconds)


def restart_some(cluster: Cluster, rng: random.Random) -> str:
    ref = cluster.models.small(f"restarted-{rng.getrandbits(32)}").ref
    finish([Load(node, ref) for node in {any_node(cluster, rng) for _ in cluster.nodes}], "in a storm")
    return ref


def ask(cluster: Cluster, ref: str, rng: random.Random) -> bool:
    return call(any_node(cluster, rng), "history", ref.split("@")[0], "--since=1h", "--json", ref=ref)["code"] == 0


def turn(cluster: Cluster, rng: random.Random) -> None:
    ask(cluster, restart_some(cluster, rng), rng)


def history_is_true(history: History) -> Iterator[str]:
    """It makes up no load, size or wait. If it succeeds, it leaves out none, but for what a crash may lose."""
    for done in (it for it in calls(history, "history") if it["out"] and it["code"] is not None):
        loads = {it["asked"]["node"]: it for it in history.loads if it["asked"]["ref"] == done["ref"]}
        listed = {it["node"]: it["loads"] for it in json.loads(done["out"])["servers"]}
        for node, record in ((node, record) for node, records in listed.items() for record in records):
            if node not in loads or record["model"] != done["ref"]:
                yield f"{told(done)}: nobody on {node} asked for {record['model']}"
            elif record["last_byte_at"] is not None and "first" in loads[node]:
                wait = loads[node]["first"]["t"] - loads[node]["asked"]["t"] + ROUNDING_SECONDS
                if record["total_bytes"] != history.size(done["ref"]) or record["last_byte_at"] > wait:
                    yield f"{told(done)}: the reader on {node} waited under {wait:.2f} s, against {record}"
        for node, load in loads.items() if done["code"] == 0 else ():
            is_told = any(record["last_byte_at"] is not None for record in listed.get(node, []))
            may_be_lost = was_struck(history, node, ("crash", "reboot"), load["asked"]["t"], done["t"])
            if "first" in load and not is_told and not may_be_lost:
                yield f"{told(done)}: it lacks the load that {node} served"


def retell(history: History, node: str = "", **lie: object) -> None:
    done = confirmed(history, "history")[0]
    answer = json.loads(done["out"])
    server = answer["servers"][0]
    server["node"] = node or server["node"]
    server["loads"][0].update(lie)
    done["out"] = json.dumps(answer)


LIES = [
    *COMMON_LIES,
    (history_is_true, lambda h: retell(h, node="doctored")),
    (history_is_true, lambda h: retell(h, total_bytes=1)),
    (history_is_true, lambda h: retell(h, last_byte_at=1000)),
    (history_is_true, lambda h: retell(h, last_byte_at=None)),
]
