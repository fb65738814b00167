"""What a live swap refuses. `engines/test_swap.py` swaps a real engine."""

import json
import select
import signal

import numpy
import pytest
from conftest import Cluster
from safetensors.numpy import load, save
from test_leases import spoil, start

import chainload
from chainload.vllm import SwapFailed, SwapRefused, swap
from chainload.vllm.differences import differences

SHARD = "model-2.safetensors"


def shard(value=0, name="b", shape=(2, 3), dtype="float32"):
    return save({name: numpy.full(shape, value, dtype), "bias": numpy.zeros(1)}, {"step": str(value)})


TODAY = {
    "config.json": b"{}",
    "tokenizer.json": b"old",
    "model-1.safetensors": shard(name="a"),
    SHARD: shard(),
}
CHANGES = {
    "only values": {},
    "settings": {"config.json": b'{"rope_theta": 1}'},
    "tokenizer": {"tokenizer.json": b"new"},
    "another file": {"deep/extra.json": b""},
    "another shard": {"model-3.safetensors": shard(name="c")},
    "lacks a shard": {SHARD: None},
    "lacks a tensor": {SHARD: save({"bias": numpy.zeros(1)})},
    "another tensor": {SHARD: save(load(shard()) | {"c": numpy.zeros(1)})},
    "no header's JSON": {SHARD: (2).to_bytes(8, "little") + b"{["},
    "cut short": {SHARD: shard(1)[:-1]},
    "no header": {SHARD: b"version 1"},
    "shape": {SHARD: shard(shape=(3, 2))},
    "type": {SHARD: shard(dtype="int32")},
}


STEPS = ["chainload_traits", "reset", "chainload_load", "reset", "chainload_resume"]


class Engine:
    """Two workers, of which only the second has `traits`. `faults` has what some steps give, by number."""

    def __init__(self, traits=(), faults=None):
        self.steps, self.traits, self.faults = [], traits, faults or {}

    def collective_rpc(self, method, *, kwargs):
        return self.take(method, [["vLLM 0.32"], self.traits])

    def reset_prefix_cache(self):
        return self.take("reset", True)

    def take(self, step, result):
        result = self.faults.get(len(self.steps), result)
        self.steps.append(step)
        if isinstance(result, BaseException):
            raise result
        return result


@pytest.fixture
def old(cluster):
    with chainload.open(cluster.publish("today", TODAY), socket=cluster.add_agent().socket) as model:
        yield model


@pytest.fixture
def new(cluster):
    return cluster.publish("tomorrow", TODAY | {SHARD: shard(1)})


def leased(cluster):
    return [
        it["model"] for it in json.loads(cluster.agents[0].command("ls", "--json").stdout) if it["leased"]
    ]


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_only_the_weights_values_may_differ(tmp_path, change):
    def version(folder, files):
        for name in (name for name in files if files[name] is not None):
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(files[name])
        return chainload.Version(folder.name, folder, "no socket")

    old, new = version(tmp_path / "old", TODAY), version(tmp_path / "new", TODAY | {SHARD: shard(1)} | change)
    assert differences(old, new) == list(change)


def test_a_swap_moves_the_lease(cluster, old, new):
    engine = Engine()
    with swap(engine, old, new) as model:
        assert (model.ref, engine.steps, leased(cluster)) == (new, STEPS, [new])


def test_an_engine_reads_its_sampling_defaults_while_it_still_has_the_old_version(cluster, old, new):
    engine, held = Engine(), []
    engine.get_default_sampling_params = lambda: held.extend(leased(cluster))
    with swap(engine, old, new):
        assert old.ref in held


def test_a_version_that_differs_in_more_never_reaches_the_engine(cluster, old):
    engine = Engine()
    with pytest.raises(SwapRefused, match="config.json"):
        swap(engine, old, cluster.publish("other", TODAY | CHANGES["settings"]))
    assert (engine.steps, leased(cluster)) == ([], [old.ref])


@pytest.mark.parametrize("trait", ["the device cuda on x86_64", "the quantisation fp8", "vLLM 0.99"])
def test_one_unproven_trait_of_one_worker_is_enough_to_refuse(cluster, old, new, trait):
    engine = Engine([trait])
    with pytest.raises(SwapRefused, match=f"right with {trait}$"):
        swap(engine, old, new)
    assert (engine.steps, leased(cluster)) == (STEPS[:1], [old.ref])


@pytest.mark.parametrize(
    ("step", "fault", "error"),
    [
        (0, NotImplementedError(), SwapRefused),
        (1, False, SwapRefused),
        (2, MemoryError(), SwapFailed),
        (2, KeyboardInterrupt(), KeyboardInterrupt),
        (3, False, SwapFailed),
        (4, RuntimeError(), SwapFailed),
    ],
)
def test_no_step_follows_one_that_fails(cluster, old, new, step, fault, error):
    engine = Engine(faults={step: fault})
    with pytest.raises(error):
        swap(engine, old, new)
    assert (engine.steps, leased(cluster)) == (STEPS[: step + 1], [old.ref])


def test_a_spoilt_file_ends_an_engine_that_is_older_than_two_swaps(cluster: Cluster) -> None:
    first, *later = (cluster.publish(f"m{it}", {"w": b"weights", SHARD: shard(it)}) for it in range(3))
    script = f"""
import chainload.vllm, subprocess, time
from unittest.mock import Mock
subprocess.Popen(["cat"])
time.sleep(0.05)  # A birth is known to a tick of 10 ms.
for ref in {later}:
    model = chainload.vllm.swap(Mock(collective_rpc=Mock(return_value=[])), model, ref)
print(model.path)
signal.pause()
"""
    reader = start((first, cluster.add_agent()), script)
    spoil(reader.stdout.readline().strip())
    assert reader.wait() == -signal.SIGTERM
    with reader.stdin:
        assert select.select([reader.stdout], [], [], 30)[0], "the engine still has the pipe open"
