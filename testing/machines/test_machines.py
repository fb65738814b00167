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
import names
import page
import record
import saved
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


def test_the_nightly_rollout_has_400_servers_in_all_150_racks():
    assert (len(plan("nightly").nodes), len(plan("nightly").fleet.racks)) == (400, 150)


def entropy(values):
    return -sum(count / len(values) * math.log2(count / len(values)) for count in Counter(values).values())


def test_weights_are_as_compressible_as_trained_ones():
    assert 10.4 < entropy(memoryview(models.normal_bf16(1 << 20, 0.02)).cast("H")) < 10.7
    for spread in (24, 96):
        assert 6.4 < entropy(models.normal_fp8(1 << 20, spread)) < 6.7


def test_only_bytes_that_the_same_rack_had_read_are_rereads(tmp_path):
    storage = Storage(layout.on_one_machine(plan("sites")), tmp_path)
    storage.home.mkdir()
    (storage.home / "reads").write_text(
        "198.18.0.1 /m/a 206 100 bytes=0-99 40001\n"
        "198.18.1.1 /m/a 206 100 bytes=0-99 40002\n"
        "198.18.0.2 /m/a 206 30 bytes=90-189 40003\n"
        "198.18.0.2 /m/b 200 50 - 40004\n"
    )
    assert storage.count_reads(0) == {"bytes": 280, "reread_bytes": 10, "index_bytes": 0}


def write_run(folder, loads, seed=0, counters=None):
    """A run on one machine. Each load is (its number, its outcome, its wait)."""
    phase = {"name": "serving", "about": "a test", "seed": seed, "has_engine": True, "machines": ["m"]}
    phase |= {"loads": len({number for number, *_ in loads}) or 1, "limits": {"slowest": 12, "serving": 50}}
    phase |= {"storage": {"bytes": 1, "reread_bytes": 0}, "asked_bytes": 1, "model_bytes": 1}
    events = [
        {"event": "phase", "unlimited_uplink": None, **phase},
        {"event": "machine", "cores": 2, "processor": "Z80", "busy_before": 0},
        {"event": "agent", "has_died": False, "memory": 1, "cores": 0, "counters": counters or {}},
    ]
    for number, outcome, wait in loads:
        load = {
            "event": "load",
            "node": "n",
            "model": "m",
            "number": [number, 0],
            "floor": 8,
            "struck": False,
        }
        events.append({**load, "outcome": outcome, "wait": wait, "serving": wait + 40})
    (folder / "m.jsonl").write_text("".join(json.dumps({"phase": "p", **event}) + "\n" for event in events))
    return summary.runs([folder])[0]


@pytest.mark.parametrize(
    ("loads", "verdict"),
    [
        ([(0, "right", 9)], "; ok"),
        ([(0, "right", 11)], "MISSED serving <= 50"),
        ([(0, "right", 13)], "MISSED slowest <= 12, serving <= 50"),
        ([(0, "WRONG", 9), (0, "right", 9)], "FAILED: 1 WRONG"),
        ([], "FAILED: 1 missing"),
    ],
)
def test_a_phase_passes_only_with_right_bytes_in_time(tmp_path, capsys, loads, verdict):
    write_run(tmp_path, loads)
    assert summary.show([tmp_path], False) == (verdict == "; ok")
    assert capsys.readouterr().out.strip().endswith(verdict)


def test_serving_has_a_median_and_a_p99(tmp_path):
    figures = write_run(tmp_path, [(number, "right", number + 1) for number in range(400)])["figures"]
    assert [figures[key] - 40 for key in ("serving_median", "serving_p99", "serving")] == [200, 396, 400]


def test_a_verdict_that_lifts_another_is_not_counted(tmp_path):
    counters = {f'{names.VERDICTS}_total{{reason="{reason}"}}': 2 for reason in ("slow", names.ALL_CLEAR)}
    assert write_run(tmp_path, [(0, "right", 9)], counters=counters)["figures"]["verdicts"] == 2


@pytest.mark.parametrize("name", [names.VERDICTS, names.BYPASSES, names.ALL_CLEAR, names.FOLLOWING])
def test_the_agent_still_uses_the_names_that_we_count(name):
    sources = [
        path
        for crate in ("chain", "origin", "relay", "traffic", "transport")
        for path in (saved.REPOSITORY / "crates" / crate).rglob("*.rs")
    ]
    assert any(f'"{name}' in path.read_text() for path in sources), "bring names.py up to date"


def test_the_page_shows_the_worst_run_and_every_miss_of_the_last_commit_alone(tmp_path):
    runs = [("old", "right", 30), ("new", "right", 9), ("new", "right", 12), ("new", "WRONG", 8)]
    text = page.text(
        [{"commit": it, **write_run(tmp_path, [(0, *load)], seed)} for seed, (it, *load) in enumerate(runs)]
    )
    assert "| 49.0, **52.0**, 48.0 |" in text and "70.0" not in text
    assert "`serving` reached 52 against a limit of 50, and missed in 1 of 3 runs" in text
    assert "seed 3 failed: 1 WRONG" in text and "Not measured on this commit: `nightly`" in text


def test_the_page_is_what_the_saved_runs_say():
    assert saved.PAGE.read_text() == page.text(record.read(saved.RUNS)), "run `python3 testing/machines page`"
