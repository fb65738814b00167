"""A first install, the declared models, and the values of a chart that needed an etcd."""

import json

import pytest

from node import (
    VALUES,
    Model,
    Object,
    Pod,
    chainload,
    daemon,
    helm,
    install,
    kubectl,
    on_node,
    server,
    until,
)


def uninstall() -> None:
    on_node("helm", "uninstall", "chainload", "--namespace=chainload", "--wait", "--cascade=foreground")


def secret() -> str:
    return kubectl("-n chainload get secret chainload -o jsonpath={.data.secret}")


def is_warm(model: Model) -> bool:
    cached = model.cached()
    return bool(cached and cached["tiers"].get("ram") == cached["total_bytes"])


def test_an_install_with_only_a_store_keeps_its_declared_model_warm_and_follows_its_tag() -> None:
    uninstall()
    old, first, second = secret(), Model("llama", 2), Model("llama", 2)
    kubectl("-n chainload delete secret chainload")
    kubectl("-n chainload delete configmaps,leases -l chainload/fleet=chainload")
    values: Object = {key: VALUES[key] for key in ["image", "store", "extraVolumes", "extraVolumeMounts"]}
    notes = helm("install", values=values | {"models": [{"model": first.tag(), "pin": True}]})
    until(lambda: is_warm(first) and first.cached()["pinned"])

    assert secret() != old and "etcd" not in kubectl("get pods,services -A")
    assert "zone-a/leaf-1" in chainload("status --json")
    has = int(kubectl("get node node1 -o jsonpath={.status.allocatable.memory}").removesuffix("Ki"))
    third = max(1, has // 3 >> 20)
    assert f"--ram-size={third}GiB" in daemon("chainload").kubectl("get -o json") and f"{third} GiB" in notes
    [finding] = (it for it in chainload_doctor() if it.startswith("kubernetes"))
    assert finding.split()[1] == "ok"

    second.tag()
    until(lambda: is_warm(second) and second.cached()["pinned"] and not first.cached()["pinned"])
    with pytest.raises(RuntimeError, match="chainload-models"):
        helm("upgrade", values=values | {"models": [{"model": "llama:absent"}]})
    assert second.cached()["pinned"]
    helm("upgrade", values=values | {"models": [{"model": first.version, "pin": True}]})
    until(lambda: first.cached()["pinned"] and not second.cached()["pinned"])

    made = secret()
    helm("upgrade", values=values | {"models": []})
    uninstall()
    assert not on_node("find", "/var/lib/chainload", "/var/cache/chainload", "-type", "f", "-size", "+1M")
    install()
    assert secret() == made


def chainload_doctor() -> list[str]:
    return (
        daemon("chainload").kubectl("exec -c agent", "--", "sh", "-c", "chainload doctor; true").splitlines()
    )


def test_the_job_that_makes_the_secret_keeps_one_that_is_there() -> None:
    before = secret()
    rendered = helm("template", "-s=templates/secret.yaml")
    on_node("sh", "-c", 'printf %s "$0" | kubectl create -f -', rendered)
    kubectl("-n chainload wait job/chainload-secret --for=condition=Complete --timeout=120s")
    assert kubectl("-n chainload logs job/chainload-secret") == '"kept"' and secret() == before
    kubectl("-n chainload delete job,role,rolebinding,serviceaccount chainload-secret")


def test_a_fleet_moves_between_etcd_and_the_api_under_a_server() -> None:
    model = Model("llama", 2)
    pod = Pod("server", server(model.version))
    pod.await_serving(model)
    for settings, flag in [(["etcd.trial=true"], "--etcd="), ([], "--kubernetes=")]:
        install(*settings)
        assert flag in daemon("chainload").kubectl("get -o json")
        until(lambda: "staged on 1 of 1" in chainload(f"prefetch {model.version} --timeout=20s"))
        pod.await_serving(model)
    chainload(f"prefetch {model.version} --cancel")
    assert pod.status()["restartCount"] == 0 and json.loads(chainload("status --json"))["rollouts"] == []
