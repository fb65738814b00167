"""Nodes with several cards. Most count bytes and not seconds, so a busy machine does not fail them."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, require, wait_until

sys.path.append(str(Path(__file__).parents[2] / "testing/machines"))
import links

RATE, SIZE = 8e6, 96_000_000


@pytest.fixture
def fleet(request: pytest.FixtureRequest) -> Iterator[links.Fleet]:
    require("root", os.geteuid() == 0)
    require("mount", subprocess.run(["unshare", "--net", "--mount", "true"]).returncode == 0)
    with links.fleet(BINARY, getattr(request, "param", 2), 4, RATE) as it:
        yield it


def counts(fleet: links.Fleet, what: str = "received_bytes") -> list[int]:
    return [card[what] for card in fleet.status(1)["links"]]


def on_the_wire(fleet: links.Fleet, node: int, way: str) -> list[int]:
    """By the kernel's count."""
    files = [f"/sys/class/net/eth{card}/statistics/{way}_bytes" for card in range(4)]
    return list(map(int, subprocess.check_output([*fleet.nodes[node].enter, "cat", *files]).split()))


@pytest.mark.parametrize(
    ("is_one_subnet", "listen", "encrypt"),
    [(False, "10.0.0.{}:7400", "true"), (True, "10.0.0.{}:7400", "false"), (True, "0.0.0.0:7400", "true")],
)
def test_every_card_at_both_ends_carries_its_share(
    fleet: links.Fleet, is_one_subnet: bool, listen: str, encrypt: str
) -> None:
    fleet.wire(is_one_subnet)
    fleet.start(4, f"--encrypt={encrypt}", listen=listen)
    fleet.publish(SIZE, "256KiB")
    fleet.load()
    for carried in (counts(fleet), on_the_wire(fleet, 0, "tx"), on_the_wire(fleet, 1, "rx")):
        assert min(carried) > SIZE / 8, carried
    assert "WARN" not in (fleet.dir / "0.log").read_text()
    assert "10.0.3.2" in fleet.command(0, "status")


@pytest.mark.parametrize(("node", "card"), [(1, 2), (0, 0), (1, 0)])
def test_a_load_goes_on_without_a_card_and_takes_it_back(fleet: links.Fleet, node: int, card: int) -> None:
    """Card 0 has the node's own address, and so its control lines. The others are too slow to finish soon."""

    def meanwhile() -> None:
        wait_until(lambda: min(counts(fleet)) > 0)
        for other in {0, 1, 2, 3} - {card}:
            fleet.shape(1, other, RATE / 4)
        fleet.cut(node, card)
        wait_until(lambda: counts(fleet, "losses")[card] > 0)
        before = counts(fleet)
        # More than lines that had not been made again would take to be given up.
        wait_until(lambda: sum(counts(fleet)) > sum(before) + 3 * RATE)
        assert counts(fleet)[card] == before[card]
        fleet.cut(node, card, is_cut=False)
        wait_until(lambda: counts(fleet)[card] > before[card])

    fleet.wire(is_one_subnet=False)
    fleet.start(4)
    fleet.publish(SIZE, "256KiB")
    fleet.load(meanwhile)


def test_a_card_that_is_made_again_sends_again(fleet: links.Fleet) -> None:
    """As when its driver is reloaded. It has its old name and address, but is another device."""
    fleet.wire(is_one_subnet=False)
    fleet.start(4)
    fleet.publish(SIZE, "256KiB")
    fleet.nodes[0].shell("ip link delete eth1")
    fleet.switch.shell(
        "ip link add name p0-1 master switch1 mtu 9000 up "
        f"type veth peer name eth1 mtu 9000 netns {fleet.nodes[0].pid}"
    )
    fleet.nodes[0].shell("ip address add 10.0.1.1/24 dev eth1; ip link set eth1 up")
    fleet.shape(0, 1, RATE)
    wait_until(lambda: b"%eth1:" in subprocess.check_output([*fleet.nodes[0].enter, "ss", "-ltn"]))
    fleet.load()
    assert min(counts(fleet)) > SIZE / 8


def test_cards_that_drop_large_packets_give_way_to_the_nodes_own_address(fleet: links.Fleet) -> None:
    """As behind a switch that lacks jumbo frames. A shaper drops what is larger than its bucket."""
    fleet.wire(is_one_subnet=False)
    fleet.start(0, "--interfaces=eth1,eth2,eth3")
    for card in (1, 2, 3):
        fleet.switch.shell(f"tc qdisc replace dev p1-{card} root tbf rate 1gbit burst 2000 latency 50ms")
    fleet.publish(SIZE // 2, "256KiB")
    fleet.load()
    assert sum(counts(fleet, "losses")) > 0 == sum(counts(fleet))


@pytest.mark.parametrize("fleet", [3], indirect=True)
def test_a_node_that_restarts_with_its_own_card_dead_holds_up_no_other_rack(fleet: links.Fleet) -> None:
    """Node 1 shares the holder's rack, and node 2 does not. The store has lost the files."""

    def launch(node: int) -> subprocess.Popen[bytes]:
        flags = [f"--listen=10.0.0.{node + 1}:7400", f"--domain=rack{node // 2}"]
        return fleet.launch(node, *flags, "--interfaces=eth0,eth1,eth2,eth3")

    def wait() -> float:
        words = [
            BINARY,
            "run",
            f"--socket={fleet.dir}/1/socket",
            "--timeout=60s",
            fleet.version,
            "--",
            "true",
        ]
        with subprocess.Popen(words) as other:
            began = time.monotonic()
            said = fleet.command(2, "run", "--timeout=60s", fleet.version, "--", "echo", "held")
            other.kill()
        assert said == "held\n"
        return time.monotonic() - began

    def publish() -> None:
        fleet.publish(SIZE, "1MiB")
        for file in fleet.dir.glob("store/*/weights"):
            file.unlink()

    fleet.wire(is_one_subnet=False)
    agents = [launch(node) for node in range(3)]
    fleet.meet()
    publish()
    usual = wait()
    publish()
    fleet.switch.shell("ip link set p1-0 down")
    agents[1].kill()
    agents[1].wait()
    launch(1)
    wait_until(lambda: fleet.command(1, "ls", "--json"))
    waited = wait()
    assert waited < usual + 10, "it was held up"


def test_a_nearer_machine_with_the_address_of_a_peers_card_does_not_take_its_calls(
    fleet: links.Fleet,
) -> None:
    """Each node has a network of its own, with the same addresses. A call between them is late."""
    fleet.wire(is_one_subnet=False)
    for number, node in enumerate(fleet.nodes):
        fleet.cut(number, 1)
        node.shell("ip address flush dev eth1; ip address add 10.0.1.9/24 dev eth1")
    fleet.start(0, "--interfaces=eth1")
    fleet.cut(1, 0)
    with ThreadPoolExecutor() as pool:
        status = pool.submit(fleet.command, 0, "status", "--json")
        time.sleep(0.5)
        fleet.cut(1, 0, is_cut=False)
    assert len(json.loads(status.result())["nodes"]) == 2


def test_doctor_names_idle_cards_and_a_subnet_that_needs_settings(fleet: links.Fleet) -> None:
    fleet.wire(is_one_subnet=True, settings="sysctl -qw net.ipv4.conf.{all,default}.arp_{ignore,filter}=0")
    fleet.start(2)
    findings = json.dumps(json.loads(fleet.command(0, "doctor", "--json")))
    assert "--interfaces eth0,eth1,eth2,eth3" in findings
    assert "arp_ignore=1" in findings
    fleet.publish(SIZE // 4, "256KiB")
    fleet.load()


@pytest.mark.parametrize(
    ("flags", "error"),
    [
        (["--listen=10.0.0.1:7400", "--interfaces=eht0"], "none of the --interfaces"),
        (["--interfaces=eth0"], "needs a --listen"),
    ],
)
def test_cards_that_cannot_work_are_refused(fleet: links.Fleet, flags: list[str], error: str) -> None:
    fleet.wire(is_one_subnet=False)
    ended = subprocess.run(fleet.agent(0, *flags), capture_output=True, text=True, timeout=60)
    assert ended.returncode != 0
    assert error in ended.stderr


@pytest.mark.parametrize(
    ("named", "told", "warns"),
    [("172.17.0.1 10.0.0.1", "10.0.0.1", False), ("172.17.0.1", "172.17.0.1", True)],
)
def test_a_container_bridge_is_not_advertised_in_silence(
    fleet: links.Fleet, named: str, told: str, warns: bool
) -> None:
    fleet.wire(is_one_subnet=False)
    fleet.nodes[0].shell(f"""ip link add name docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0
        printf '%s node0\\n' {named} >{fleet.dir}/hosts; mount --bind {fleet.dir}/hosts /etc/hosts""")
    argv, variables = fleet.agent(0, "--listen=0.0.0.0:7400"), os.environ | {"RESOLV_MULTI": "on"}
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, env=variables) as agent:
        log = ""
        while " serving " not in log and agent.poll() is None:
            log += agent.stderr.readline()
        agent.kill()
    assert f"addr={told}:7400" in log
    assert ("--advertise" in log) == warns
