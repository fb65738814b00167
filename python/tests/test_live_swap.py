"""What the live-swap example refuses. `engines/test_serving.py` swaps a real engine."""

import json
import runpy
from pathlib import Path
from unittest.mock import Mock

import numpy
import pytest
from safetensors.numpy import save

import chainload

EXAMPLE = Path(__file__).parents[2] / "examples/live_swap.py"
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
    "tokenizer": {"tokenizer.json": b"new"},
    "another file": {"deep/extra.json": b""},
    "another shard": {"model-3.safetensors": shard(name="c")},
    "lacks a shard": {SHARD: None},
    "lacks a tensor": {SHARD: save({"bias": numpy.zeros(1)})},
    "cut short": {SHARD: shard(1)[:-1]},
    "no header": {SHARD: b"version 1"},
    "shape": {SHARD: shard(shape=(3, 2))},
    "type": {SHARD: shard(dtype="int32")},
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_only_the_weights_may_differ(cluster, monkeypatch, change):
    agent, engine, swap = cluster.add_agent(), Mock(), runpy.run_path(EXAMPLE)["swap"]
    monkeypatch.setenv("CHAINLOAD_SOCKET", str(agent.socket))
    monkeypatch.setenv("CHAINLOAD_ALLOW_INCOMPLETE", "true")
    old = chainload.open(cluster.publish("today", TODAY))
    files = TODAY | {SHARD: shard(1)} | change
    new = cluster.publish("tomorrow", {name: data for name, data in files.items() if data is not None})
    if change:
        with pytest.raises(ValueError, match=next(iter(change))):
            swap(engine, old, new)
    else:
        swap(engine, old, new)
    leased = [it["model"] for it in json.loads(agent.command("ls", "--json").stdout) if it["leased"]]
    assert (leased, bool(engine.mock_calls)) == (([old.ref], False) if change else ([new], True))
