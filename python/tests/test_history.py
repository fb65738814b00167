"""Reports show every server that waits or has failed, and a setting is read as it was meant."""

import json
import subprocess
import time

import pytest
from conftest import BINARY, wait_until


def ask(agent, *argv):
    wait_until(lambda: agent.command("ls").returncode == 0)
    return agent.command(*argv).stdout


def servers(agent):
    return json.loads(ask(agent, "history", "--json"))["servers"]


def start(agent, *argv):
    agent.children.append(subprocess.Popen([BINARY, "run", "--socket", agent.socket, *argv]))
    return agent.children[-1]


def test_an_engine_that_has_not_answered_comes_before_a_slower_load(cluster):
    agent = cluster.add_agent()
    refs = [
        cluster.publish(name, {"w": name.encode() * size}) for name, size in [("a", 5 << 20), ("b", 1 << 20)]
    ]
    agent.command("run", refs[0], "--", "true", check=True)
    server = start(agent, refs[1], "--ready-url=http://127.0.0.1:0/", "--", "sleep", "600")
    wait_until(lambda: "its engine has not answered" in ask(agent, "history", "--since=1h"))
    assert "but 1 not yet" in ask(agent, "history", "--since=1h")
    server.terminate()
    server.wait()


def test_parts_that_load_together_count_each_byte_once(cluster):
    files = {name: name.encode() * (2 << 20) for name in "abcd"}
    ref, agent = cluster.publish("m", files), cluster.add_agent(max_storage_rate="4MB")
    assert [it.wait() for it in [start(agent, ref, f"--only={it}", "--", "true") for it in files]] == [0] * 4
    assert 4 << 20 < sum(it["received"]["storage"] for it in servers(agent)[0]["loads"]) <= 8 << 20


def test_overlapping_parts_count_each_byte_once_and_invent_no_peer(cluster):
    ref = cluster.publish("m", {"a": b"a" * (24 << 20), "b": b"b" * (1 << 20), "c": b"c"})
    agent = cluster.add_agent(max_storage_rate="4MB")
    assert [it.wait() for it in [start(agent, ref, f"--only={it}", "--", "true") for it in ("a", "a,b")]] == [
        0,
        0,
    ]
    received = [it["received"] for it in servers(agent)[0]["loads"]]
    assert not any(it["domain"] + it["fleet"] for it in received)
    assert 16 << 20 < sum(it["storage"] for it in received) <= 25 << 20


def test_a_record_from_a_fast_clock_hides_no_later_load(cluster):
    agent = cluster.add_agent(state_dir=cluster.dir / "state")
    old, new = (cluster.publish(name, {"w": name.encode()}) for name in "ab")
    agent.command("run", old, "--", "true", check=True)
    wait_until(
        lambda: any('"last_byte_at":null' not in it.read_text() for it in cluster.dir.rglob("loads.json"))
    )
    agent.kill()
    [file] = cluster.dir.rglob("loads.json")
    asked = '"asked_unix_seconds":'
    file.write_text(file.read_text().replace(asked, f'{asked}{time.time() + 8 * 3600},"was":'))
    agent.start()
    agent.command("run", new, "--", "true", check=True)
    assert [it["model"] for it in servers(agent)[0]["loads"]] == [new]


@pytest.fixture
def waiting_for_a_tag(cluster):
    agent = cluster.add_agent(store="http://127.0.0.1:0")
    start(agent, "m:prod", "--", "true")
    wait_until(lambda: "TROUBLE" in ask(agent, "status"))
    return agent


def test_status_shows_why_a_tag_is_waited_for(waiting_for_a_tag):
    assert "m@prod" in ask(waiting_for_a_tag, "status")


def test_history_shows_a_server_that_waits_for_its_tag(waiting_for_a_tag):
    assert servers(waiting_for_a_tag), "it is left out"


@pytest.mark.parametrize("level", ["warning", "inf", "info,degub", "info,,warn"])
def test_an_unknown_log_level_is_refused(cluster, level):
    refused = cluster.command("agent", f"--log-level={level}", "--ram-size=wrong")
    assert refused.returncode == 2 and "a level is" in refused.stderr
