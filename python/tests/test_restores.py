"""What agents know must outlast a restore of etcd, whichever of them is back first."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import Agent, Cluster, wait_until
from test_backups import draw_host


class Etcd:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.host, self.restores = cluster, draw_host(), 0
        self.start()

    def url(self) -> str:
        return f"http://{self.host}:12379"

    def member(self) -> list[str]:
        url = f"http://{self.host}:12380"
        urls = [f"--initial-cluster=default={url}", f"--initial-advertise-peer-urls={url}"]
        return [f"--data-dir={self.cluster.dir}/etcd{self.restores}", *urls]

    def start(self) -> None:
        urls = [f"--{kind}-client-urls={self.url()}" for kind in ["listen", "advertise"]]
        urls.append(f"--listen-peer-urls=http://{self.host}:12380")
        self.process = subprocess.Popen(["etcd", *self.member(), *urls])

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def ask(self, *args: str) -> str:
        flags = [f"--endpoints={self.url()}", "--dial-timeout=60s", "--command-timeout=60s"]
        return subprocess.check_output(["etcdctl", *flags, *args], text=True, cwd=self.cluster.dir)

    def back_up(self) -> None:
        self.ask("snapshot", "save", "snapshot")

    def restore(self) -> None:
        self.kill()
        self.restores += 1
        self.ask("snapshot", "restore", "snapshot", *self.member())
        self.start()

    def rollouts(self) -> dict[str, Any]:
        lines = self.ask("get", "--prefix", "/chainload/rollouts/").splitlines()
        return {key: json.loads(value) for key, value in zip(lines[::2], lines[1::2], strict=True)}

    def add_agent(self) -> Agent:
        agent = self.cluster.add_agent(etcd=self.url(), registry_dir=None, listen=f"{draw_host()}:17400")
        wait_until(lambda: self.lists(agent))
        return agent

    def lists(self, agent: Agent) -> bool:
        return agent.dir.name in self.ask("get", "--prefix", "/chainload/members/")


@pytest.fixture
def etcd(cluster: Cluster) -> Iterator[Etcd]:
    etcd = Etcd(cluster)
    yield etcd
    etcd.kill()


def insist(agent: Agent, *words: str) -> None:
    """It may not have reached etcd yet."""
    wait_until(lambda: agent.command(*words).returncode == 0)


def kill_once_it_remembers(etcd: Etcd, agent: Agent) -> None:
    memory, rollouts = agent.dir / "state/registry", etcd.rollouts().values()
    wait_until(lambda: memory.exists() and all(it["id"] in memory.read_text() for it in rollouts))
    agent.kill()


def wanted_once_repaired(etcd: Etcd, agent: Agent) -> list[str]:
    """A start waits until etcd has all that its agent knows."""
    probe = etcd.cluster.publish("probe", {"w": b"probe"})
    insist(agent, "prefetch", probe, "--detach")
    return [it["model"] for it in etcd.rollouts().values() if it["model"] != probe]


def test_a_lost_rollout_does_not_replace_a_briefer_one_of_55530738(cluster: Cluster, etcd: Etcd) -> None:
    later, earlier = (cluster.publish("m", {"w": it}) for it in [b"later", b"earlier"])
    agent = etcd.add_agent()
    etcd.back_up()
    insist(agent, "prefetch", earlier, "--detach")
    [(key, value)] = etcd.rollouts().items()
    kill_once_it_remembers(etcd, agent)
    etcd.restore()
    # That build writes the rollout and the turn, but no log.
    value = {name: it for name, it in value.items() if name not in ("lifetime_seconds", "started_unix_ms")}
    value |= {"model": later, "id": "later", "expires_unix_seconds": int(time.time()) + 3600}
    etcd.ask("put", key, json.dumps(value), "--lease", etcd.ask("lease", "grant", "3600").split()[1])
    etcd.ask("put", "/chainload/turn", "")
    agent.start()
    assert wanted_once_repaired(etcd, agent) == [later], "the earlier one is back"


def test_a_cancellation_ends_a_rollout_that_etcd_has_lost(cluster: Cluster, etcd: Etcd) -> None:
    ref, starter = cluster.publish("m", {"w": b"weights"}), etcd.add_agent()
    etcd.back_up()
    insist(starter, "prefetch", ref, "--detach")
    kill_once_it_remembers(etcd, starter)
    etcd.restore()
    other = etcd.add_agent()
    wait_until(lambda: other.command("prefetch", ref, "--cancel").returncode == 2)
    starter.start()
    assert wanted_once_repaired(etcd, starter) == []


def freeze(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def knows_a_forgotten_node(agent: Agent) -> bool:
    memory = agent.dir / "state/registry"
    return memory.exists() and '"forgotten"' in memory.read_text().lower()


def test_a_forgotten_node_that_returns_just_before_a_restore_counts(cluster: Cluster, etcd: Etcd) -> None:
    ref, witness, node = cluster.publish("m", {"w": b"weights"}), etcd.add_agent(), etcd.add_agent()
    insist(node, "run", ref, "--", "true")
    wait_until(lambda: witness.command("status").stdout.startswith("2 nodes"))
    node.process.terminate()
    node.process.wait()
    insist(witness, "forget", "--nodes=node1")
    wait_until(lambda: knows_a_forgotten_node(witness))
    etcd.back_up()
    # The witness hears of the return, and etcd answers nothing after that.
    freeze(witness.process)
    node.start()
    wait_until(lambda: etcd.lists(node) and node.command("ls", "--json").stdout.count(ref))
    freeze(etcd.process)
    node.kill()
    witness.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not knows_a_forgotten_node(witness))
    etcd.restore()
    assert_is_missed(witness, ref)


def assert_is_missed(asked: Agent, ref: str) -> None:
    """For longer than the doubt that follows a restore."""
    deadline = time.monotonic() + 50
    while time.monotonic() < deadline:
        assert asked.command("evict", ref, "--fleet").returncode, "the node is passed over"
        time.sleep(0.2)


def test_so_does_one_whose_only_witness_never_knew_it_to_be_forgotten(cluster: Cluster, etcd: Etcd) -> None:
    ref, first, node = cluster.publish("m", {"w": b"weights"}), etcd.add_agent(), etcd.add_agent()
    insist(node, "run", ref, "--", "true")
    node.process.terminate()
    node.process.wait()
    insist(first, "forget", "--nodes=node1")
    etcd.back_up()
    first.kill()
    (memory := first.dir / "state/registry").unlink()
    node.start()
    wait_until(lambda: etcd.lists(node))
    lives = etcd.ask("get", "--prefix", "/chainload/lives/").splitlines()
    [life] = (json.loads(it) for key, it in zip(lives[::2], lives[1::2], strict=True) if "node1" in key)
    first.start()
    wait_until(lambda: memory.exists() and life["home"] in memory.read_text())
    freeze(etcd.process)
    node.kill()
    etcd.restore()
    assert_is_missed(first, ref)
