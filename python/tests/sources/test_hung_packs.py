"""A pack in a directory store, one of whose files never answers."""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Agent, Cluster


@pytest.mark.usefixtures("gates")
def test_a_hung_pack_is_given_up_while_the_rest_of_the_store_answers(cluster: Cluster) -> None:
    weights = bytearray(os.urandom(48 << 20))
    weights[1::2] = b"\x3c" * (len(weights) // 2)
    ref = cluster.publish("m", {"w.bin": weights})
    cluster.command("publish", ref, "--pack", "--packs-guarded", "--store", cluster.store, check=True)
    other = cluster.publish("other", {str(it): b"%d" % it for it in range(300)})
    [part] = cluster.store.glob(".chainload/packs/*/floats-1/1")
    # A lull in the other loads ends the wait, so several fleets of one node each try.
    agents = [
        cluster.add_agent(registry_dir=cluster.dir / f"registry{it}", ram_size="2GB") for it in range(3)
    ]

    def loads_in_time(agent: Agent) -> bool:
        agent.command("run", other, "--only=0", "--", "true", check=True)
        load, deadline = agent.spawn("run", ref, "--", "true"), time.monotonic() + 20
        for file in range(1, 300):
            agent.command("run", other, f"--only={file}", "--", "true", check=True)
            time.sleep(0.1)
            if load.poll() is not None or time.monotonic() > deadline:
                break
        assert not load.poll()
        return load.returncode == 0

    with open("/dev/fuse", "r+b", buffering=0) as fuse, ThreadPoolExecutor(len(agents)) as pool:
        options = b"fd=%d,rootmode=100000,user_id=0,group_id=0" % fuse.fileno()
        assert ctypes.CDLL(None).mount(b"unserved", bytes(part), b"fuse", 0, options) == 0
        outcomes = list(pool.map(loads_in_time, agents))
    assert all(outcomes), "it still waits"
