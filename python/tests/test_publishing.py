"""A trainer publishes, prefetches and tags without leaving Python."""

import json
import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import numpy
import pytest
from conftest import BINARY
from safetensors.numpy import save

import chainload


@pytest.fixture
def step(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(shutil.which(BINARY)).parent), prepend=os.pathsep)
    monkeypatch.setenv("CHAINLOAD_STORE", str(cluster.store))
    for name in "weights.bin", "optimizer.bin":
        (tmp_path / name).write_bytes(os.urandom(1000))
    return tmp_path


def test_a_checkpoint_goes_from_a_trainers_folder_to_a_nodes_memory(cluster, step, caplog):
    agent = cluster.add_agent()
    ref = chainload.publish(step, name="m", upload=True, exclude=["optimizer.*", "misspelt"])
    assert "left out no file" in caplog.text
    chainload.tag(ref, "prod")
    assert chainload.resolve("m:prod", socket=agent.socket) == ref
    chainload.prefetch(ref, socket=agent.socket, nodes="node0", lifetime=600.5)
    assert [it["model"] for it in json.loads(agent.command("ls", "--json").stdout) if it["ready"]] == [ref]
    shutil.rmtree(cluster.store)
    with chainload.open(ref, socket=agent.socket) as model:
        assert model.names() == ["weights.bin"]
        assert model.read("weights.bin", 0, 1000) == (step / "weights.bin").read_bytes()


def test_a_base_has_the_difference_kept_too(cluster, step):
    agent, weights, ref = cluster.add_agent(), numpy.random.default_rng(0).random(1 << 19, "float32"), None
    for name in "old", "new":
        (shard := cluster.store / name / "model.safetensors").parent.mkdir()
        weights[::1000] += 1
        shard.write_bytes(save({"w": weights}))
        ref = chainload.publish(shard.parent, name="m", base=ref, packs_guarded=True)
        if name == "old":
            chainload.prefetch(ref, socket=agent.socket)
    assert any((cluster.store / ".chainload/packs" / ref.partition("@")[2] / "difference-1").iterdir())
    with chainload.open(ref, socket=agent.socket) as model:
        assert numpy.array_equal(dict(model.tensors("np"))["w"], weights)


def test_a_part_can_be_prefetched(cluster, step):
    agent = cluster.add_agent()
    chainload.prefetch(chainload.publish(step, name="m", upload=True), socket=agent.socket, only="weights.*")
    assert [it["part_bytes"] for it in json.loads(agent.command("ls", "--json").stdout)] == [1000]


def test_each_failure_has_its_exception_and_the_commands_words(cluster, step):
    with pytest.raises(chainload.BadRequest, match="name"):
        chainload.publish(step, name="no name", upload=True)
    chainload.publish(step, name="m", upload=True)
    with pytest.raises(chainload.UnknownVersion):
        chainload.tag(f"m@{'0' * 64}", "prod")
    (step / "model-00001-of-00002.safetensors.incomplete").touch()
    with pytest.raises(chainload.BadSource, match="incomplete"):
        chainload.publish(step, name="m", upload=True)
    with pytest.raises(chainload.BadRequest, match="`nodes` is empty"):
        chainload.prefetch(f"m@{'0' * 64}", socket=cluster.dir / "socket", nodes=[])


def test_every_warning_of_the_command_is_logged_as_one(step, caplog):
    (step / "model.safetensors").write_bytes(b"no header" * 1000)
    chainload.publish(step, name="m", upload=True)
    assert any(it.levelname == "WARNING" and "model.safetensors" in it.message for it in caplog.records)


def reap_all(*_):
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


@pytest.mark.parametrize("handler", [signal.SIG_IGN, reap_all])
def test_a_failure_raises_whatever_the_trainer_does_with_sigchld(step, handler):
    usual = signal.signal(signal.SIGCHLD, handler)
    try:
        chainload.tag(chainload.publish(step, name="m", upload=True), "prod")
        with pytest.raises(chainload.UnknownVersion):
            chainload.tag(f"m@{'0' * 64}", "prod")
        with pytest.raises(chainload.BadRequest):
            chainload.publish(step, name="m", chunk_size="much")
    finally:
        signal.signal(signal.SIGCHLD, usual)


def test_no_variable_changes_what_a_call_does(cluster, step, monkeypatch):
    agent, whole = cluster.add_agent(), chainload.publish(step, name="m", upload=True)
    for name, value in {"ONLY": "weights.*", "DETACH": "1", "BACK": "1"}.items():
        monkeypatch.setenv(f"CHAINLOAD_{name}", value)
    assert chainload.publish(step, name="m", upload=True) == whole
    chainload.tag(whole, "prod")
    chainload.prefetch(whole, socket=agent.socket)
    listed = json.loads(agent.command("ls", "--json").stdout)
    assert [(it["model"], it["ready"], it.get("part_bytes")) for it in listed] == [(whole, True, None)]


@pytest.mark.parametrize("name, glob", [("exclude", "opt*"), ("include", "weights.*")])
def test_a_variable_narrows_the_files(step, monkeypatch, name, glob):
    whole = chainload.publish(step, name="m", upload=True)
    part = chainload.publish(step, name="m", upload=True, **{name: [glob]})
    monkeypatch.setenv(f"CHAINLOAD_{name.upper()}", glob)
    assert chainload.publish(step, name="m", upload=True) == part != whole


@pytest.mark.parametrize("name, value", [("DOMAINS", "other"), ("NODES", "other"), ("SELECT", "pool=other")])
def test_a_variable_narrows_the_nodes(cluster, step, monkeypatch, name, value):
    agent, ref = cluster.add_agent(), chainload.publish(step, name="m", upload=True)
    monkeypatch.setenv(f"CHAINLOAD_{name}", value)
    with suppress(chainload.Error):
        chainload.prefetch(ref, socket=agent.socket, timeout=3)
    monkeypatch.delenv(f"CHAINLOAD_{name}")
    assert json.loads(agent.command("ls", "--json").stdout) == []
