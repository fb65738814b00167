"""A command for the fleet does just what its words say."""

import json
import os
from typing import Any

from conftest import Agent, Cluster, wait_until
from held_store import HeldStore


def rollouts(agent: Agent) -> list[Any]:
    return [it["model"] for it in json.loads(agent.command("status", "--json").stdout)["rollouts"]]


def test_a_pin_vouches_for_no_name(cluster: Cluster) -> None:
    ref, agent = cluster.publish("llama", {"w": b"weights"}), cluster.add_agent()
    wrong, alias = ref.replace("llama", "qwen"), cluster.index(cluster.store / "llama", name="alias")
    agent.command("run", ref, "--", "true", check=True)
    assert agent.command("pin", wrong).returncode == 66
    assert agent.command("run", wrong, "--", "true").returncode == 66
    agent.command("pin", alias, check=True)


def test_the_digits_that_status_shows_still_name_a_version_that_is_withdrawn(cluster: Cluster) -> None:
    ref, asked, holder = cluster.publish("m", {"w": b"weights"}), cluster.add_agent(), cluster.add_agent()
    wait_until(lambda: asked.command("status").stdout.startswith("2 nodes"))
    holder.command("prefetch", ref, "--nodes=node1", check=True)
    for record in cluster.store.glob(".chainload/versions/*"):
        record.unlink()
    for verb, flag in ("prefetch", "--cancel"), ("ls", "--fleet"), ("evict", "--fleet"):
        asked.command(verb, ref[:14], flag, check=True)
    assert json.loads(holder.command("ls", "--json").stdout) == []


def test_a_sites_name_is_the_same_with_a_slash(cluster: Cluster) -> None:
    agent = cluster.add_agent("z/rack")
    wait_until(lambda: agent.command("status").returncode == 0)
    for site in "z/", "z":
        ref = cluster.publish("m", {"w": site.encode()})
        agent.command("prefetch", ref, "--domains", site, check=True)
    assert rollouts(agent) == [ref]


def test_a_cancellation_for_one_tier_and_a_replacement_with_no_files_are_refused(cluster: Cluster) -> None:
    good, agent = cluster.publish("m", {"w": b"good"}), cluster.add_agent()
    wait_until(lambda: agent.command("status").returncode == 0)
    agent.command("prefetch", good, check=True)
    assert agent.command("prefetch", good, "--cancel", "--tier=disk").returncode == 2
    bad = cluster.publish("m", {"w": b"bad"})
    (cluster.store / "m/w").unlink()
    assert agent.command("prefetch", bad).returncode == 65
    assert rollouts(agent) == [good]
    agent.command("prefetch", good, "--cancel", env=os.environ | {"CHAINLOAD_TIER": "ram"}, check=True)


def test_a_reader_that_storage_has_stalled_stops_no_rollout(cluster: Cluster, held: HeldStore) -> None:
    stalled, other = (
        cluster.publish("stalled", {"w.bin": b"weights"}),
        cluster.publish("other", {"config.json": b"{}"}),
    )
    agent = cluster.add_agent(store=held.url)
    reader = agent.spawn("run", stalled, "--", "true")
    wait_until(lambda: stalled in agent.command("ls", "--json").stdout)
    agent.command("prefetch", other, "--timeout=60", check=True)
    assert reader.poll() is None
