"""What a fleet of 0.4.0 stored still holds. `make-fleet` made the archive, and has its commands."""

import base64
import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from checks import free_port, load, service
from conftest import Agent, Cluster, require, wait_until

# A state directory belongs to one socket, and the record to one registry, so they go back where they were.
HOME = Path("/media")
# Whether each version that a node has is pinned.
WANTED = {"rolled": False, "declared": True, "fleet": True, "unpinned": True}
KEPT = {"node0": WANTED | {"local": True, "unpinned": False}, "node1": WANTED | {"local": False}}


@pytest.fixture
def refs(cluster: Cluster) -> Iterator[dict[str, str]]:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "-o", "mode=755", "fleet", HOME], check=True)
    subprocess.run(["tar", "-xf", Path(__file__).parent / "fleet-2571b83c.tar.gz", "-C", HOME], check=True)
    cluster.store, cluster.secret = HOME / "store", HOME / "secret"
    yield {it.split("@")[0]: it for it in (HOME / "versions").read_text().split()}
    for agent in cluster.agents:
        agent.kill()
    subprocess.run(["umount", "--no-mtab", "--lazy", HOME], check=True)


def start(cluster: Cluster, **flags: object) -> Agent:
    home = HOME / f"node{len(cluster.agents)}"
    home.mkdir(exist_ok=True)
    places = {"ram_dir": home / "ram", "disk_dir": home / "disk", "state_dir": home / "state"}
    places |= {"socket": home / "socket", "registry_dir": HOME / "registry"}
    return cluster.add_agent(**places | {"disk_size": "9MB"} | flags)


def listed(agent: Agent) -> dict[str, bool]:
    versions = json.loads(agent.command("ls", "--json").stdout)
    # The cancelled rollout's copy may stay, as cache.
    return {it["model"].split("@")[0]: it["pinned"] for it in versions if "cancelled" not in it["model"]}


def rollouts(agent: Agent) -> set[str]:
    status = json.loads(agent.command("status", "--json").stdout or "{}")
    return {it["model"].split("@")[0] for it in status.get("rollouts", [])}


def assert_a_new_node_obeys(cluster: Cluster, agent: Agent, refs: dict[str, str]) -> None:
    wait_until(lambda: listed(agent).items() >= {("rolled", False), ("declared", True)})
    assert rollouts(agent) == {"rolled", "declared"}
    (HOME / "store/next").mkdir()
    (HOME / "store/next/w").write_text("next")
    later = cluster.index("next", name="declared")
    cluster.command("tag", later, "prod", "--store", cluster.store, check=True)
    wait_until(lambda: later in agent.command("ls", "--json").stdout)
    agent.command("prefetch", refs["rolled"], "--cancel", check=True)
    assert rollouts(agent) == {"declared"}


@pytest.mark.parametrize("lost", [None, "registry", "node0/disk"])
def test_pins_copies_and_orders_outlast_the_upgrade(
    cluster: Cluster, refs: dict[str, str], lost: str | None
) -> None:
    if lost:
        shutil.rmtree(HOME / lost)
    if lost != "node0/disk":
        for name in ["local", "fleet", "unpinned"]:
            (HOME / "store" / name / "w").unlink()
    nodes = {name: start(cluster) for name in KEPT}
    for name, agent in nodes.items():
        is_bare = lost == f"{name}/disk"
        wanted = {it: pinned for it, pinned in KEPT[name].items() if it != "unpinned" or not is_bare}
        wait_until(lambda: listed(agent) == wanted)  # noqa: B023
        for it in wanted:
            assert load(agent, refs[it]) == {"w": it.encode()}
    assert_a_new_node_obeys(cluster, start(cluster), refs)


def test_a_registry_directory_is_enough(cluster: Cluster, refs: dict[str, str]) -> None:
    shutil.rmtree(HOME / "node0")
    assert_a_new_node_obeys(cluster, start(cluster), refs)


def test_so_is_etcd(cluster: Cluster, refs: dict[str, str]) -> None:
    shutil.rmtree(HOME / "node0")
    url = f"http://127.0.0.1:{(port := free_port())}"
    flags = [f"--data-dir={cluster.dir}/etcd", f"--listen-peer-urls=http://127.0.0.1:{free_port()}"]
    flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    with service(["etcd", *flags], port, cluster.dir / "etcd.log"):
        for entry in json.loads((HOME / "etcd.json").read_text())["kvs"]:
            if "lease" not in entry:
                key, value = (base64.b64decode(entry[it]) for it in ["key", "value"])
                put = ["etcdctl", f"--endpoints={url}", "--command-timeout=60s", "put", key.decode()]
                subprocess.run(put, input=value, check=True)
        assert_a_new_node_obeys(cluster, start(cluster, etcd=url, registry_dir=None), refs)
