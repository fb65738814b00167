"""Servers that follow a tag, under steady requests. The engine is a stand-in; the middleware is real."""

import functools
import http.client
import json
import os
import random
import struct
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Optional

from cases.contracts import expect
from features.bustle import GentleBustle
from features.calls import LIES as COMMON_LIES
from features.calls import calls
from judge import History
from rig.cluster import Cluster, Node
from rig.console import call
from rig.load import PATIENCE_SECONDS, PYTHON
from rig.models import KIB
from rig.record import wait_until

SHAPE = (0, 15, 0)
NAME, VALUES = "served", 100_000


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    tagged: list[str] = []
    move(cluster, tagged, rng)
    ports = {node: serve(node) for node in rng.sample(cluster.nodes, 3)}
    for server in ports.items():
        ask(*server)
    clients = [lambda _, server=server: ask(*server) for server in ports.items()] * 2
    GentleBustle(cluster, rng).beside([functools.partial(move, cluster, tagged), *clients], seconds)
    move(cluster, tagged, rng)
    for node, port in ports.items():

        def has_followed(node: Node = node, port: int = port) -> bool:
            leased = [ref for ref, it in node.versions().items() if it["leased"] and ref.startswith(NAME)]
            return ask(node, port) == tagged[-1] and leased == tagged[-1:]

        expect(node, f"{node.name} serves and leases just the last version", True, wait_until(has_followed, 180))


def move(cluster: Cluster, tagged: list[str], rng: random.Random) -> None:
    """To a version whose every weight is one number. A number that comes again is a rollback."""
    weight = rng.randint(1, 12)
    header = json.dumps({"w": {"dtype": "F64", "shape": [VALUES], "data_offsets": [0, 8 * VALUES]}}).encode()
    shard = len(header).to_bytes(8, "little") + header + struct.pack("<d", weight) * VALUES
    tagged.append(cluster.models.publish(NAME, {"config.json": b"{}", "model.safetensors": shard}, 64 * KIB).ref)
    call(cluster.nodes[0], "tag", tagged[-1], "prod", ref=tagged[-1], weight=weight)
    time.sleep(rng.uniform(0, 1.5))


def serve(node: Node) -> int:
    cluster = node.cluster
    command = [cluster.binary, "run", f"{NAME}:prod", f"--socket={node.socket}", "--follow", "--poll-interval=100ms"]
    command += ["--", PYTHON, Path(__file__).parents[1] / "rig/engine.py", "vllm", "serve", "{}"]
    command += ["--port=0", f"--served-model-name={NAME}"]
    env = os.environ | {"PYTHONPATH": str(cluster.work / "packages")}
    with open(cluster.logs / f"{node.name}-server.log", "w") as log:
        return int(subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=log).stdout.readline())


def ask(node: Node, port: int) -> Optional[str]:
    since = node.record.now()
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/completions", b"{}", PATIENCE_SECONDS) as reply:
            ref, said = reply.headers["X-Model-Version"], json.load(reply)["choices"][0]["logprobs"]["token_logprobs"]
    except (OSError, ValueError, http.client.HTTPException) as error:
        ref, said = None, [repr(error)]
    node.record.add("answer", since=since, node=node.name, ref=ref, said=said)
    return ref


def answers_are_of_one_version(history: History) -> Iterator[str]:
    """No request fails. Both workers and the prefix cache have the version that is named, which has been tagged."""
    first_moves = {it["ref"]: it for it in reversed(calls(history, "tag"))}
    for answer in history.of["answer"]:
        tagged = first_moves.get(answer["ref"])
        if not tagged or answer["t"] < tagged["since"] or set(answer["said"]) != {tagged["weight"]}:
            yield str(answer)


LIES = [
    *COMMON_LIES,
    (answers_are_of_one_version, lambda h: h.of["answer"][0]["said"].append(0)),
    (answers_are_of_one_version, lambda h: h.of["answer"][0].update(ref=None)),
    (answers_are_of_one_version, lambda h: h.of["answer"][0].update(t=0)),
]
