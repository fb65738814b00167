"""What agents know must outlast a restore of etcd, whichever of them is back first."""

import subprocess
from collections.abc import Iterator

import pytest
from conftest import Agent, Cluster, wait_until
from test_backups import draw_host, wanted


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


def test_a_cancellation_that_finds_no_rollout_in_a_restored_etcd_changes_nothing(
    cluster: Cluster, etcd: Etcd
) -> None:
    ref, kept = (cluster.publish(it, {"w": it.encode()}) for it in ["m", "kept"])
    starter = etcd.add_agent()
    etcd.back_up()
    for version in ref, kept:
        insist(starter, "prefetch", version, "--detach")
    starter.kill()
    etcd.restore()
    other = etcd.add_agent()
    wait_until(lambda: other.command("prefetch", ref, "--cancel").returncode == 2)
    starter.start()
    wait_until(lambda: wanted(other))
    assert wanted(other) == [kept, ref]
    insist(other, "prefetch", ref, "--cancel")
    assert wanted(other) == [kept]
