"""Agents in containers that share the host's network and a state folder."""

import json
import shutil

from conftest import Agent, Cluster, known_bug, make_mutable
from test_restores import insist


def is_pinned(agent: Agent, ref: str) -> bool:
    insist(agent, "run", ref, "--", "true")
    [version] = json.loads(agent.command("ls", "--json", check=True).stdout)
    return bool(version["pinned"])


def test_a_neighbours_unpin_leaves_the_pin_of_an_agent_that_lost_its_tiers(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent(node="one", state_dir=None)

    def start_with_no_tier(name: str) -> None:
        agent.kill()
        make_mutable(agent.dir / "ram")
        shutil.rmtree(agent.dir / "ram")
        agent.argv = [f"--node={name}" if it.startswith("--node=") else it for it in agent.argv]
        agent.start()

    assert not is_pinned(agent, ref)
    agent.command("pin", ref, check=True)
    for name in "one", "two":
        start_with_no_tier(name)
        assert is_pinned(agent, ref)
    agent.command("unpin", ref, check=True)
    start_with_no_tier("one")
    with known_bug("F3e", "its pin is gone"):
        assert is_pinned(agent, ref), "its pin is gone"
