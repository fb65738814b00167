"""The region's draws and floors, and a tiny region on real processes."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pytest

import floors
import layout
import scenario
import summary
from floors import Rates, Want

RATES = Rates(link=50, uplink=100, storage=40)


def plan(name: str, seed: int = 0) -> scenario.Plan:
    drawn: scenario.Plan = scenario.read(
        SimpleNamespace(scenario=name, set=[], phases=None, seed=seed, scale=1)
    )
    return drawn


@pytest.mark.parametrize("seed", range(3))
def test_the_region_has_the_size_that_it_says(seed: int) -> None:
    region = plan("region", seed)
    assert (len(region.nodes), min(region.fleet.racks), max(region.fleet.racks)) == (2400, 4, 18)
    assert sum(it.size for it in region.models.values()) / region.fleet.storage == pytest.approx(55)
    for phase in region.phases:
        asked = {(load.node, *load.models) for load in phase.loads}
        assert set(Counter(node for node, _ in asked).values()) == {3}
        assert len({model for _, model in asked}) == 520


def test_machines_hold_whole_racks_and_storage_tells_their_nodes_apart() -> None:
    hosts = [f"192.0.2.{number}" for number in range(20)]
    places = list(layout.whole_racks(plan("region"), hosts))
    assert len({(it.node.rack, it.machine) for it in places}) == len({it.node.rack for it in places})
    assert max(Counter(it.machine for it in places).values()) <= 2400 / 20 + 4
    laid_out = layout.Layout(layout.Kind.RACK, "", hosts, "", [], places)
    for place in places[::7]:
        for port in (place.source_ports[0], place.source_ports[-1]):
            assert laid_out.caller(place.address, port) == place.node


def test_a_piece_crosses_each_cut_once_and_the_tightest_sets_the_floor() -> None:
    wants = [Want(node, "rack", piece, 400, 0) for node, piece in ("ax", "bx", "by", "cz")]
    assert floors.slowest(wants, RATES) == 30
    assert floors.slowest(wants, Rates(link=50, uplink=20, storage=40)) == 60
    assert floors.slowest(wants, Rates(link=10, uplink=20, storage=40)) == 80


@pytest.mark.parametrize(("later", "floor"), [(0, 20), (4, 16), (50, 10)])
def test_storage_works_ahead_of_those_who_come_later(later: float, floor: float) -> None:
    assert floors.slowest([Want("a", "r", "x", 400, 0), Want("b", "s", "y", 400, later)], RATES) == floor


def test_the_medians_floor_serves_the_cheapest_half_first() -> None:
    sizes = {"x": 4000, "y": 400, "z": 200}
    wants = [Want(str(node), "r", piece, sizes[piece], 0) for node, piece in enumerate("xxxyyz")]
    assert floors.median(wants, RATES) == 15
    # Those who come late need only their own links.
    late = [Want(str(node), "r", piece, sizes[piece], 9 * node) for node, piece in enumerate("xxxyyz")]
    assert floors.median(late, RATES) == 8


def test_every_reader_of_a_tiny_region_gets_its_bytes_through_faults(tmp_path: Path) -> None:
    if "root" in os.environ.get("CHAINLOAD_TEST_WITHOUT", "").split(","):
        with open(os.environ.get("CHAINLOAD_TEST_SKIPS", os.devnull), "a") as skips:
            print("testing/machines/test_region.py (needs root)", file=skips)
        pytest.skip("needs root")
    faults = [
        f'{{ at = 0, do = "{kind}", nodes = "{node}", for = 1 }}'
        for kind, node in (("lossy", "0.1"), ("slow", "1.1"))
    ]
    settings = [
        "fleet.racks=[4, 4]",
        "models.adapter.count=4",
        "models.giant={ mb = 1, files = 10, parts = 4 }",
        *(
            f"models.{name}={{ mb = 0.1, files = 2 }}"
            for name in "huge large medium small little tiny".split()
        ),
        f"every_phase.faults=[{', '.join(faults)}]",
        "every_phase.limits={}",
    ]
    command = [sys.executable, str(Path(__file__).parent), "here", "region", "--phases=together"]
    command += [f"--binary={os.environ['CHAINLOAD_TEST_BINARY']}", f"--results={tmp_path}"]
    subprocess.run([*command, *(f"--set={setting}" for setting in settings)], check=True)
    [run] = summary.runs([tmp_path])
    assert run["outcomes"] == {"right": 24}
    figures = run["figures"]
    assert figures["slowest"] > figures["floor"] >= figures["median_floor"] > 0
    assert figures["storage_copies"] >= 1
