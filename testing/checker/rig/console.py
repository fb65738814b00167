"""An operator's commands, each put on record with its answer."""

import json
import os
import signal
import subprocess
from typing import Any

from rig.cluster import Node
from rig.load import PATIENCE_SECONDS


def call(
    node: Node, verb: str, *words: object, kill_after: float = PATIENCE_SECONDS, **facts: object
) -> dict[str, Any]:
    """`facts` are for the judge. The code is None if the command was killed, and so may or may not have acted."""
    cluster, since = node.cluster, node.record.now()
    texts = [str(word) for word in words]
    env = os.environ | {"CHAINLOAD_SOCKET": str(node.socket), "CHAINLOAD_STORE": str(cluster.store.root)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    process = subprocess.Popen([cluster.binary, verb, *texts], env=env, text=True, start_new_session=True, **pipes)
    try:
        (out, err), code = process.communicate(timeout=kill_after), process.returncode
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        (out, err), code = process.communicate(), None
    answer = {"code": code, "out": out, "err": err, "has_hung": code is None and kill_after >= PATIENCE_SECONDS}
    node.record.add("call", since=since, node=node.name, verb=verb, words=texts, **answer, **facts)
    return answer


def look(nodes: list[Node]) -> None:
    """Records what each node lists of itself. Those under a fault are passed over, so as not to wait for them."""
    for node in nodes:
        since = node.record.now()
        if not node.struck and (listed := node.ask("ls", "--json")).returncode == 0:
            versions = {it["model"]: it for it in json.loads(listed.stdout)}
            kept = {ref: {key: it[key] for key in ("ready", "pinned", "tiers")} for ref, it in versions.items()}
            node.record.add("look", since=since, node=node.name, versions=kept)
