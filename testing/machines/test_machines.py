"""The parts of the rig that decide what a figure says. None of these needs root."""

import json
import math
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pytest

import faults
import layout
import models
import scenario
import summary
from services import Storage

SCENARIOS = sorted(Path(__file__).with_name("scenarios").iterdir())


def plan(name):
    return scenario.read(SimpleNamespace(scenario=name, set=[], phases=None, seed=0, scale=1))


@pytest.mark.parametrize("path", SCENARIOS, ids=lambda path: path.stem)
def test_a_scenario_names_what_exists_and_every_machine_draws_the_same(path):
    one, other = plan(path.stem), plan(path.stem)
    assert repr(one.phases) == repr(other.phases)
    for phase in one.phases:
        assert {fault.do for fault in phase.faults} <= faults.KINDS.keys()
        assert {name for load in phase.loads for name in load.models} <= one.models.keys()


def test_weights_are_as_compressible_as_trained_ones():
    counts = Counter(memoryview(models.normal_bf16(1 << 20, 0.02)).cast("H"))
    entropy = -sum(count / 2**20 * math.log2(count / 2**20) for count in counts.values())
    assert 10.4 < entropy < 10.7


def test_only_bytes_that_the_same_rack_had_read_are_rereads(tmp_path):
    storage = Storage(layout.on_one_machine(plan("sites")), tmp_path)
    storage.home.mkdir()
    (storage.home / "reads").write_text(
        "198.18.0.1 /m/a 206 100 bytes=0-99\n"
        "198.18.1.1 /m/a 206 100 bytes=0-99\n"
        "198.18.0.2 /m/a 206 30 bytes=90-189\n"
        "198.18.0.2 /m/b 200 50 -\n"
    )
    assert storage.count_reads(0) == {"bytes": 280, "reread_bytes": 10, "index_bytes": 0}


@pytest.mark.parametrize(
    ("loads", "verdict"),
    [
        ([("right", 9)], "; ok"),
        ([("right", 11)], "MISSED slowest <= 10"),
        ([("WRONG", 9), ("right", 9)], "FAILED: 1 WRONG"),
        ([], "FAILED: 1 missing"),
    ],
)
def test_a_phase_passes_only_with_right_bytes_in_time(tmp_path, capsys, loads, verdict):
    storage, sizes = {"bytes": 1, "reread_bytes": 0}, {"asked_bytes": 1, "model_bytes": 1}
    events = [
        {
            "event": "phase",
            "machines": ["m"],
            "loads": 1,
            "limits": {"slowest": 10},
            "storage": storage,
            **sizes,
        },
        {"event": "machine"},
    ]
    load = {"event": "load", "node": "n", "number": [0, 0], "floor": 8, "struck": False}
    events += [{**load, "outcome": outcome, "wait": wait} for outcome, wait in loads]
    (tmp_path / "m.jsonl").write_text("".join(json.dumps({"phase": "p", **event}) + "\n" for event in events))
    assert summary.show([tmp_path], False) == (verdict == "; ok")
    assert capsys.readouterr().out.strip().endswith(verdict)
