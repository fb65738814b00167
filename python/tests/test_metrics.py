"""What the shipped alerts watch must show trouble that comes before any load."""

import subprocess

import pytest
from checks import free_port
from conftest import Cluster, require, wait_until
from test_chart import answers


def has_series(address: str, line: str) -> bool:
    return f"\nchainload_{line}" in (answers(f"http://{address}/metrics") or "")


@pytest.mark.parametrize("name", ["m:gone", "m@0123456789ab"])
def test_a_reader_whose_tag_is_gone_counts_as_refused(cluster: Cluster, name: str) -> None:
    cluster.publish("m", {"w": b"weights"})
    agent = cluster.add_agent(metrics_listen=(address := f"127.0.0.1:{free_port()}"))
    assert agent.command("run", name, "--", "true").returncode == 66
    assert has_series(address, 'loads_total{outcome="refused"} 1')


def test_a_compile_cache_with_no_tag_is_no_refusal(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w": b"weights"})
    agent = cluster.add_agent(metrics_listen=(address := f"127.0.0.1:{free_port()}"))
    said = agent.command(
        "run", ref, f"--compile-cache=c:none={cluster.dir}/c", "--", "true", stderr=subprocess.PIPE
    )
    assert said.returncode == 0 and "compile cache" in said.stderr
    assert has_series(address, 'loads_total{outcome="refused"} 0')


def test_a_reader_that_waits_for_its_tag_is_counted_until_it_goes(cluster: Cluster) -> None:
    address = f"127.0.0.1:{free_port()}"
    agent = cluster.add_agent(store="http://127.0.0.1:0", metrics_listen=address)
    server = agent.spawn("run", "m:prod", "--", "true")
    wait_until(lambda: has_series(address, 'load_readers{model="m"} 1'))
    server.kill()
    wait_until(lambda: not has_series(address, "load_readers{"))


def test_a_disk_that_is_read_only_from_the_start_shows_until_it_works(cluster: Cluster) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    (disk := cluster.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro,size=500m,mode=755", "none", disk], check=True)
    address = f"127.0.0.1:{free_port()}"
    cluster.add_agent(
        disk_dir=disk, disk_size="100MB", state_dir=cluster.dir / "state", metrics_listen=address
    )
    wait_until(lambda: has_series(address, "disk_off 1"))
    subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
    wait_until(lambda: has_series(address, "disk_off 0"))
