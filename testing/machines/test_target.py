"""The draws of the half-minute scenario, and its picture."""

import ipaddress
from collections import Counter
from xml.etree import ElementTree

import pytest

import drawing
import layout
from test_region import plan


@pytest.mark.parametrize("seed", range(2))
def test_each_server_that_is_on_asks_for_one_new_model(seed: int) -> None:
    target = plan("half-a-minute-2000", seed)
    assert (len(target.nodes), len(target.fleet.racks)) == (2000, 300)
    together, _, faults, *_ = target.phases
    wanted = Counter(load.models[0] for load in together.loads)
    assert wanted == {"rare-together": 4, "small-together": 540, "large-together": 1456}
    assert sum(target.models[name].size for name in wanted) / target.fleet.storage == 23
    assert len({load.node for load in together.loads}) == 2000
    dark, _, slow, *_ = faults.faults
    assert len({load.node for load in faults.loads} - set(dark.nodes)) == len(faults.loads) == 1940
    assert len({node.rack for node in slow.nodes}) == 12


def test_three_hundred_racks_have_addresses_of_their_own() -> None:
    addresses = [layout.inner(node) for node in plan("half-a-minute-2000").nodes]
    addresses += [*map(layout.router_address, range(300)), layout.ROOT, layout.LOCAL_STORAGE]
    assert len(set(addresses)) == len(addresses)
    assert all(ipaddress.ip_address(it) in ipaddress.ip_network("198.18.0.0/15") for it in addresses)


def test_each_wait_is_a_bar_of_its_length_and_the_struck_are_grey() -> None:
    loads = [{"node": f"n{it}", "model": "m<", "wait": it, "struck": it == 20} for it in (20, 5, 10)]
    picture = ElementTree.fromstring(drawing.svg("a & b", {"limits": {}}, loads))
    bars = [(float(it.attrib["width"]), it.get("fill") == drawing.STRUCK) for it in picture if len(it)]
    assert bars == [(175, False), (350, False), (700, True)]
