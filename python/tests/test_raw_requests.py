"""Requests as a script would write them to the agent's socket."""

import json
import os
import signal
import socket
from typing import Any

from conftest import Agent, Cluster, wait_until
from held_store import HeldStore


def send(agent: Agent, **request: object) -> socket.socket:
    client = socket.socket(socket.AF_UNIX)
    client.connect(str(agent.socket))
    client.sendall(json.dumps({"protocol": 1} | request).encode() + b"\n")
    return client


def reply(client: socket.socket) -> dict[str, Any]:
    with client, client.makefile() as lines:
        return next((it for it in map(json.loads, lines) if it["event"] != "progress"), {})


def test_a_mistyped_target_is_not_the_whole_fleet(cluster: Cluster) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {"w": b"weights"})
    agent.command("run", ref, "--", "true", check=True)
    for op in "command_fleet", "prefetch", "status", "history":
        said = reply(
            send(agent, op=op, action="evict", model=ref, lifetime_seconds=9, targets={"node": ["b"]})
        )
        assert said.get("kind") == "bad_request" and "`node`" in str(said)
    assert ref in agent.command("ls", "--json").stdout


def test_a_client_that_has_ceased_to_send_is_told_a_versions_files(cluster: Cluster, held: HeldStore) -> None:
    agent, ref = cluster.add_agent(store=held.url), cluster.publish("m", {"w": b"weights"})
    wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
    # So that it finds the request and its end together.
    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    client = send(agent, op="files", model=ref)
    client.shutdown(socket.SHUT_WR)
    agent.process.send_signal(signal.SIGCONT)
    assert reply(client), "no reply"
