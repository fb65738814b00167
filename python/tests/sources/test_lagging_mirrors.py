"""A name that few of a fleet's stores know yet."""

import shutil

from conftest import Cluster, known_bug, wait_until


def try_new_names(cluster: Cluster, lagging: list[str], sound: str) -> None:
    """The arguments are agents' domains. Only the last agent's store gets the names."""
    ref = cluster.publish("m", {"w": b"weights"})
    mirror = shutil.copytree(cluster.store, cluster.dir / "mirror")
    warm = cluster.add_agent(store=mirror)
    for domain, store in [*((it, mirror) for it in lagging), (sound, cluster.store)]:
        cluster.add_agent(domain, store=store)
    wait_until(lambda: warm.command("status").stdout.startswith(f"{len(cluster.agents)} nodes"))
    assert warm.command("run", ref, "--", "true").returncode == 0
    for number in range(40):
        code = warm.command("run", cluster.index("m", name=f"name{number}"), "--", "true").returncode
        assert code == 0, f"it exited with {code}"


def test_a_warm_node_finds_the_one_peer_whose_mirror_does_not_lag(cluster: Cluster) -> None:
    try_new_names(cluster, ["rack"] * 11, "rack")


def test_a_warm_node_finds_it_among_the_juniors_of_another_domain(cluster: Cluster) -> None:
    with known_bug("B13d", "it exited with 66"):
        try_new_names(cluster, ["other"], "other")
