"""Agents in containers that share the host's network and a state folder."""

import json
import shutil
import subprocess

from conftest import Agent, Cluster, known_bug, make_mutable, require
from test_restores import insist


def is_pinned(agent: Agent, ref: str) -> bool:
    insist(agent, "run", ref, "--", "true")
    [version] = json.loads(agent.command("ls", "--json", check=True).stdout)
    return bool(version["pinned"])


def restart_as(agent: Agent, name: str, keeps_its_tier: bool = False) -> None:
    """Each name has a tier of its own, at one path."""
    agent.kill()
    make_mutable(agent.dir / "ram")
    [flag] = (it for it in agent.argv if it.startswith("--node="))
    (agent.dir / "ram").rename(agent.dir / flag.removeprefix("--node="))
    if keeps_its_tier:
        (agent.dir / name).rename(agent.dir / "ram")
    shutil.rmtree(agent.dir / name, ignore_errors=True)
    agent.argv[agent.argv.index(flag)] = f"--node={name}"
    agent.start()


def pinned_as_one(cluster: Cluster) -> tuple[str, Agent]:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent(node="one", state_dir=None)
    assert not is_pinned(agent, ref)
    agent.command("pin", ref, check=True)
    return ref, agent


def test_a_neighbours_unpin_leaves_the_pin_of_an_agent_that_lost_its_tiers(cluster: Cluster) -> None:
    ref, agent = pinned_as_one(cluster)
    for name in "one", "two":
        restart_as(agent, name)
        assert is_pinned(agent, ref)
    agent.command("unpin", ref, check=True)
    restart_as(agent, "one")
    with known_bug("F3e", "its pin is gone"):
        assert is_pinned(agent, ref), "its pin is gone"


def test_it_does_if_that_agent_has_run_again_since_the_neighbour_began(cluster: Cluster) -> None:
    ref, agent = pinned_as_one(cluster)
    for name, keeps_its_tier in ("two", False), ("one", True), ("two", True):
        restart_as(agent, name, keeps_its_tier)
        assert is_pinned(agent, ref)
    agent.command("unpin", ref, check=True)
    restart_as(agent, "one")
    assert is_pinned(agent, ref)


def test_it_does_if_the_two_have_run_side_by_side(cluster: Cluster) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    ref, agent = pinned_as_one(cluster)
    (cluster.dir / "volume").mkdir()
    script = f"""
        cd {cluster.dir}; mount -n --bind node0/socket.state volume; mount -n -t tmpfs -o mode=755 own node0
        mkdir node0/socket.state; mount -n --bind volume node0/socket.state
        "$0" "$@" & trap "kill $!; wait" EXIT
        export CHAINLOAD_SOCKET={agent.socket}; "$0" run {ref} -- true; "$0" unpin {ref}
    """
    argv = [it.replace("--node=one", "--node=two") for it in agent.argv]
    subprocess.run(["unshare", "--mount", "sh", "-ec", script, *argv], check=True)
    restart_as(agent, "one")
    assert is_pinned(agent, ref)
