"""Loads of one digest share their work, but not their names' credit."""

import subprocess
import threading

from checks import NO_SUCH_VERSION
from conftest import Cluster
from server import Server, served

import chainload


def test_a_wrong_name_is_refused_though_the_true_one_is_asked_for_at_once(cluster: Cluster) -> None:
    ref, both_wait = cluster.publish("llama", {"w": b"weights"}), threading.Event()
    with Server(lambda exchange: both_wait.wait() and served(exchange, cluster.store)) as store:
        agent = cluster.add_agent(store=store.url)
        names = ref, ref.replace("llama", "qwen")
        loads = [agent.spawn("run", it, "--", "true", stderr=subprocess.PIPE) for it in names]
        assert all(any("manifest" in line or "waiting for" in line for line in it.stderr) for it in loads)
        both_wait.set()
        assert [it.wait() for it in loads] == [0, NO_SUCH_VERSION]
        assert "qwen" not in agent.command("ls").stdout


def test_so_is_one_that_was_admitted_just_before_the_true_one_came(cluster: Cluster) -> None:
    ref = cluster.publish("llama", {"w": b"weights"})
    wrong_ref, is_admitted, has_come = ref.replace("llama", "qwen"), threading.Event(), threading.Event()

    def answer(exchange):
        if "qwen" in exchange.path:
            is_admitted.set()
            has_come.wait()
        elif "llama" in exchange.path:
            has_come.set()
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        wrong = agent.spawn("run", wrong_ref, "--", "true")
        is_admitted.wait()
        agent.command("run", ref, "--", "true", check=True)
        assert wrong.wait() == NO_SUCH_VERSION
        agent.kill()
        agent.start()
        assert agent.command("run", wrong_ref, "--", "true").returncode == NO_SUCH_VERSION


def test_so_is_one_whose_own_reads_hang_until_the_true_one_has_joined_it(cluster: Cluster) -> None:
    ref = cluster.publish("llama", {"w": b"weights"})
    is_admitted, has_joined = threading.Event(), threading.Event()

    def answer(exchange):
        if "qwen" in exchange.path:
            is_admitted.set()
            has_joined.wait()
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        wrong = agent.spawn("run", ref.replace("llama", "qwen"), "--", "true")
        is_admitted.wait()

        def note(progress):
            if progress.total_bytes:
                has_joined.set()

        chainload.open(ref, socket=agent.socket, on_progress=note).close()
        has_joined.set()
        assert wrong.wait() != 0, "it has started"


def test_a_part_with_no_bytes_gives_a_wrong_name_no_credit(cluster: Cluster) -> None:
    ref, agent = cluster.publish("llama", {"empty": b"", "w": b"weights"}), cluster.add_agent()
    wrong = ref.replace("llama", "qwen")
    assert agent.command("run", wrong, "--", "true").returncode == NO_SUCH_VERSION
    agent.command("run", wrong, "--only=empty", "--", "true")
    agent.command("run", ref, "--", "true", check=True)
    assert agent.command("run", wrong, "--", "true").returncode != 0, "it has started"
