"""`run --follow` on real agents, with a stand-in for vLLM. `engines/test_follow.py` has the real one."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

import numpy
import pytest
from conftest import make_mutable, wait_until
from safetensors.numpy import save
from traffic import FOLLOW, NAMED, Traffic, ask, leased, room_for_two, servers, swap_ten_times, tag, write

import chainload
from chainload.vllm.differences import differences
from chainload.vllm.turnstile import Turnstile

STAND_IN = [sys.executable, Path(__file__).parent / "stand_in/vllm", "serve", "{}", "--port=0"]


def files(weight):
    return {"config.json": b"{}", "model.safetensors": save({"w": numpy.full(1_000_000, float(weight))})}


def publish(cluster, weight, more=None):
    return cluster.index(write(cluster, weight, files(weight) | (more or {})))


@pytest.fixture
def expected(cluster):
    answers = {publish(cluster, weight): [weight] * 5 for weight in (1, 2, 3)}
    tag(cluster, next(iter(answers)))
    return answers


def start(agent, *flags, name="m:prod", behind=(), more=(), **how):
    server = agent.spawn("run", name, *FOLLOW, *flags, "--", *behind, *STAND_IN, *NAMED, *more, **how)
    return server, int(server.stdout.readline())


@contextmanager
def long_request(cluster, port):
    """It runs for as long as the block."""
    sign = cluster.dir / "running"
    with ThreadPoolExecutor() as client:
        try:
            answer = client.submit(ask, port, **{"while": str(sign)})
            wait_until(sign.exists)
            yield answer
        finally:
            sign.unlink()


def folder_of(agent, ref):
    return Path(agent.command("run", ref, "--", "echo", "{}").stdout.strip())


def overwrite(file, content):
    """Returns nothing if the agent was quicker to protect it again."""
    make_mutable(file.parent)
    with suppress(OSError):
        file.chmod(0o644)
        with file.open("r+b") as opened:
            return opened.write(content)


def is_noted(agent, phrase):
    return phrase in agent.command("status").stdout


def test_ten_swaps_and_rollbacks_outlast_the_agent_in_room_for_two(cluster, expected):
    agent = cluster.add_agent(ram_size=room_for_two(files(1)))
    server, port = start(agent)
    swap_ten_times(cluster, [agent], port, expected)
    server.terminate()
    wait_until(lambda: not leased(agent) and not servers(agent))


def test_a_canary_moves_first_and_status_names_the_version_to_go_back_to(cluster, expected):
    (old, new, _), agent = expected, cluster.add_agent()
    tag(cluster, old, "canary")
    (_, canary), (_, other) = start(agent, name="m:canary"), start(agent)
    tag(cluster, new, "canary")
    wait_until(lambda: {"tag": "m:canary", "model": new, "before": old, "note": None} in servers(agent))
    wait_until(lambda: len(servers(agent)) == 2)
    assert (ask(canary)[0], ask(other)[0], leased(agent)) == (new, old, {old, new})
    rows = [it.split() for it in agent.command("status").stdout.splitlines() if it.startswith("m:")]
    assert rows == [
        ["m:canary", new[:14], old[:14], "1", "node0", "current"],
        ["m:prod", old[:14], "-", "1", "node0", "current"],
    ]
    tag(cluster, rows[0][2], "canary")
    wait_until(lambda: ask(canary)[0] == old)


def test_a_version_that_is_left_while_it_arrives_is_never_served(cluster, held, expected):
    (old, skipped, new), agent = expected, cluster.add_agent(store=held.url, ram_size=room_for_two(files(1)))
    held.release_all()
    with Traffic(start(agent)[1], expected) as traffic:
        held.hold_again()
        for ref in skipped, new:
            tag(cluster, ref)
            traffic.until(lambda ref=ref: is_noted(agent, f"staging {ref[:14]}"))
            traffic.await_version(old)
        held.release_all()
        traffic.await_version(new)
        traffic.until(lambda: leased(agent) == {new})
    assert skipped not in traffic.versions


def test_a_version_still_arrives_if_the_agent_is_killed_meanwhile(cluster, held, expected):
    (old, new, _), agent = expected, cluster.add_agent(store=held.url)
    held.release_all()
    with Traffic(start(agent)[1], expected) as traffic:
        held.hold_again()
        tag(cluster, new)
        traffic.until(lambda: is_noted(agent, "1 loading"))
        agent.kill()
        traffic.await_version(old)
        held.release_all()
        agent.start()
        traffic.await_version(new)


def test_a_request_counts_once_and_never_after_its_end():
    async def check():
        turnstile = Turnstile()
        assert await turnstile.drain(0)
        with turnstile.ticket() as enter:
            late = asyncio.create_task(enter())
        with turnstile.ticket() as enter:
            held = asyncio.gather(enter(), enter(), late)
            assert not (await asyncio.wait([held], timeout=0.05))[0]
            turnstile.reopen()
            await held
            assert not await turnstile.drain(0.01)
        assert await turnstile.drain(0)

    asyncio.run(check())


def test_a_version_that_needs_a_restart_is_left_alone(cluster, expected):
    (old, new, _), agent = expected, cluster.add_agent()
    with Traffic(start(agent)[1], expected) as traffic:
        tag(cluster, publish(cluster, 4, {"config.json": b'{"rope_theta": 1}'}))
        traffic.until(
            lambda: is_noted(agent, "needs a restart: more than its weights' values differ (config")
        )
        traffic.until(lambda: leased(agent) == {old})
        tag(cluster, new)
        traffic.await_version(new)


def test_a_version_that_has_no_room_is_taken_once_it_has(cluster, expected):
    (_, new, other), agent = expected, cluster.add_agent(ram_size=room_for_two(files(1)))
    neighbour = agent.spawn("run", other, "--", "cat")
    with Traffic(start(agent)[1], expected) as traffic:
        traffic.until(lambda: other in leased(agent))
        tag(cluster, new)
        traffic.until(lambda: any("node0" in (it["note"] or "") for it in servers(agent)))
        neighbour.stdin.close()
        traffic.await_version(new)


def test_a_file_that_macos_left_is_no_shard(cluster):
    old, new = (publish(cluster, it, {"._model.safetensors": bytes(range(256))}) for it in (1, 2))
    agent = cluster.add_agent()
    with chainload.open(old, socket=agent.socket) as model, chainload.open(new, socket=agent.socket) as other:
        assert "._model.safetensors" in model.names() and list(dict(model.tensors("np"))) == ["w"]
        assert not differences(model, other)


def test_a_refusal_that_names_many_files_still_shows_in_status(cluster, expected):
    agent = cluster.add_agent()
    start(agent)
    tag(cluster, publish(cluster, 4, {f"{it:0200}": b"" for it in range(400)}))
    wait_until(lambda: is_noted(agent, "needs a restart"))


@pytest.mark.parametrize("label", ["prod", "canary"])
def test_two_followers_on_different_old_versions_make_room_for_each_other(cluster, expected, label):
    (old, between, new), agent = expected, cluster.add_agent(ram_size=room_for_two(files(1)))
    tag(cluster, old, label)
    (_, quick), (_, slow) = start(agent, name=f"m:{label}"), start(agent, "--drain-timeout=300ms")
    with long_request(cluster, slow):
        tag(cluster, between, label)
        wait_until(lambda: ask(quick)[0] == between)
        for it in label, "prod":
            tag(cluster, new, it)
        wait_until(lambda: [new[:14] in (it["note"] or "") for it in servers(agent)] == [True, True])
    wait_until(lambda: ask(quick) == ask(slow) == (new, expected[new]))


def test_an_engine_that_ends_while_a_version_is_staged_finishes_its_requests(cluster, expected):
    (old, new, _), agent = expected, cluster.add_agent()
    server, port = start(agent, more=[f"--ending-if={cluster.dir}/ending"])
    with long_request(cluster, port) as long:
        (cluster.dir / "ending").touch()
        tag(cluster, new)
        wait_until(lambda: server.poll() is not None or is_noted(agent, "shutting down"))
    assert long.result() == (old, expected[old])


def test_a_long_request_puts_the_swap_off(cluster, expected):
    (old, new, _), agent = expected, cluster.add_agent()
    _, port = start(agent, "--drain-timeout=300ms")
    with Traffic(port, expected) as traffic:
        with long_request(cluster, port) as long:
            tag(cluster, new)
            traffic.until(lambda: is_noted(agent, "is put off"))
            traffic.await_version(old)
            assert not long.done()
        assert long.result() == (old, expected[old])
        traffic.await_version(new)


def test_a_client_that_stops_sending_or_reading_holds_up_no_swap(cluster, expected):
    (old, new, _), (_, port) = expected, start(cluster.add_agent())
    with (
        socket.create_connection(("127.0.0.1", port)),
        urlopen(f"http://127.0.0.1:{port}", b'{"padding": 50000000}') as unread,
    ):
        tag(cluster, new)
        wait_until(lambda: ask(port)[0] == new)
        assert unread.headers["x-model-version"] == old and len(unread.read()) > 50_000_000


@pytest.mark.parametrize("is_agent_away", [False, True])
@pytest.mark.parametrize("weight", [2, 9])
def test_a_staged_version_that_is_written_to_is_mended_before_it_is_served(
    cluster, expected, is_agent_away, weight
):
    (_, new, _), agent = expected, cluster.add_agent()
    server, port = start(agent, "--drain-timeout=300ms", stderr=subprocess.PIPE)
    with Traffic(port, expected) as traffic:
        with long_request(cluster, port):
            tag(cluster, new)
            traffic.until(lambda: is_noted(agent, "is put off"))
            shard = folder_of(agent, new) / "model.safetensors"
            if is_agent_away:
                agent.kill()
            wait_until(lambda: overwrite(shard, files(weight)[shard.name]))
        if is_agent_away:
            assert "a try has failed" in next(it for it in server.stderr if "failed" in it or "pause" in it)
            agent.start()
        traffic.await_version(new)


def test_a_swap_that_fails_half_way_ends_the_server_with_no_answer(cluster, expected):
    (old, _, _), agent = expected, cluster.add_agent()
    server, port = start(agent)
    tag(cluster, publish(cluster, -1))
    while server.poll() is None:
        with suppress(OSError):
            assert ask(port) == (old, expected[old])
    assert server.returncode != 0
    wait_until(lambda: not leased(agent))


def test_a_server_ends_if_its_engine_hangs_as_a_swap_begins(cluster, expected):
    server, _ = start(cluster.add_agent(), more=[f"--hang-if={cluster.dir}/hung"])
    (cluster.dir / "hung").touch()
    tag(cluster, list(expected)[1])
    assert server.wait() == 1


@pytest.mark.parametrize("swaps", [0, 1])
def test_a_server_ends_if_the_version_that_it_serves_is_spoilt(cluster, expected, swaps):
    ref, agent = list(expected)[swaps], cluster.add_agent()
    server, port = start(agent)
    tag(cluster, ref)
    wait_until(lambda: ask(port)[0] == ref)
    folder = folder_of(agent, ref)
    while server.poll() is None:
        overwrite(folder / "config.json", b"[]")
        time.sleep(0.2)
    assert server.returncode != 0


def test_run_keeps_the_first_lease_for_a_server_that_a_launcher_has_left(cluster, expected):
    (old, _, _), agent = expected, cluster.add_agent()
    launcher = ["sh", "-c", "exec 3<&0; (sleep 1; echo; cat <&3) &", "vllm", "serve"]
    run = agent.spawn("run", "m:prod", *FOLLOW, "--", *launcher)
    run.stdout.readline()
    assert leased(agent) == {old}
    run.stdin.close()
    assert run.wait() == 0


@pytest.mark.parametrize("swaps", [False, True])
def test_a_worker_has_the_first_lease_until_a_swap_if_run_and_its_keeper_are_killed(cluster, expected, swaps):
    (old, new, _), agent = expected, cluster.add_agent()
    launcher = f'exec 3<&0; cat <&3 & echo $PPID > {cluster.dir}/keeper; exec "$@"'
    run, _ = start(agent, behind=["sh", "-c", launcher, "-"])
    if swaps:
        tag(cluster, new)
        wait_until(lambda: leased(agent) == {new})
    for blow in signal.SIGSTOP, signal.SIGKILL:
        for pid in int((cluster.dir / "keeper").read_text()), run.pid:
            os.kill(pid, blow)
    run.wait()
    wait_until(lambda: not servers(agent))
    assert agent.command("evict", old).returncode == (0 if swaps else 76)
    run.stdin.close()
    wait_until(lambda: not leased(agent))


def test_a_server_that_outlives_run_keeps_its_lease_and_still_follows(cluster, expected):
    (old, new, _), agent = expected, cluster.add_agent()
    run, port = start(
        agent, "--drain-timeout=300ms", behind=["sh", "-c", '"$@"; :', "-"], start_new_session=True
    )
    try:
        with long_request(cluster, port):
            tag(cluster, new)
            wait_until(lambda: is_noted(agent, "is put off"))
            run.kill()
            run.wait()
            assert agent.command("evict", old).returncode != 0 and leased(agent) == {old, new}
        wait_until(lambda: leased(agent) == {new})
        assert ask(port) == (new, expected[new])
    finally:
        os.killpg(run.pid, signal.SIGKILL)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["m@" + "0" * 64, "--", *STAND_IN, *NAMED], "needs the model as NAME:TAG"),
        (["m:prod", "--", "llama-server"], "need a command with the words `vllm serve`"),
        (["m:prod", "--adapters=*", "--", *STAND_IN, *NAMED], "cannot go with --adapters"),
        (["m:prod", "--", *STAND_IN], "give it --served-model-name"),
        (["m:prod", "--", *STAND_IN, *NAMED, "--api-server-count=2"], "a single API server"),
        (["m:prod", "--", *STAND_IN, *NAMED, "--trait=sleep mode"], "shown to be right with sleep mode"),
    ],
)
def test_what_cannot_follow_is_refused_at_the_start(cluster, expected, words, cause):
    run = cluster.add_agent().command("run", "--follow", *words, stderr=subprocess.PIPE)
    assert run.returncode != 0 and not run.stdout and cause in run.stderr
