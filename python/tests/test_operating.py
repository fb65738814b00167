"""What the operator is told is true."""

import json
import os
import socket
import time
from urllib.request import urlopen

import pytest
from conftest import wait_until


def test_an_early_load_that_fails_is_counted_as_refused(cluster, held):
    ref = cluster.publish("m", {"config.json": b"{}", "w.safetensors": b"weights"})
    (cluster.store / "m/w.safetensors").write_text("changed")
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        agent = cluster.add_agent(store=held.url, metrics_listen=address)
        server = agent.spawn("run", ref, "--early", "--", "sh", "-c", "echo; sleep 600")
        server.stdout.readline()
    held.release_all()
    assert server.wait() == 65
    wait_until(lambda: b'loads_total{outcome="refused"}' in urlopen(f"http://{address}/metrics").read())


@pytest.mark.parametrize("obstacle", ["pinned", "do not fit"])
def test_doctor_fails_a_version_that_can_never_get_in(cluster, obstacle):
    old, new = (cluster.publish(name, {"w": name.encode() * 1_000_000}) for name in ["old", "new"])

    def finding(ref):
        findings = json.loads(agent.command("doctor", ref, "--json").stdout)["findings"]
        return str(next(it for it in findings if it["check"] == "load"))

    if obstacle == "pinned":
        agent = cluster.add_agent(ram_size="4MB")
        agent.command("run", old, "--", "true", check=True)
        assert "'fail'" not in finding(new)
        agent.command("pin", old, check=True)
        assert "'fail'" not in finding(old)
    else:
        agent = cluster.add_agent(ram_size="2MB", accel_size="2MB", accel_dir=cluster.dir / "accel")
        assert agent.command("run", new, "--", "true").returncode == 73
    assert "'fail'" in finding(new) and obstacle in finding(new)


@pytest.mark.parametrize("flag", ["--domains=other", "--nodes=other"])
def test_a_rollout_cannot_be_cancelled_for_some_nodes(cluster, flag):
    agent, ref = cluster.add_agent(), cluster.publish("m", {"w": b"weights"})
    agent.command("run", ref, "--", "true", check=True)
    env = os.environ | {"CHAINLOAD_CANCEL": "false"}
    agent.command("prefetch", ref, "--detach", "--domains=rack", env=env, check=True)
    assert agent.command("prefetch", ref, "--cancel", flag).returncode == 2
    agent.command("prefetch", ref, "--cancel", check=True)


def test_a_prefetch_that_has_lost_nothing_does_not_rest(cluster, held, capfd):
    agent = cluster.add_agent(store=held.url)
    assert any(yields_twice(cluster, agent, held, capfd, trial) for trial in range(4)), "it always rests"


def yields_twice(cluster, agent, held, capfd, trial: int) -> bool:
    """Says whether the trial counts."""
    files = {f"{it}.safetensors": f"{it}{trial}".encode() * 500 for it in "ab"}
    ref, log = cluster.publish(f"m{trial}", files), []
    held.hold_again()
    capfd.readouterr()

    def yield_to(name, held_bytes):
        def is_filling():
            loads = json.loads(agent.command("status", "--json").stdout)["nodes"][0]["loads"]
            return ("fetching", held_bytes) in [
                (it["progress"]["stage"], it["progress"]["held_bytes"]) for it in loads
            ]

        wait_until(lambda: is_filling() or is_resting())
        agent.command("run", cluster.publish(name, {name: name.encode()}), "--", "true", check=True)

    def is_resting():
        log.append(capfd.readouterr().err)
        return "a prefetch rests" in "".join(log)

    wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
    agent.command("prefetch", ref, "--detach", check=True)
    yield_to(f"first{trial}", 0)
    time.sleep(1)
    # On a busy machine one run may make it yield twice with nothing, and then it rests rightly.
    is_excused = is_resting()
    held.release("a.safetensors")
    yield_to(f"second{trial}", 1000)
    held.release_all()
    agent.command("prefetch", ref, "--timeout=100", check=True)
    assert is_excused or not is_resting()
    return not is_excused
