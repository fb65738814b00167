"""The chart and the example, where a cluster is short of something or an operator slips."""

import json

import pytest

from node import RATE, Model, Pod, chainload, daemon, example, install, kubectl, on_node, server, until


def test_the_example_changes_its_model_in_a_tier_that_holds_one_version() -> None:
    first, second = Model("llama", 4), Model("llama", 4)
    args = json.loads(kubectl("-n chainload get daemonset chainload -o jsonpath={..containers[0].args}"))
    patch_agent({"args": [f"--ram-size={6 * RATE}" if "--ram-size" in it else it for it in args]})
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


def patch_agent(change: dict[str, object]) -> None:
    patch = json.dumps({"spec": {"template": {"spec": {"containers": [{"name": "agent"} | change]}}}})
    kubectl("-n chainload patch daemonset chainload --patch", patch)
    kubectl("-n chainload rollout status daemonset/chainload --timeout=120s")


def test_a_load_that_the_agents_limit_cannot_hold_is_refused() -> None:
    patch_agent({"resources": {kind: {"memory": "200Mi"} for kind in ["requests", "limits"]}})
    assert "cgroup" in daemon("chainload").kubectl("logs")
    large, small = Model("large", 60), Model("small", 2)
    pod = Pod("large", server(large.version))
    until(lambda: "FailedMount" in pod.events() and large.digits in pod.events())
    Pod("small", server(small.version)).await_serving(small)
    assert daemon("chainload").status()["restartCount"] == 0


@pytest.mark.parametrize(
    ("setting", "words"),
    [
        ("domainLabels={example.com/rak}", "remove every agent"),
        ("tiers.ram.gibibytes=2", "preempts servers"),
        ("resources.cpu=1500m", "preempts servers"),
    ],
)
def test_an_upgrade_that_would_do_harm_is_refused(setting: str, words: str) -> None:
    before = daemon("chainload").name
    with pytest.raises(RuntimeError, match=words):
        install(setting)
    assert daemon("chainload").name == before


def test_the_tier_grows_once_that_is_allowed() -> None:
    install("tiers.ram.gibibytes=2", "resources.mayPreempt=true")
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
