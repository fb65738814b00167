"""Reading a version while its weights arrive."""

import json
import os
import signal
import socket
import subprocess
import sys
import time

import numpy
import pytest
from conftest import BINARY, Agent, Cluster, wait_until
from held_store import HeldStore
from safetensors.numpy import save

import chainload
from chainload.vllm.cache_key import architecture

TENSORS = {f"layer{n}": numpy.random.default_rng().random((100, 1000), "float32") for n in range(3)}
SHARDS = {f"model-{n}.safetensors": save({name: TENSORS[name]}) for n, name in enumerate(TENSORS)}
FILES = {"config.json": b"{}", "empty": b"", **SHARDS}
FIRST, SECOND, THIRD = SHARDS


@pytest.fixture
def ref(cluster):
    return cluster.publish("llama", FILES)


@pytest.fixture
def agent(cluster, held, gates):
    return cluster.add_agent(store=held.url)


@pytest.fixture(params=["auto", "off"], ids=["gated", "ungated"])
def model(request, ref, agent):
    agent.kill()
    agent.argv.append(f"--gate={request.param}")
    agent.start()
    with chainload.open(ref, socket=agent.socket, early=True) as model:
        yield model


def test_every_name_size_and_header_is_known_before_any_weights_are_read(model):
    assert model.names() == sorted(FILES)
    assert (model.path / "config.json").read_bytes() == b"{}"
    assert model.size(THIRD) == len(FILES[THIRD])
    assert model.header(THIRD) == {
        "layer2": {"dtype": "F32", "shape": [100, 1000], "data_offsets": [0, 400000]}
    }
    assert not model.has_arrived(THIRD)


def test_files_and_tensors_come_as_they_land_across_an_agents_restart(model, agent, held):
    files, tensors = model.files(), model.tensors("numpy")
    assert [next(files), next(files)] == ["config.json", "empty"]
    for shard, name in zip(SHARDS, TENSORS, strict=True):
        agent.kill()
        agent.start()
        held.release(shard)
        assert next(files) == shard
        key, tensor = next(tensors)
        assert key == name and (tensor == TENSORS[name]).all()
    assert next(files, None) is next(tensors, None) is None
    agent.kill()
    model.wait(timeout=0)


def test_the_weights_keep_coming_though_nobody_waits_and_the_agent_restarts(model, agent, held):
    agent.kill()
    agent.start()
    held.release_all()
    wait_until(lambda: all(map(model.has_arrived, FILES)))


def test_a_wait_says_why_it_failed(cluster, model, held):
    with pytest.raises(chainload.TimedOut, match=FIRST):
        model.wait_for(FIRST, timeout=0.05)
    with pytest.raises(chainload.TimedOut):
        list(model.files(timeout=0.05))
    with pytest.raises(chainload.NoSuchFile):
        model.wait_for("other.safetensors")
    (cluster.store / "llama" / SECOND).write_bytes(bytes(len(FILES[SECOND])))
    held.release_all()
    with pytest.raises(chainload.BadSource, match=SECOND):
        model.wait_for(SECOND)
    assert not model.has_arrived(SECOND)


@pytest.mark.parametrize("model", ["auto"], indirect=True)
def test_an_agent_that_returns_with_other_tiers_gives_an_error_and_not_an_endless_wait(
    ref, model, agent, held
):
    engine = agent.spawn(
        "run", ref, "--early", "--", "sh", "-c", "echo started; read _", stderr=subprocess.PIPE
    )
    assert engine.stdout.readline() == "started\n"
    agent.kill()
    agent.argv = [word.replace("/ram", "/moved") for word in agent.argv]
    agent.start()
    held.release_all()
    with pytest.raises(chainload.Error, match="other tiers"):
        model.wait_for(FIRST)
    assert engine.wait() == 1 and "other tiers" in engine.stderr.read()


PATIENT = f"""
import os, pathlib, sys
from safetensors import safe_open

folder = pathlib.Path(sys.argv[1])
print([(it.is_file(), os.path.getsize(it)) for it in sorted(folder.glob("*.safetensors"))], flush=True)
assert not (folder / "other.safetensors").exists()
print(len((folder / "{FIRST}").read_bytes()), flush=True)
print(safe_open(folder / "{SECOND}", "numpy").keys(), flush=True)
"""


def test_under_run_files_look_whole_and_opening_one_waits(ref, agent, held):
    engine = agent.spawn("run", ref, "--early", "--", sys.executable, "-c", PATIENT, "{}")
    assert engine.stdout.readline() == f"{[(True, len(shard)) for shard in SHARDS.values()]}\n"
    held.release(FIRST)
    assert engine.stdout.readline() == f"{len(FILES[FIRST])}\n"
    held.release(SECOND)
    assert engine.stdout.readline() == "['layer1']\n"
    assert engine.wait() == 0


@pytest.mark.parametrize("flags", [[], ["--early"]], ids=["plain", "early"])
def test_a_nested_run_does_not_hide_what_is_still_arriving(cluster, ref, agent, flags):
    adapter = cluster.publish("adapter", {"a": b"a"})
    script = 'test -f "$OUTER" && echo "$CHAINLOAD_ARRIVING"'
    inner = [BINARY, "run", adapter, "--socket", agent.socket, *flags, "--", "sh", "-c", script]
    outer = agent.command("run", ref, "--early", "--", "env", f"OUTER={{}}/{FIRST}", *inner, check=True)
    names = [it["model"].split("@")[0] for it in json.loads(outer.stdout)]
    assert names == ["adapter"] * len(flags) + ["llama"]


def test_only_versions_that_differ_in_nothing_but_values_share_a_cache_key(cluster, agent):
    def key(name, changes):
        with chainload.open(cluster.publish(name, FILES | changes), socket=agent.socket, early=True) as model:
            return architecture(model)

    today, layer = key("today", {}), TENSORS["layer0"]
    assert today == key("tomorrow", {FIRST: save({"layer0": layer + 1}), "README.md": b"new"})
    others = [
        {FIRST: save({"layer0": layer.reshape(1000, 100)})},
        {FIRST: save({"layer0": layer.astype("float16")})},
        {"config.json": json.dumps({"rope_theta": 1}).encode()},
        {"modeling.py": b"pass"},
    ]
    assert len({today, *(key(f"other{n}", changes) for n, changes in enumerate(others))}) == 5


def test_a_command_that_hears_of_the_failure_first_cannot_make_it_a_success(cluster, ref, agent, held):
    script = """
import chainload, contextlib
print("started", flush=True)
with contextlib.suppress(chainload.BadSource):
    chainload.inherited()[0].wait()
"""
    engine = agent.spawn("run", ref, "--early", "--", sys.executable, "-c", script)
    assert engine.stdout.readline() == "started\n"
    time.sleep(0.2)
    engine.send_signal(signal.SIGSTOP)
    (cluster.store / "llama" / SECOND).write_bytes(bytes(len(FILES[SECOND])))
    held.release_all()
    assert engine.stdout.read() == ""
    engine.send_signal(signal.SIGCONT)
    assert engine.wait() == 65


@pytest.mark.parametrize("is_sound", [True, False])
def test_the_worker_of_a_killed_run_is_ended_only_if_the_load_fails(
    cluster: Cluster, ref: str, agent: Agent, held: HeldStore, is_sound: bool
) -> None:
    script = f"(echo started; wc -c < {{}}/{SECOND}) & wait"
    engine = agent.spawn("run", ref, "--early", "--", "sh", "-c", script)
    assert engine.stdout.readline() == "started\n"
    engine.kill()
    engine.wait()
    if not is_sound:
        (cluster.store / "llama" / SECOND).write_bytes(bytes(len(FILES[SECOND])))
    held.release_all()
    assert engine.stdout.read() == (f"{len(FILES[SECOND])}\n" if is_sound else "")
    wait_until(lambda: agent.command("evict", ref).returncode != 76)


def test_ctrl_c_reaches_an_early_command_once(ref, agent):
    script = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGUSR1])
print("started", flush=True)
while True:
    print(signal.sigwait([signal.SIGINT, signal.SIGUSR1]).name, flush=True)
"""
    keyboard, terminal = os.openpty()
    argv = ["run", ref, "--early", "--", sys.executable, "-c", script]
    engine = agent.spawn(*argv, launcher=["setsid", "--ctty"], stdin=terminal)
    assert engine.stdout.readline() == "started\n"
    # Or the two might merge.
    engine.send_signal(signal.SIGSTOP)
    os.write(keyboard, b"\x03")
    assert engine.stdout.readline() == "SIGINT\n"
    engine.send_signal(signal.SIGCONT)
    engine.send_signal(signal.SIGUSR1)
    assert engine.stdout.readline() == "SIGUSR1\n"


def test_only_a_file_of_the_version_can_have_arrived(cluster, agent):
    ref = cluster.publish("m", {"config.json": b"{}", "unet/model.safetensors": SHARDS[FIRST]})
    with chainload.open(ref, socket=agent.socket, early=True) as model:
        assert model.wait_for("config.json").read_bytes() == b"{}"
        for name in ["unet", "", "../..", "/etc/passwd", "../" * 20 + "etc/passwd"]:
            assert not model.has_arrived(name)
            with pytest.raises(chainload.NoSuchFile):
                model.wait_for(name)


@pytest.mark.parametrize(
    ("fields", "is_early"),
    [
        ({"tier": None, "no_wait": False, "with": []}, False),
        ({"tier": "ram", "no_wait": False}, False),
        ({"tier": "ram", "no_wait": False, "knows_gate": True}, True),
        ({"tier": None, "no_wait": False}, True),
    ],
    ids=["the run of 0.2.0", "its package", "one that knows the gate", "the manual's example"],
)
def test_a_client_that_would_miss_a_failure_behind_the_gate_waits_and_hears_of_it(
    cluster, ref, agent, held, fields, is_early
):
    request = {"protocol": 1, "op": "load", "model": ref, "early": True} | fields
    with chainload.open(ref, socket=agent.socket, early=True), socket.socket(socket.AF_UNIX) as line:
        line.connect(str(agent.socket))
        line.sendall(json.dumps(request).encode() + b"\n")
        for reply in map(json.loads, line.makefile()):
            if reply["event"] != "progress":
                break
            if not is_early:
                with open(cluster.store / "llama" / SECOND, "r+b") as file:
                    file.write(bytes(len(FILES[SECOND])))
                held.release_all()
    assert reply.get("kind", reply["event"]) == ("ready" if is_early else "bad_source")
