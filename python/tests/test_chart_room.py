"""The sums by which the chart refuses an upgrade that would preempt. Its lookups get a made-up cluster."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

import helm_python as helm
import pytest
from test_chart import CHART, LEAST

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
    checks = shutil.copytree(CHART, chart, dirs_exist_ok=True) / "templates/_upgrade.tpl"
    calls = r"lookup ((?:[^()}]|\([^()]*\))*)"
    text = re.sub(calls, r'include "lookup" (list \1) | fromJson', checks.read_text())
    checks.write_text(text + LOOKUP % json.dumps(cluster))
    values = LEAST | {"tiers": {"ram": {"gibibytes": 2}}, "resources": {"cpu": 1.5, "extraGibibytes": 1}}
    with helm.Chart.load(str(chart)) as loaded:
        loaded.render(values, name="chainload", namespace="chainload")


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
