"""Two NUMA nodes, each with a core and a card."""

import re

from agent import TIER, Agent, publish, start_fleet
from guest import Guest

CHUNK = 4 << 20
THREADS = """for task in /proc/{pid}/task/*; do
    grep -qx {name} $task/comm && grep Cpus_allowed_list $task/status | cut -f2 || true; done 2>/dev/null"""


def test_a_chunks_card_thread_and_pages_are_on_one_node(guests: list[Guest], store: str, agents: list[Agent]) -> None:
    holder, loader = agents = agents[:2]
    model = publish(guests[0], store, 260)
    start_fleet(agents, "--interfaces eth0,eth1 --ram-size 600MB --encrypt false")
    holder.load(model)
    assert loader.command(f"run {model.version} -- true").code == 0
    # A stream's thread stays for five seconds.
    for agent, name in ((holder, "send"), (loader, "receive")):
        assert {"0", "1"} <= set(agent.guest.run(THREADS.format(pid=agent.pid, name=name)).split())
    loader.load(model)
    (status,) = loader.json(f"status --nodes {loader.guest.name}")["nodes"]
    assert [card["numa_node"] for card in status["links"]] == [0, 1]

    loader.kill()
    ranges = loader.guest.run(f"""for file in $(find {TIER} -type f -size +10M); do
        chattr -i $file; numactl --length $(($(stat -c %s $file) / 4096 * 4096)) --file $file --dump-nodes; done""")
    placed = [0, 0]
    for start, end, node in re.findall(r"(\w+)-(\w+): (\d)", ranges):
        placed[int(node)] += int(end, 16) - int(start, 16)
    carried = [card["received_bytes"] for card in status["links"]]
    print(f"placed {placed}, carried {carried}\n{ranges}")
    # The first chunks come before the links are found.
    assert sum(carried) > model.size * 0.8
    for node in (0, 1):
        assert placed[node] > carried[node] - CHUNK > model.size / 4
