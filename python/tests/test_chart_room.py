"""How the chart sizes the tier, and refuses an upgrade that would preempt. Its cluster is made up."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

import helm_python as helm
import pytest
import yaml
from test_chart import CHART, LEAST, REQUIRED

Object = dict[str, Any]
LOOKUP = """{{ define "lookup" }}
{{ get (fromJson `%s`) (printf "%%s/%%s" (index . 1) (last .)) | default dict | toJson }}
{{ end }}"""


def asking(cpu: str, memory: str, **more: str) -> Object:
    return {"resources": {"requests": {"cpu": cpu, "memory": memory}}, "name": "main"} | more


def pod(*containers: Object, phase: str = "Running", **spec: object) -> Object:
    spec = {"nodeName": "node1", "containers": containers} | spec
    return {"metadata": {"namespace": "chainload"}, "spec": spec, "status": {"phase": phase}}


AGENT = asking("1", "2Gi", name="agent") | {"args": ["agent", "--ram-dir=/var/lib/chainload/ram/tier"]}
# On node1 they take 7,750 thousandths of a core, and 5,760 MiB.
OTHERS = [
    pod(asking("1", "1Gi"), asking("500m", "512Mi"), {"resources": {}}),
    pod(asking("1", "1Gi"), initContainers=[asking("1", "1Gi", restartPolicy="Always"), asking("4", "2Gi")]),
    pod(asking("1", str(1 << 30)), overhead={"cpu": "250m", "memory": "128Mi"}, phase="Pending"),
    pod(asking("9", "9G"), phase="Succeeded"),
    pod(asking("9", "9G"), nodeName=None),
    pod(asking("9", "9G"), nodeName="node2"),
]


def upgrade(chart: Path, agent: Object, daemons: list[str], cpu: int, mebibytes: int) -> None:
    """From `AGENT` to 1.5 cores and 3 GiB, while node1 runs `agent`."""
    has = {"cpu": f"{cpu}m", "memory": f"{mebibytes * 1024}Ki"}
    nodes = [
        {"metadata": {"name": name, "labels": {"rack": "a"}}, "status": {"allocatable": room}}
        for name, room in {"node1": has, "node2": {"cpu": "9", "memory": "9G"}}.items()
    ]
    agents = {"status": {"desiredNumberScheduled": 1}, "spec": {"template": pod(AGENT)}}
    cluster = {f"DaemonSet/{name}": agents for name in ["chainload", *daemons]} | {
        "Node/": {"items": nodes},
        "Pod/": {"items": [pod(agent, serviceAccountName="chainload"), *OTHERS]},
    }
    values = LEAST | {"tiers": {"ram": {"gibibytes": 2}}, "resources": {"cpu": 1.5, "extraGibibytes": 1}}
    render_in(cluster, chart, "_upgrade.tpl", values)


def render_in(cluster: Object, chart: Path, template: str, values: Object) -> Object:
    """Returns the agents' DaemonSet."""
    file = shutil.copytree(CHART, chart, dirs_exist_ok=True) / "templates" / template
    calls = r"lookup ((?:[^()}]|\([^()]*\))*)"
    text = re.sub(calls, r'include "lookup" (list \1) | fromJson', file.read_text())
    file.write_text(text + LOOKUP % json.dumps(cluster).replace("`", "'"))
    with helm.Chart.load(str(chart)) as loaded:
        texts = loaded.render(values, name="chainload", namespace="chainload")
    agents: Object = yaml.safe_load(texts["chainload/templates/agent.yaml"])
    return agents


def test_the_tier_is_sized_for_the_smallest_node_that_gets_an_agent_and_then_stays(tmp_path: Path) -> None:
    def node(pool: str, cpu: str, memory: str, *taints: str) -> Object:
        spec = {"taints": [{"key": it, "effect": "NoSchedule"} for it in taints]}
        status = {"allocatable": {"cpu": cpu, "memory": memory}}
        return {"metadata": {"labels": {"pool": pool, pool: "yes"}}, "spec": spec, "status": status}

    nodes = [
        node("control", "2", "4Gi", "node-role.kubernetes.io/control-plane"),
        node("system", "3920m", "15728640Ki"),
        node("gpu", "192", "1800Gi", "nvidia.com/gpu"),
    ]
    cluster: Object = {"Node/": {"items": nodes}}

    def render(**values: object) -> Object:
        return render_in(cluster, tmp_path, "_size.tpl", {"store": "s3://models"} | values)

    def size(**values: object) -> str:
        [agent] = render(**values)["spec"]["template"]["spec"]["containers"]
        [cap] = (it.removeprefix("--ram-size=") for it in agent["args"] if "--ram-size" in it)
        return "{} {memory} {cpu}".format(cap, **agent["resources"]["requests"])

    small, large, fixed = "5GiB 9Gi 490m", "600GiB 604Gi 8000m", "700GiB 704Gi 8"
    terms = [{"matchExpressions": [{"key": "pool", "operator": "NotIn", "values": ["system"]}]}]
    assert size() == small
    assert size(nodeSelector={"pool": "gpu"}) == size(domainLabels=["gpu"]) == large
    assert size(affinity={"nodeAffinity": {REQUIRED: {"nodeSelectorTerms": terms}}}) == large
    assert size(tiers={"ram": {"gibibytes": 1}}) == "1GiB 5Gi 490m"
    assert size(etcd=LEAST["etcd"]) == size(nodeSelector={"pool": "none"}) == fixed
    cluster["DaemonSet/chainload"] = render()
    nodes.append(node("tiny", "1", "3Gi"))
    assert size() == size(etcd=LEAST["etcd"]) == small and size(nodeSelector={"pool": "gpu"}) == large
    del cluster["DaemonSet/chainload"]["metadata"]["annotations"]
    assert size() == fixed, "as an earlier chart made it"


@pytest.mark.parametrize(
    ("agent", "daemons"),
    [
        (AGENT, ["chainload-gate", "chainload-csi"]),
        (AGENT, []),
        (asking("500m", "1Gi", name="agent"), ["chainload-gate"]),
    ],
    ids=["raised", "with two more pods", "on a node that the last upgrade has not reached"],
)
def test_an_upgrade_needs_just_its_room(tmp_path: Path, agent: Object, daemons: list[str]) -> None:
    added = 2 - len(daemons)
    cpu, mebibytes = 7750 + 1500 + added * 100, 5760 + 3072 + added * 64
    upgrade(tmp_path, agent, daemons, cpu, mebibytes)
    for kind, room in {"cpu": (cpu - 1, mebibytes), "memory": (cpu, mebibytes - 1)}.items():
        with pytest.raises(helm.HelmError, match=rf"more {kind} .*\(node1\)"):
            upgrade(tmp_path, agent, daemons, *room)


def test_a_tier_that_volumes_may_use_cannot_be_moved(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(AGENT, "args", ["agent", "--ram-dir=/opt/chainload/ram/tier"])
    upgrade(tmp_path, AGENT, ["chainload-gate"], 99_000, 99_000)
    with pytest.raises(helm.HelmError, match="another tiers.ram.hostPath"):
        upgrade(tmp_path, AGENT, ["chainload-gate", "chainload-csi"], 99_000, 99_000)
