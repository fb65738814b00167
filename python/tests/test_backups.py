"""The manual's procedure for etcd, with etcd's own tools."""

import json
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from conftest import Agent, Cluster, wait_until


def draw_host() -> str:
    """A loopback address of its own, so that nothing takes etcd's ports while it is down."""
    return "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))


def wanted(agent: Agent) -> list[str]:
    status = json.loads(agent.command("status", "--json").stdout or "{}")
    return sorted(it["model"] for it in status.get("rollouts", []))


@pytest.mark.parametrize("moves", [False, True], ids=["at the same URL", "at another"])
def test_a_restored_snapshot_gets_every_later_change(cluster: Cluster, moves: bool) -> None:
    host, snapshot = draw_host(), cluster.dir / "snapshot"

    def member(data: str) -> list[str]:
        url = f"http://{host}:12380"
        urls = [f"--initial-cluster=default={url}", f"--initial-advertise-peer-urls={url}"]
        return [f"--data-dir={cluster.dir / data}", *urls]

    @contextmanager
    def etcd(data: str) -> Iterator[None]:
        urls = [f"--{kind}-client-urls=http://{host}:12379" for kind in ["listen", "advertise"]]
        with subprocess.Popen(
            ["etcd", *member(data), *urls, f"--listen-peer-urls=http://{host}:12380"]
        ) as it:
            try:
                yield
            finally:
                it.kill()

    def add_agent() -> Agent:
        return cluster.add_agent(etcd=f"http://{host}:12379", registry_dir=None)

    ended, kept, later = (cluster.publish(it, {"w": it.encode()}) for it in ["ended", "kept", "later"])
    with etcd("first"):
        agent = add_agent()
        wait_until(lambda: agent.command("status").returncode == 0)
        for version in [ended, kept]:
            agent.command("prefetch", version, check=True)
        subprocess.run(["etcdctl", f"--endpoints={host}:12379", "snapshot", "save", snapshot], check=True)
        agent.command("prefetch", ended, "--cancel", check=True)
        agent.command("prefetch", later, check=True)

    if moves:
        host = draw_host()
        agent.kill()
        agent.argv = [f"--etcd=http://{host}:12379" if "--etcd=" in it else it for it in agent.argv]
        agent.start()
    subprocess.run(["etcdctl", "snapshot", "restore", snapshot, *member("second")], check=True)
    with etcd("second"):
        newcomer = add_agent()
        wait_until(lambda: wanted(newcomer) == [kept, later])
