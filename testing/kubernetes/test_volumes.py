"""The volume, in `restricted` pods whose image knows nothing of Chainload."""

import json
from statistics import median

import pytest

from node import (
    GATE,
    HERE,
    RATE,
    Model,
    Object,
    Pod,
    await_daemons,
    chainload,
    daemon,
    example,
    install,
    install_with,
    kubectl,
    on_node,
    replace,
    run,
    server,
    start_early,
    under_run,
    until,
)


def start_both_kinds(model: Model) -> list[Pod]:
    pods = [
        Pod(f"{kind.lower()}-{model.digits}", server(model.version, kind))
        for kind in ["None", "HostToContainer"]
    ]
    until(lambda: all(pod.is_running() for pod in pods))
    return pods


def assert_unharmed(pods: list[Pod], model: Model) -> None:
    for pod in pods:
        pod.await_serving(model)
        assert pod.status()["restartCount"] == 0 and "ModelFailed" not in pod.events()
        with pytest.raises(RuntimeError, match=f"pod {pod.namespace}/{pod.name}"):
            chainload(f"evict {model.version}")
        with pytest.raises(RuntimeError, match="Read-only file system"):
            pod.kubectl("exec", "--", "touch", "/models/llama/new")


def assert_restarted(pods: list[Pod], model: Model) -> None:
    until(lambda: all(pod.status()["restartCount"] and pod.is_running() for pod in pods))
    for pod in pods:
        pod.await_serving(model)


def labels() -> Object:
    return dict(json.loads(kubectl("get node node1 -o json"))["metadata"]["labels"])


def test_a_model_comes_inline_and_by_a_claim_and_labels_its_node() -> None:
    model = Model("org/llama", 3)
    pods = [Pod("by-tag", server(model.tag()))]
    for resource in example("claim", f"org/llama@{model.digits}"):
        kubectl("create -f -", given=resource)
    claimant = server("none")
    claimant["volumes"][0] = {
        "name": "model",
        "persistentVolumeClaim": {"claimName": "llama", "readOnly": True},
    }
    pods.append(Pod("by-claim", claimant, "team"))
    assert_unharmed(pods, model)
    until(lambda: all(pod.status()["ready"] and model.version in pod.events() for pod in pods))
    keys = ["model.chainload/org_llama", f"version.chainload/{model.digits}"]
    until(lambda: [labels().get(key) for key in keys] == ["memory"] * 2)
    kubectl("delete pods --all-namespaces -l test")
    until(lambda: not model.cached()["leased"])
    chainload(f"evict {model.version}")
    until(lambda: not labels().keys() & keys)
    assert "kubernetes.io~csi" not in on_node("cat", "/proc/mounts")


def test_by_default_a_pod_starts_only_once_its_version_is_whole() -> None:
    model = Model("llama", 20)
    pod = Pod("patient", example("deployment", model.version)[0]["spec"]["template"]["spec"])
    until(pod.is_running)
    assert model.cached()["ready"]
    assert pod.kubectl("exec", "--", "stat", "-fc%T", "/models/llama") == "tmpfs"
    assert_unharmed([pod], model)


def test_each_name_of_a_version_has_a_label() -> None:
    model = Model("first", 1)
    second = chainload(f"publish {model.folder.name} --name=second --store={model.folder.parent}")
    for name, version in {"first": model.version, "second": second}.items():
        Pod(name, server(version)).await_serving(model)
    until(lambda: {"model.chainload/first", "model.chainload/second"} <= labels().keys())


def test_each_pod_of_a_replica_starts_early_on_its_own_part() -> None:
    model, pods = Model("llama", 12, naming="model-{:05}-of-12.bin"), {}
    group = example("replica", model.version)[0]["spec"]["leaderWorkerTemplate"]
    install_with(rate=RATE // 6)
    for rank, role in enumerate(["leader", "worker"]):
        spec = start_early(json.loads(json.dumps(group[f"{role}Template"]["spec"])))
        only = spec["volumes"][0]["csi"]["volumeAttributes"]["only"]
        pods[only] = Pod(role, spec, LWS_WORKER_INDEX=str(rank))

    def kinds() -> set[str]:
        return {pod.kubectl("exec", "--", "stat", "-fc%T", "/models/llama") for pod in pods.values()}

    # With binds, a part does not start early.
    assert (until(kinds) == {"tmpfs"}) == (GATE == "binds")
    until(lambda: kinds() == {"tmpfs"})
    replace("chainload", "chainload-csi", "chainload-gate")
    for only, pod in pods.items():
        pod.await_serving(model, only)
        assert pod.status()["restartCount"] == 0
        pod.kill()
    until(lambda: all(pod.status()["restartCount"] and pod.is_running() for pod in pods.values()))
    for only, pod in pods.items():
        pod.await_serving(model, only)
        with pytest.raises(RuntimeError, match="Read-only file system"):
            pod.kubectl("exec", "--", "touch", "/models/llama/new")
    assert model.cached()["tiers"]["ram"] < 6 * RATE


def test_a_mistake_is_an_event_on_the_pod() -> None:
    part = server("llama:prod")
    part["volumes"][0]["csi"]["volumeAttributes"]["only"] = "*.json"
    pods = {
        "parts of two versions": Pod("part", part),
        "llama:absent on node1": Pod("absent", server("llama:absent")),
        "volumes.namespaces": Pod("unlisted", server("llama:prod"), "team"),
    }
    until(lambda: all(words in pod.events() for words, pod in pods.items()))
    assert not any(pod.is_running() for pod in pods.values())


def test_a_server_starts_within_two_seconds_of_one_under_run_early() -> None:
    install("volumes.readPods=true")
    seconds: dict[str, list[float]] = {"run": [], "volume": []}
    for kind in [*seconds] * 3:
        model = Model("llama", 16)
        spec, namespace = server(model.version), "tenant"
        if kind == "run":
            spec, namespace = under_run(model.version), "default"
        pod = Pod(f"{kind}-{model.digits}", spec, namespace, BOOT_SECONDS="12")
        seconds[kind].append(round(pod.await_serving(model), 1))
        if kind == "run":
            assert [it["pod"] for it in model.cached()["holders"]] == [f"default/{pod.name}"]
    print("seconds until serving:", seconds)
    assert median(seconds["volume"]) <= median(seconds["run"]) + 2
    assert max(seconds["volume"]) < 16 + 12, "the engine did not boot while its weights arrived"

    def all_are_on_record() -> bool:
        [node] = json.loads(chainload(f"history --json --since=1h --select={rack}"))["servers"]
        latest = sorted(node["loads"], key=lambda it: it["asked_unix_seconds"])[-6:]
        return all((it["engine_ready_at"] or 0) > 12 for it in latest)

    rack = f"example.com/rack={labels()['example.com/rack']}"
    until(all_are_on_record)


def test_replacements_and_an_upgrade_harm_no_server_in_mid_load_or_later() -> None:
    model = Model("llama", 60)
    pods = start_both_kinds(model)
    replace("chainload-csi")
    replace("chainload")
    on_node(
        "ctr", "--namespace=k8s.io", "images", "tag", "localhost/chainload:test", "localhost/chainload:next"
    )
    install("image.tag=next")
    assert not model.cached()["ready"], "the load was over too soon to show anything"
    replace("chainload-gate")
    assert_unharmed(pods, model)
    replace("chainload", "chainload-csi", "chainload-gate")
    assert_unharmed(pods, model)
    for pod in pods:
        pod.kill()
    assert_restarted(pods, model)


@pytest.mark.parametrize("gate", ["auto", "binds"])
def test_a_dozen_pods_share_hundreds_of_files_with_either_kind_of_gate(gate: str) -> None:
    install_with(gate)
    model, pods = Model("llama", 15, files_a_second=60), []
    for at, kind in enumerate(["None", "HostToContainer"] * 6):
        spec = server(model.version, kind)
        spec["containers"][0]["volumeMounts"].append(
            {"name": "model", "mountPath": "/one", "subPath": "w0899.bin"}
        )
        pods.append(Pod(f"server-{at}", spec))
    assert_unharmed(pods, model)
    for pod in pods:
        pod.kubectl("exec", "--", "cmp", "/one", "/models/llama/w0899.bin")
        assert pod.kubectl("exec", "--", "stat", "-fc%T", "/one", "/models/llama") == "tmpfs\ntmpfs"


def test_a_failed_load_stops_its_servers_until_the_model_is_whole() -> None:
    model = Model("llama", 15)
    last = max(model.folder.iterdir())
    right = last.read_bytes()
    last.write_bytes(right[::-1])
    leavers = [Pod(name, server(model.version)) for name in ["in-mid-load", "after-the-failure"]]
    pods = start_both_kinds(model)
    leavers[0].kubectl("delete --grace-period=1 --timeout=30s")
    until(lambda: all("ModelFailed" in pod.events() and last.name in pod.events() for pod in pods))
    replace("chainload-csi")
    until(lambda: all("CreateContainerError" in str(pod.status()["state"]) for pod in pods))
    leavers[1].kubectl("delete --timeout=30s")
    last.write_bytes(right)
    for pod in pods:
        pod.await_serving(model)


def test_a_gate_that_is_killed_in_mid_load_costs_a_restart() -> None:
    model = Model("llama", 20)
    pods = start_both_kinds(model)
    daemon("chainload-gate").kill()
    until(lambda: all("the gate has died" in pod.events() for pod in pods))
    assert_restarted(pods, model)


def test_a_job_never_succeeds_on_part_of_a_model_though_all_our_pods_are_killed() -> None:
    model = Model("llama", 40)
    spec = server(model.version, "None") | {"restartPolicy": "Never"}
    spec["containers"][0]["command"] = ["sh", "-c", "cat /models/llama/w0039.bin >/dev/null; true"]
    job = Pod("job", spec)
    until(job.is_running)
    ours = {name: daemon(name) for name in ["chainload-csi", "chainload", "chainload-gate"]}
    containers = [pod.status()["containerID"].split("//")[1] for pod in ours.values()]
    # While the kubelet is stopped, none of them comes back.
    kubelet = on_node("pidof", "kubelet")
    on_node("kill", "-STOP", kubelet)
    try:
        for container in containers:
            on_node("ctr", "--namespace=k8s.io", "tasks", "kill", "--all", "--signal=KILL", container)
        until(lambda: "w0039.bin" not in on_node("ps", "-eo", "args"))
    finally:
        on_node("kill", "-CONT", kubelet)
    assert until(lambda: job.status()["state"].get("terminated"))["exitCode"] == 137
    replace(*ours)


def test_a_pod_keeps_its_version_through_a_reboot_though_its_tag_has_moved() -> None:
    old, new = Model("llama", 2), Model("llama", 2)
    pod = Pod("rebooted", server(old.tag()))
    pod.await_serving(old)
    tag = new.tag()
    run(HERE / "cluster", "reboot")
    until(lambda: pod.status()["restartCount"] and pod.is_running())
    await_daemons()
    pod.await_serving(old)
    assert old.cached()["leased"]
    Pod("later", server(tag)).await_serving(new)
