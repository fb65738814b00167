"""Reports and metrics that could mislead an operator."""

import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

from checks import free_port
from conftest import Cluster, require, wait_until
from test_chart import answers


def test_a_part_stays_staged_while_another_part_loads(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"a": b"a" * (1 << 20), "b": b"b" * (60 << 20)})
    agent = cluster.add_agent(disk_dir=cluster.dir / "disk", disk_size="200MB", max_storage_rate="1MB")
    wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
    agent.command("prefetch", ref, "--only=a", "--tier=disk", check=True)
    server = agent.spawn("run", ref, "--only=b", "--", "true")
    while server.poll() is None:
        said = agent.command("status", stderr=subprocess.STDOUT).stdout
        assert "has been evicted" not in said, "it is called evicted"


def test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet(cluster: Cluster) -> None:
    ref = cluster.publish("theirs", {"w": b"weights"})
    stays, moves = cluster.add_agent(), cluster.add_agent(listen=f"127.0.0.1:{free_port()}")
    wait_until(lambda: stays.command("status").stdout.startswith("2 nodes"))
    moves.process.terminate()
    moves.process.wait()
    moves.argv = [f"{it}-other" if it.startswith("--registry-dir=") else it for it in moves.argv]
    moves.start()
    moves.command("run", ref, "--", "true", check=True)
    for _ in range(60):
        assert ref not in stays.command("ls", "--fleet").stdout, "another fleet's version is listed"
        time.sleep(0.5)


def test_doctor_names_a_state_folder_that_the_agent_will_not_use(cluster: Cluster) -> None:
    # Not under /tmp, which does not last in any case.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        (state := Path(folder) / "state").mkdir()
        state.chmod(0o777)
        agent = cluster.add_agent(state_dir=state)
        wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
        state.chmod(0o700)
        findings = json.loads(agent.command("doctor", "--json").stdout)["findings"]
        agent.kill()
        assert any(state.iterdir()) or str(state) in str(findings), "it is unused, and passes"


def test_the_counters_that_alerts_watch_start_at_zero(cluster: Cluster) -> None:
    cluster.add_agent(metrics_listen=(address := f"127.0.0.1:{free_port()}"))
    while not (scraped := answers(f"http://{address}/metrics")):
        time.sleep(0.05)
    for series in 'loads_total{outcome="refused"}', "refused_handshakes_total":
        assert f"\nchainload_{series} 0" in scraped, f"{series} is absent until its first event"


def test_a_full_disk_is_not_counted_as_a_failing_one(cluster: Cluster) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    (disk := cluster.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=5m,mode=755", "none", disk], check=True)
    ref, address = cluster.publish("m", {"w": b"w" * 10_000_000}), f"127.0.0.1:{free_port()}"
    agent = cluster.add_agent(disk_dir=disk, disk_size="100MB", metrics_listen=address)
    agent.command("run", ref, "--", "true", check=True)

    def count(name: str) -> int:
        found = re.search(rf"\nchainload_disk_{name}_total (\d+)", answers(f"http://{address}/metrics") or "")
        return int(found[1]) if found else 0

    for _ in range(600):
        assert count("errors") == 0, "it counts as failing"
        time.sleep(0.1)
    wait_until(lambda: count("full") >= 2 or count("errors"))  # The copy is tried again after a minute.
    assert "\nchainload_disk_errors_total 0" in answers(f"http://{address}/metrics")


def test_an_exported_selector_does_not_narrow_the_whole_fleet(cluster: Cluster, monkeypatch) -> None:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent(labels="pool=a")
    agent.command("run", ref, "--", "true", check=True)
    monkeypatch.setenv("CHAINLOAD_SELECT", "pool=a")
    refused = agent.command("evict", ref, "--fleet", stderr=subprocess.PIPE)
    assert refused.returncode == 2 and "CHAINLOAD_SELECT" in refused.stderr
    agent.command("evict", ref, "--fleet", "--select=pool=a", check=True)


def test_run_puts_no_path_in_place_of_an_empty_json_object(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    refused = agent.command("run", ref, "--", "echo", '--flag={"a":{}}', stderr=subprocess.PIPE)
    assert (refused.returncode, refused.stdout) == (2, "") and "{{}}" in refused.stderr
    assert agent.command("run", ref, "--", "echo", '[{"a":{}}]').returncode == 2
    given = json.loads(agent.command("run", ref, "--", "echo", '{"a":{{}},"b":"{}"}').stdout)
    assert given["a"] == {} and Path(given["b"]).is_absolute()


def test_doctor_passes_a_mended_disk_only_if_its_tier_is_on(cluster: Cluster) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    (disk := cluster.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro,size=500m,mode=755", "none", disk], check=True)
    agent = cluster.add_agent(disk_dir=disk, disk_size="100MB", state_dir=cluster.dir / "state")
    wait_until(lambda: "disk tier is off" in agent.command("status").stdout)
    subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
    said = agent.command("doctor").stdout
    assert "but is off" in said or "disk tier is off" not in agent.command("status").stdout
