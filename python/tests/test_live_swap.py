"""What the live-swap example refuses. `engines/test_serving.py` swaps a real engine."""

import json
import runpy
from pathlib import Path
from unittest.mock import Mock

import pytest

import chainload

EXAMPLE = Path(__file__).parents[2] / "examples/live_swap.py"
TODAY = {"config.json": b"{}", "tokenizer.json": b"old", "model.safetensors": b"old"}


@pytest.mark.parametrize("change", [{"tokenizer.json": b"new"}, {"deep/extra.json": b""}, {}], ids=str)
def test_only_the_weights_may_differ(cluster, monkeypatch, change):
    agent, engine, swap = cluster.add_agent(), Mock(), runpy.run_path(EXAMPLE)["swap"]
    monkeypatch.setenv("CHAINLOAD_SOCKET", str(agent.socket))
    old = chainload.open(cluster.publish("today", TODAY))
    new = cluster.publish("tomorrow", TODAY | {"model.safetensors": b"new"} | change)
    if change:
        with pytest.raises(ValueError, match=next(iter(change))):
            swap(engine, old, new)
    else:
        swap(engine, old, new)
    leased = [it["model"] for it in json.loads(agent.command("ls", "--json").stdout) if it["leased"]]
    assert (leased, bool(engine.mock_calls)) == (([old.ref], False) if change else ([new], True))
