"""Two NUMA nodes, each with a core and a card."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from agent import TIER, Agent, publish, start_fleet

HUGE_PAGE = 2 << 20
CORES = """cat /proc/{pid}/task/*/status 2>/dev/null |
    awk '/^Name/ {{ name = $2 }} /^Cpus_allowed_list/ && name == "{name}" {{ print $2 }}' || true"""
PAGES = f"""for file in $(find {TIER} -type f -size +10M); do
    chattr -i $file
    numactl --length $(($(stat -c %s $file) / {HUGE_PAGE} * {HUGE_PAGE})) --file $file --dump-nodes
done"""


@pytest.mark.parametrize("nodes", [[0, 1], [1]], ids=str)
def test_a_chunks_card_thread_and_pages_are_on_one_node(
    store: str, agents: list[Agent], nodes: list[int]
) -> None:
    holder, loader = agents[:2]
    model = publish(holder.guest, store, 126)
    cards = ",".join(f"eth{node}" for node in nodes)
    start_fleet([holder, loader], f"--interfaces {cards} --ram-size 300MB --encrypt false")
    holder.load(model)
    cores: dict[str, set[str]] = {"send": set(), "receive": set()}
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loader.load, model)
        while not load.done() and not all(set(map(str, nodes)) <= it for it in cores.values()):
            for agent, name in ((holder, "send"), (loader, "receive")):
                cores[name].update(agent.guest.run(CORES.format(pid=agent.pid, name=name)).split())
        load.result()
    assert all(set(map(str, nodes)) <= it for it in cores.values()), cores

    (status,) = loader.json(f"status --nodes {loader.guest.name}")["nodes"]
    carried = {card["numa_node"]: card["received_bytes"] for card in status["links"]}
    loader.kill()
    ranges, placed = loader.guest.run(PAGES), [0, 0]
    for start, end, node in re.findall(r"(\w+)-(\w+): (\d)", ranges):
        placed[int(node)] += int(end, 16) - int(start, 16)
    print(f"placed {placed}, carried {carried}\n{ranges}")
    assert list(carried) == nodes
    # The first chunks come before the links are found, and one that changes links keeps its pages.
    for node in nodes:
        assert placed[node] + 4 * HUGE_PAGE > carried[node] > model.size / len(nodes) / 2
