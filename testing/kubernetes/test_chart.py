"""The chart and the example, where a cluster is short of something or an operator slips."""

import json

import pytest

from node import (
    Model,
    Object,
    Pod,
    chainload,
    daemon,
    example,
    helm,
    install,
    kubectl,
    limit_tier,
    on_node,
    patch_agent,
    replace,
    server,
    under_run,
    until,
)


def test_the_example_changes_its_model_in_a_tier_that_holds_one_version() -> None:
    first, second = Model("llama", 4), Model("llama", 4)
    limit_tier(6)
    for model in [first, second]:
        kubectl("-n tenant apply -f -", given=example("deployment", model.version)[0])
        kubectl("-n tenant rollout status deployment/llama --timeout=120s")
        name = kubectl("-n tenant get pod -l app=llama --sort-by=.metadata.creationTimestamp -o name").split(
            "/"
        )[-1]
        Pod(name).await_serving(model)
    queued = Pod("queued", server(first.version))
    until(lambda: "ModelWaiting" in queued.events() and second.digits in queued.events())
    assert "maxSurge: 0" in queued.events()


def test_a_deployment_that_could_wait_for_its_own_pods_is_warned_of() -> None:
    def create(**changes: object) -> str:
        [deployment] = example("deployment", "llama:prod")
        deployment["spec"] |= changes
        return kubectl("-n tenant create --dry-run=server --warnings-as-errors -f -", given=deployment)

    sharing = example("deployment", "llama:prod")[0]["spec"]["template"]
    del sharing["spec"]["affinity"]["podAntiAffinity"]
    create(replicas=8)
    create(template=sharing)
    create(template=sharing, replicas=8, strategy={"type": "Recreate"})
    for risky in [{"strategy": {}}, {"replicas": 8}]:
        with pytest.raises(RuntimeError, match="wait for ever"):
            create(template=sharing, **risky)


def test_a_failed_run_leaves_its_cause_in_the_pods_status() -> None:
    Model("llama", 1)
    pod = Pod("unknown", under_run(f"llama@{'0' * 64}") | {"restartPolicy": "Never"}, "default")
    end = until(lambda: pod.status()["state"].get("terminated"))
    assert end["exitCode"] == 66 and "llama@000000000000" in end["message"]


@pytest.mark.parametrize(("kinds", "words"), [(["requests", "limits"], "cgroup"), (["requests"], "request")])
def test_a_load_beyond_the_agents_limit_or_request_is_refused(kinds: list[str], words: str) -> None:
    patch_agent({"resources": {kind: {"memory": "200Mi"} for kind in kinds}})
    assert f"the agent's {words}" in daemon("chainload").kubectl("logs")
    large, small = Model("large", 60), Model("small", 2)
    pod = Pod("large", server(large.version))
    until(lambda: "FailedMount" in pod.events() and large.digits in pod.events())
    Pod("small", server(small.version)).await_serving(small)
    assert daemon("chainload").status()["restartCount"] == 0


def test_an_upgrade_that_would_remove_every_agent_is_refused() -> None:
    before = daemon("chainload").name
    with pytest.raises(RuntimeError, match="remove every agent"):
        install("domainLabels={example.com/rak}")
    assert daemon("chainload").name == before


def test_so_is_one_that_would_move_the_tier_from_under_its_volumes() -> None:
    with pytest.raises(RuntimeError, match="would end every server"):
        install("tiers.ram.hostPath=/var/lib/elsewhere/ram")


def test_a_gate_that_is_draining_takes_no_new_load() -> None:
    first, second = Model("first", 10), Model("second", 15)
    pods = {first: Pod("first", server(first.version))}
    until(pods[first].is_running)
    gate = daemon("chainload-gate")
    gate.kubectl("delete --wait=false")
    until(lambda: "gate.sock.open" not in gate.kubectl("exec", "--", "sh", "-c", "echo /run/*/*"))
    pods[second] = Pod("second", server(second.version))
    for model, pod in pods.items():
        pod.await_serving(model)
        assert pod.status()["restartCount"] == 0 and "ModelFailed" not in pod.events()
    assert "waiting for the whole model" in pods[second].events()


def test_once_the_gate_is_off_evict_frees_a_version_or_fails() -> None:
    model = Model("llama", 2)
    pod = Pod("server", server(model.version))
    pod.await_serving(model)
    weights = ["find", "/var/lib/chainload/ram", "-xdev", "-type", "f", "-path", f"*{model.digits}*.bin"]
    until(lambda: "Immutable" in on_node(*weights, "-exec", "lsattr", "-l", "{}", "+"))
    helm("upgrade", "--set=gate.enabled=false")
    until(lambda: not daemon("chainload-gate").name)
    kubectl("-n chainload rollout status daemonset/chainload --timeout=120s")
    pod.await_serving(model)
    pod.kubectl("delete")
    until(lambda: not model.cached()["leased"])
    try:
        chainload(f"evict {model.version}")
    except RuntimeError as error:
        assert "its files have not all gone" in str(error)
    else:
        assert not on_node(*weights)


def test_uninstalling_fails_while_an_agent_does_not_answer() -> None:
    on_node("find", "/run/chainload", "-maxdepth", "1", "-type", "s", "-delete")
    with pytest.raises(RuntimeError, match="chainload-uninstall"):
        on_node("helm", "uninstall", "chainload", "--namespace=chainload")
    kubectl("-n chainload delete job chainload-uninstall")
    replace("chainload")
    on_node("helm", "uninstall", "chainload", "--namespace=chainload", "--wait", "--cascade=foreground")
    install()


def asking(spec: Object, **requests: str) -> Object:
    spec["containers"][0]["resources"]["requests"] = requests
    return spec


def fill_the_node(spec: Object, small_pods: int, namespace: str = "tenant") -> Pod:
    """With a server that asks for all that the agent and the small pods leave."""
    has = json.loads(kubectl("get node node1 -o jsonpath={.status.allocatable}"))
    cpu = int(has["cpu"]) * 1000 - (1000 + small_pods * 100)
    memory = int(has["memory"].removesuffix("Ki")) - (2048 + small_pods * 64) * 1024
    return Pod("full", asking(spec, cpu=f"{cpu}m", memory=f"{memory}Ki"), namespace)


def test_on_a_full_node_no_upgrade_or_restart_preempts_a_server() -> None:
    model, before = Model("llama", 2), daemon("chainload").name
    pod = fill_the_node(server(model.version), small_pods=2)
    pod.await_serving(model)
    for kind, setting in {"memory": "tiers.ram.gibibytes=2", "cpu": "resources.cpu=1001m"}.items():
        with pytest.raises(RuntimeError, match=f"more {kind} .*node1.* preempts servers"):
            install(setting)
    assert daemon("chainload").name == before
    pending = Pod("pending", asking(server(model.version), memory="2Gi"))
    until(lambda: "Insufficient memory" in pending.events())
    replace("chainload")
    pod.await_serving(model)
    assert pod.status()["restartCount"] == 0 and "Preempted" not in pod.events()


def test_an_upgrade_that_adds_a_pod_to_a_full_node_preempts_only_if_that_is_allowed() -> None:
    helm("upgrade", "--set=volumes.enabled=false")
    until(lambda: not daemon("chainload-csi").name)
    model = Model("llama", 2)
    pod = fill_the_node(under_run(model.version), small_pods=1, namespace="default")
    pod.await_serving(model)
    with pytest.raises(RuntimeError, match="preempts servers"):
        install()
    pod.await_serving(model)
    install("resources.mayPreempt=true")
    assert "Preempted" in pod.events()


def test_the_tier_grows_where_there_is_room() -> None:
    install("tiers.ram.gibibytes=2")
    assert (
        daemon("chainload").kubectl("get -o jsonpath={.spec.containers[0].resources.requests.memory}")
        == "3Gi"
    )


def test_the_plug_ins_account_may_change_only_its_own_labels_on_its_own_node() -> None:
    plugin = daemon("chainload-csi").name
    api = kubectl("config view -o jsonpath={..server}")
    own = f"--bound-object-kind=Pod --bound-object-name={plugin}"

    def change(words: str, binding: str) -> None:
        token = kubectl(f"-n chainload create token chainload-csi {binding}")
        login = f"--server={api} --certificate-authority=/var/lib/cluster/pki/ca.crt --token={token}"
        kubectl(f"{words} --dry-run=server --kubeconfig=/dev/null {login}")

    ours = "label node node1 model.chainload/m=disk"
    change(ours, own)
    for words, binding in [
        (ours, ""),
        ("label node node1 example.com/rack-", own),
        ("taint node node1 a:NoSchedule", own),
    ]:
        with pytest.raises(RuntimeError, match="may change only its own"):
            change(words, binding)


def test_uninstalling_frees_what_nobody_holds() -> None:
    idle, pinned = Model("idle", 2), Model("pinned", 1)
    for model in [idle, pinned]:
        chainload(f"run {model.version} -- true")
    chainload(f"pin {pinned.version}")
    until(lambda: idle.digits in kubectl("get nodes --show-labels"))
    on_node("helm", "uninstall", "chainload", "--namespace=chainload", "--wait", "--cascade=foreground")
    left = on_node("find", "/var/lib/chainload", "/var/cache/chainload", "-type", "f", "-size", "+1M")
    assert idle.digits not in left + kubectl("get nodes --show-labels") and pinned.digits in left
    install()
    chainload(f"unpin {pinned.version}")
