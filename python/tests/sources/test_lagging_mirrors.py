"""A name that few of a fleet's stores know yet."""

import shutil

from conftest import Cluster, known_bug, wait_until


def test_a_warm_node_finds_the_one_peer_whose_mirror_does_not_lag(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w": b"weights"})
    mirror = shutil.copytree(cluster.store, cluster.dir / "mirror")
    warm, *_ = [cluster.add_agent(store=mirror) for _ in range(12)]
    cluster.add_agent()
    wait_until(lambda: warm.command("status").stdout.startswith("13 nodes"))
    assert warm.command("run", ref, "--", "true").returncode == 0
    # Eight of twelve are asked, at random. So forty names all succeed once in ten million runs.
    names = (cluster.index("m", name=f"name{number}") for number in range(40))
    code = next(filter(None, (warm.command("run", it, "--", "true").returncode for it in names)), 0)
    with known_bug("B13d", "it exited with 66"):
        assert code == 0, f"it exited with {code}"
