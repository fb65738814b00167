"""Pods with a `subPath`, a mount inside the model, or several volumes."""

import json

import pytest

from node import (
    STORE,
    Model,
    Pod,
    as_job,
    claim,
    daemon,
    on_node,
    replace,
    server,
    until,
    with_mounts,
    with_volume,
)

# A runtime that starts no container with a `subPath` for as long as /run/slow exists.
SLOW_RUNC = """#!/bin/sh
case " $* " in *" create "*)
    bundle="$*"; bundle=${bundle#*--bundle }
    if grep -q volume-subpaths "${bundle%% *}/config.json"; then
        touch /run/held
        while [ -e /run/slow ]; do sleep 0.1; done
    fi
esac
exec /run/runc.real "$@"
"""


@pytest.mark.parametrize("part", [{}, {"only": "unet/*"}], ids=["whole", "part"])
def test_a_pod_with_a_sub_path_has_its_files_and_can_restart_and_end(part: dict[str, str]) -> None:
    model = Model("llama", 8, naming="unet/w{:04}.bin")
    spec = server(model.version, "None")
    spec["volumes"][0]["csi"]["volumeAttributes"] |= part
    spec["containers"][0]["volumeMounts"][0]["subPath"] = "unet"
    pod = Pod("server", spec)
    pod.await_serving(model, "unet/*")
    pod.kill()
    until(lambda: pod.status()["restartCount"] and pod.is_running())
    pod.await_serving(model, "unet/*")
    pod.kubectl("delete --timeout=60s")


def test_a_job_that_starts_late_on_a_sub_path_of_a_dead_gate_does_not_succeed() -> None:
    model, runc = Model("llama", 40, naming="unet/w{:04}.bin"), on_node("which", "runc")
    spec = as_job(server(model.version, "None"), "cat /models/llama/* >/dev/null; true")
    spec["containers"][0]["volumeMounts"][0]["subPath"] = "unet"
    (slow := STORE / "runc").write_text(SLOW_RUNC)
    slow.chmod(0o755)
    on_node("sh", "-c", f"cp {runc} /run/runc.real && touch /run/slow && mount --bind {slow} {runc}")
    try:
        job = Pod("job", spec)
        until(lambda: on_node("ls", "/run/held"))
        daemon("chainload-gate").kill()
        until(lambda: "the gate has died" in job.events())
        # Beyond the second for which any dead gate's containers are killed.
        on_node("sleep", 3)
    finally:
        on_node("sh", "-c", f"rm /run/slow; umount --lazy {runc}")
    assert job.exit_code() != 0


def test_a_file_that_is_mounted_over_one_of_the_models_stays_there() -> None:
    model, path = Model("llama", 10), "/models/llama/config.json"
    override = {"name": "model", "mountPath": path, "subPath": "tokenizer.json"}
    pod = Pod("server", with_mounts(server(model.version, "None"), override))
    plain = Pod("plain", server(model.version, "None"))
    until(pod.is_running)
    assert not model.cached()["ready"], "the load was over too soon to show anything"
    until(lambda: plain.kubectl("exec", "--", "stat", "-fc%T", "/models/llama") == "tmpfs")
    assert {pod.kubectl("exec", "--", "cat", path) for _ in range(10)} == {"[]"}


def test_a_new_plug_in_spares_a_pod_with_two_volumes_of_one_version() -> None:
    model = Model("llama", 30)
    pod = Pod("server", with_volume(server(model.version), "tokenizer", model=model.version, only="*.json"))
    until(pod.is_running)
    replace("chainload-csi")
    assert not model.cached()["ready"], "the load was over too soon to show anything"
    pod.await_serving(model)
    assert pod.status()["restartCount"] == 0


def test_two_volumes_that_get_one_target_do_not_show_one_model() -> None:
    first, second = Model("first", 1), Model("second", 1)
    spec = with_mounts(server(first.version), {"name": "draft", "mountPath": "/draft"})
    spec["volumes"].append({"name": "draft"} | claim(spec["volumes"][0]["name"], second.version))
    pod = Pod("namesakes", spec)
    until(lambda: "AlreadyExists" in pod.events())
    assert not pod.is_running(), json.dumps(pod.status())
