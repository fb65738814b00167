"""The scripts that the chart runs as pods go, and what its plug-in relies on, with real agents."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from subprocess import PIPE

import pytest
import test_chart
from conftest import BINARY, Cluster, known_bug, wait_until
from held_store import HeldStore
from test_chart import CHART, LEAST


def with_programs(folder: Path, **scripts: str) -> dict[str, str]:
    for name, script in scripts.items():
        (folder / name).write_text(f"#!/bin/sh\n{script}\n")
        (folder / name).chmod(0o755)
    return os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"}


def test_uninstalling_succeeds_only_if_every_node_has_evicted_what_is_idle(
    cluster: Cluster, tmp_path: Path
) -> None:
    idle, pinned = (cluster.publish(name, {"w": name.encode()}) for name in ["idle", "pinned"])
    own, other = cluster.add_agent(), cluster.add_agent()

    def succeeds(curl: str = "echo node0,node1") -> bool:
        other.command("run", idle, "--", "true", check=True)
        wait_until(lambda: other.command("evict", idle, "--dry-run").returncode == 0)
        jq = 'case "$2" in *nodeName*) cat;; *) grep -oE "[a-z]+@[0-9a-f]{64}" | sort -u;; esac'
        env = with_programs(
            tmp_path, curl=curl, jq=jq, sleep="", chainload=f'exec "{shutil.which(BINARY)}" "$@"'
        )
        hook = ["bash", CHART / "files/evict-all.sh", "chainload", "chainload"]
        return subprocess.run(hook, env=env | {"CHAINLOAD_SOCKET": str(own.socket)}).returncode == 0

    other.command("run", pinned, "--", "true", check=True)
    other.command("pin", pinned, check=True)
    wait_until(lambda: own.command("status").stdout.startswith("2 nodes"))
    # As its Job does, since a busy node may answer too late.
    wait_until(succeeds)
    assert [it["model"] for it in json.loads(other.command("ls", "--json").stdout)] == [pinned]
    assert not succeeds(curl="exit 22")
    assert not succeeds(curl="echo node0,node1,absent")
    own.kill()
    assert not succeeds()


@pytest.mark.usefixtures("gates")
def test_a_draining_gate_leaves_no_load_behind(cluster: Cluster, held: HeldStore, tmp_path: Path) -> None:
    ref = cluster.publish("m", {"config.json": b"{}", "w.safetensors": b"weights"})
    socket, env = cluster.dir / "gate.sock", with_programs(tmp_path, sleep="echo $1; read go")
    agent = cluster.add_agent(store=held.url, gate_socket=socket)
    agent.children.append(subprocess.Popen([BINARY, "gate", "--user=0", f"--gate-socket={socket}"]))
    wait_until(socket.exists)
    script = ["sh", CHART / "files/drain-gates.sh", socket]
    agent.children.append(hook := subprocess.Popen(script, env=env, stdin=PIPE, stdout=PIPE, text=True))
    while hook.stdout.readline() == "1\n":
        print(file=hook.stdin, flush=True)
    # The hook is in its last pause.
    late = agent.spawn("run", ref, "--early", "--", "echo", "started", stderr=subprocess.STDOUT)
    said = next(line for line in late.stdout if line == "started\n" or "about to stop" in line)
    assert "about to stop" in said, "the hook is ending, and a load needs its gate"
    mounts = Path("/proc/self/mounts").read_text().splitlines()
    assert not any(str(agent.dir) in it and "fuse.chainload" in it for it in mounts)
    held.release_all()
    assert late.wait() == 0


def test_the_plugin_cannot_patch_other_nodes_before_kubernetes_1_30(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(test_chart, "CHART", shutil.copytree(CHART, tmp_path / "chart"))
    for template in (tmp_path / "chart/templates").iterdir():
        template.write_text(template.read_text().replace(".Capabilities.KubeVersion.Version", '"v1.29.0"'))
    rendered = test_chart.render(LEAST)
    may_patch = any("patch" in it["verbs"] for it in rendered["csi ClusterRole"]["rules"])
    assert not may_patch or "csi ValidatingAdmissionPolicy" in rendered, "it may patch any node"


def test_the_list_that_a_nodes_labels_come_from_has_each_name_of_a_version(cluster: Cluster) -> None:
    refs = [
        cluster.publish("first", {"w": b"weights"}),
        cluster.index(cluster.store / "first", name="second"),
    ]
    agent = cluster.add_agent()
    for ref in refs:
        agent.command("run", ref, "--", "true", check=True)
    listed = agent.command("ls", "--json", check=True).stdout
    assert all(ref in listed for ref in refs), "a name is missing"


def test_an_upgrade_makes_a_secret_that_is_missing() -> None:
    rendered = test_chart.render(LEAST)
    for kind in ["ServiceAccount", "Role", "RoleBinding", "Job"]:
        hooks = rendered[f"secret {kind}"]["metadata"]["annotations"]["helm.sh/hook"]
        assert set(hooks.split(",")) == {"pre-install", "pre-upgrade"}


def test_uninstalling_leaves_the_declared_pins_of_another_release(cluster: Cluster, tmp_path: Path) -> None:
    model = cluster.publish("m", {"w": b"weights"})
    leaving, staying = cluster.add_agent(), cluster.add_agent()
    wait_until(lambda: leaving.command("status").stdout.startswith("2 nodes"))
    (tmp_path / "models").write_text(f'models = [{{ model = "{model}", pin = true, nodes = ["node1"] }}]')
    leaving.command("apply", str(tmp_path / "models"), check=True)

    pods = json.dumps({"items": [{"spec": {"nodeName": "node0"}}]})
    env = with_programs(tmp_path, curl=f"echo '{pods}'", chainload=f'exec "{shutil.which(BINARY)}" "$@"')
    rendered = test_chart.render(LEAST | {"models": [{"model": model, "pin": True}]})
    [hook] = test_chart.pod(rendered["Job"])["containers"]
    env["CHAINLOAD_SOCKET"] = str(leaving.socket)
    subprocess.run(hook["command"] + hook["args"], env=env, check=True)
    assert [it["pinned"] for it in json.loads(staying.command("ls", "--json").stdout)] == [True]


def test_what_is_declared_is_staged_again_after_an_uninstall(cluster: Cluster, tmp_path: Path) -> None:
    model, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    (tmp_path / "models").write_text(f'models = [{{ model = "{model}" }}]')
    agent.command("apply", str(tmp_path / "models"), check=True)

    def is_cached() -> bool:
        return bool(json.loads(agent.command("ls", "--json", check=True).stdout))

    pods = json.dumps({"items": [{"spec": {"nodeName": "node0"}}]})
    chainload = f'exec "{shutil.which(BINARY)}" "$@"'
    env = with_programs(tmp_path, curl=f"echo '{pods}'", sleep="", chainload=chainload)
    env["CHAINLOAD_SOCKET"] = str(agent.socket)
    hook = ["bash", CHART / "files/evict-all.sh", "chainload", "chainload"]
    wait_until(lambda: subprocess.run(hook, env=env).returncode == 0 and not is_cached())
    agent.kill()
    agent.start()
    deadline = time.monotonic() + 15
    while not is_cached() and time.monotonic() < deadline:
        time.sleep(0.5)
    with known_bug("V200", "it is not staged"):
        assert is_cached(), "it is not staged"
