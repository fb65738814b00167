"""Where the fleet lags behind what `apply` has declared."""

import json
import os
import shutil
import signal

from conftest import Agent, Cluster, known_bug, wait_until


def apply(agent: Agent, models: str, *flags: str) -> int:
    (agent.dir / "models.toml").write_text(f"models = [{models}]")
    return agent.command("apply", agent.dir / "models.toml", *flags).returncode


def pinned(agent: Agent) -> list[str]:
    listed = json.loads(agent.command("ls", "--json", check=True).stdout)
    return [it["model"] for it in listed if it["pinned"]]


def test_a_declared_tag_is_followed_to_where_a_restore_has_put_it(cluster: Cluster) -> None:
    first, second = (cluster.publish("m", {it: b"weights"}) for it in "ab")
    tags, backup = cluster.store / ".chainload/tags", cluster.dir / "backup"
    cluster.command("tag", first, "prod", "--store", cluster.store, check=True)
    shutil.copytree(tags, backup)
    cluster.command("tag", second, "prod", "--store", cluster.store, check=True)
    agent = cluster.add_agent()
    assert apply(agent, '{ model = "m:prod", pin = true }') == 0

    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    shutil.rmtree(tags)
    backup.rename(tags)
    agent.process.send_signal(signal.SIGCONT)
    wait_until(lambda: first in pinned(agent) or "store was restored" in agent.command("status").stdout)
    with known_bug("F200", "it is not followed"):
        assert first in pinned(agent), "it is not followed"


def test_a_declared_tag_is_followed_though_its_version_went_while_the_agents_were_off(
    cluster: Cluster,
) -> None:
    first, second = (cluster.publish("m", {it: b"weights"}) for it in "ab")
    cluster.command("tag", first, "prod", "--store", cluster.store, check=True)
    agent = cluster.add_agent()
    assert apply(agent, '{ model = "m:prod", pin = true }') == 0

    agent.kill()
    cluster.command("tag", second, "prod", "--store", cluster.store, check=True)
    for record in (cluster.store / ".chainload/versions").glob(f"{first}*"):
        record.unlink()
    agent.start()
    wait_until(lambda: pinned(agent) == [second])
    assert apply(agent, '{ model = "m:prod", pin = true }') == 0


def test_apply_succeeds_only_once_a_dropped_pin_is_released(cluster: Cluster) -> None:
    model = cluster.publish("m", {"w": b"weights"})
    own, other = cluster.add_agent(), cluster.add_agent()
    wait_until(lambda: own.command("status").stdout.startswith("2 nodes"))
    assert apply(own, f'{{ model = "{model}", pin = true, nodes = ["node1"] }}') == 0
    wait_until(lambda: pinned(other) == [model])

    other.process.send_signal(signal.SIGSTOP)
    os.waitpid(other.process.pid, os.WUNTRACED)
    code = apply(own, "", "--timeout=60")
    with known_bug("F201", "it is still pinned"):
        assert code != 0, "it is still pinned"
