"""A compile cache's times come from the store, which may be slow or down."""

import os
import time
from subprocess import PIPE

import pytest
from conftest import wait_until
from server import Server, served


@pytest.fixture
def words(cluster):
    """For `run`, which then prints the time of the cache's file `a`."""
    cluster.publish("k", {"a": b"a", "b": b"b"})
    os.utime(cluster.store / "k/a", (5, 5))
    cache, ref = cluster.index("k", name="k"), cluster.publish("m", {"w.bin": b"w"})
    return [ref, f"--compile-cache={cache}={cluster.dir}/copy", "--", "stat", "-c%Y", cluster.dir / "copy/a"]


def test_they_are_awaited_for_as_long_as_the_model_loads(cluster, words):
    def answer(exchange):
        if "/attributes/" in exchange.path:
            time.sleep(2)
        if exchange.path.endswith("w.bin"):
            wait_until((cluster.dir / "copy/a").exists)
        return served(exchange, cluster.store)

    with Server(answer) as store:
        assert (
            cluster.add_agent(store=store.url).command("run", "--compile-cache-wait=0", *words).stdout
            == "5\n"
        )


def test_a_restart_while_the_store_is_down_keeps_those_of_the_last_copy(cluster, words):
    with Server(lambda it: served(it, cluster.store)) as store:
        agent = cluster.add_agent(store=store.url)
        agent.command("run", "--compile-cache-wait=60", *words, check=True)
    agent.kill()
    agent.start()
    (cluster.dir / "copy/b").write_text("x")
    run = agent.command("run", "--compile-cache-wait=60", *words, stderr=PIPE)
    assert (run.stdout, (cluster.dir / "copy/b").read_text()) == ("5\n", "b") and "new times" in run.stderr
