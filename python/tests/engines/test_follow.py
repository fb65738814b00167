"""A real `vllm serve` that follows a tag. `../test_following.py` has more faults, on a stand-in."""

import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest
from cases import small, trained
from conftest import make_mutable, wait_until
from endpoints import QUESTIONS, SETTINGS, post
from server import OUR_MODULES, Server
from smollm import checkpoint
from traffic import FOLLOW, NAMED, TOLERANCE, ask, leased, room_for_two, servers, swap_ten_times, tag, write

pytestmark = pytest.mark.timeout(1800)

FLAGS = [*NAMED, "--dtype=float32"]


def publish(cluster, kind="llama", count=3):
    """The versions, of which the first is tagged, and a tier's size that holds only two."""
    model = checkpoint() if kind == "smollm" else small(kind, shard_size="2MB", tie_word_embeddings=True)
    files, refs = model | SETTINGS, []
    for seed in range(count):
        refs.append(cluster.index(write(cluster, seed, trained(files, seed))))
    tag(cluster, refs[0])
    return refs, room_for_two(files)


@contextmanager
def fresh_starts(cluster, refs):
    stranger = cluster.add_agent(registry_dir=cluster.dir / "another fleet", ram_size="1GB")
    with ExitStack() as stack:
        yield {ref: stack.enter_context(Server(stranger, ref, flags=FLAGS)) for ref in refs}


def answers_of(started):
    answers = {ref: server.answer() and ask(server.port)[1] for ref, server in started.items()}
    first, second, *_ = answers.values()
    assert first != pytest.approx(second, abs=100 * TOLERANCE)
    return answers


def fresh_answers(cluster, refs):
    with fresh_starts(cluster, refs) as started:
        return answers_of(started)


def check_pauses(server):
    pauses = [float(it) for it in re.findall(r"after a pause of ([\d.]+) s", server.log())]
    print("pauses:", *pauses, "of which to drain:", *re.findall(r"([\d.]+) of it to drain", server.log()))
    assert len(pauses) == 10 and max(pauses) < 2


@pytest.mark.short
def test_a_server_takes_its_weights_last_and_then_swaps_ten_times(gates, cluster, held):
    """It watches no clock. It has no experts, since those are not proven on every x86 CPU."""
    refs, room = publish(cluster)
    agent = cluster.add_agent(store=held.url, ram_size=room)
    with Server(agent, "m:prod", [*FOLLOW, "--early"], flags=FLAGS) as server:
        with fresh_starts(cluster, refs[:2]) as started:
            exact, expected = started[refs[0]].log_probabilities(), answers_of(started)
        with fresh_starts(cluster, refs[2:]) as started:
            expected |= {ref: it.answer() and ask(it.port)[1] for ref, it in started.items()}
        server.await_warm_up(ranks=1)
        assert not server.is_healthy()
        held.release_all()
        assert server.log_probabilities() == exact
        swap_ten_times(cluster, [agent], server.port, expected)


@pytest.mark.timed
@pytest.mark.parametrize("run", range(3))
@pytest.mark.parametrize(("kind", "is_compiled"), [("llama", False), ("qwen3_moe", True), ("smollm", False)])
def test_ten_swaps_answer_as_fresh_starts_do(gates, cluster, held, run, kind, is_compiled):
    refs, room = publish(cluster, kind)
    agent = cluster.add_agent(store=held.url, ram_size=room)
    with Server(agent, "m:prod", [*FOLLOW, "--early"], is_compiled, flags=FLAGS) as server:
        expected = fresh_answers(cluster, refs)
        server.await_warm_up(ranks=1)
        held.release_all()
        server.answer()
        swap_ten_times(cluster, [agent], server.port, expected)
        check_pauses(server)


def test_a_server_whose_new_version_is_spoilt_exits_with_65(cluster):
    (_, new), _ = publish(cluster, count=2)
    agent = cluster.add_agent()
    with Server(agent, "m:prod", FOLLOW, flags=FLAGS) as server:
        server.answer()
        tag(cluster, new)
        wait_until(lambda: leased(agent) == {new})
        file = Path(agent.command("run", new, "--", "realpath", "{}/config.json").stdout.strip())
        while "was spoilt" not in server.log():
            make_mutable(file)
            with suppress(OSError), file.open("r+b") as opened:
                opened.write(b"[]")
            server.pause()
        assert server.process.wait() == 65


def test_every_endpoint_answers_as_a_fresh_start_on_the_version_that_it_names(cluster):
    (first, *refs), _ = publish(cluster)
    agent, stranger = cluster.add_agent(), cluster.add_agent(registry_dir=cluster.dir / "another fleet")
    with Server(agent, "m:prod", FOLLOW, flags=FLAGS) as server:
        expected = {}
        with ExitStack() as stack:
            for ref, fresh in [(it, stack.enter_context(Server(stranger, it, flags=FLAGS))) for it in refs]:
                fresh.answer()
                expected[ref] = [post(fresh.port, *it)[1] for it in QUESTIONS]
        wait_until(server.is_healthy)

        def ask_until(wanted, place):
            ref = None
            while ref != wanted:
                ref, found = post(server.port, *QUESTIONS[place])
                assert found == pytest.approx(expected[ref][place], abs=TOLERANCE), QUESTIONS[place]

        def ask_all_until(wanted):
            with ThreadPoolExecutor(len(QUESTIONS)) as clients:
                list(clients.map(partial(ask_until, wanted), range(len(QUESTIONS))))

        # What vLLM readies on first use must not need the folder that it started on.
        tag(cluster, refs[0])
        wait_until(lambda: leased(agent) == {refs[0]})
        agent.command("evict", first, check=True)
        for ref in refs * 4:
            tag(cluster, ref)
            ask_all_until(ref)

        files = {it.name: it.read_bytes() for it in (cluster.store / "0").iterdir()}
        for name, changes in {
            "config.json": small("qwen2", shard_size="2MB", tie_word_embeddings=True),
            "tokenizer.json": {"tokenizer.json": files["tokenizer.json"].replace(b"<300>", b"<abc>")},
            "chat_template.jinja": {"chat_template.jinja": b"Q: {{ messages[0].content }}"},
            "generation_config.json": {"generation_config.json": b"{}"},
        }.items():
            tag(cluster, unlike := cluster.index(write(cluster, name, files | changes)))
            while not (note := servers(agent)[0]["note"] or "").startswith(f"{unlike[:14]} needs a restart"):
                ask_all_until(refs[1])
            assert name in note
            ask_all_until(refs[1])


def test_a_request_that_goes_around_the_middleware_is_refused(cluster):
    publish(cluster, count=1)
    # The last that is given comes first, and `run` adds ours to the end.
    launcher = ["sh", "-c", 'exec "$@" --middleware=side_door.SideDoor', "sh"]
    with Server(
        cluster.add_agent(), "m:prod", FOLLOW, flags=FLAGS, variables=OUR_MODULES, wrapper=launcher
    ) as server:
        server.answer()
        with pytest.raises(AssertionError, match="500"):
            post(server.port, "/side", {})
        server.await_line("has gone around Chainload's middleware")


def test_scoring_does_not_change_the_rest_of_its_batch(cluster):
    (ref,), _ = publish(cluster, count=1)
    long = {"prompt": "Hi", "max_tokens": 200, "ignore_eos": True, "logprobs": 2, "logprob_token_ids": [5, 6]}
    with Server(cluster.add_agent(), ref, flags=FLAGS) as server, ThreadPoolExecutor(1) as beside:
        server.answer()
        ask_beams, score = (
            partial(post, server.port, *QUESTIONS[1]),
            partial(post, server.port, QUESTIONS[0][0], long),
        )
        beams, scores = ask_beams(), pytest.approx(score()[1], abs=TOLERANCE)
        scoring = beside.submit(score)
        while not scoring.done():
            assert ask_beams() == beams
        assert scoring.result()[1] == scores


@pytest.mark.timed
def test_two_nodes_of_a_replica_that_start_on_different_versions_serve_one(cluster):
    refs, room = publish(cluster)
    agents = [cluster.add_agent(ram_size=room) for _ in range(2)]
    expected = fresh_answers(cluster, refs)
    with socket.create_server(("127.0.0.1", 0)) as unused:
        flags = [*FLAGS, "--nnodes=2", "--tensor-parallel-size=2", f"--master-port={unused.getsockname()[1]}"]
    tag(cluster, refs[2])
    with Server(agents[1], "m:prod", FOLLOW, flags=[*flags, "--node-rank=1", "--headless"]):
        wait_until(lambda: leased(agents[1]))
        tag(cluster, refs[0])
        with Server(agents[0], "m:prod", FOLLOW, flags=flags) as head:
            head.answer()
            swap_ten_times(cluster, agents, head.port, expected)
            check_pauses(head)


def test_a_swap_that_fails_on_one_rank_ends_the_server_with_no_answer(cluster):
    (old, new), _ = publish(cluster, count=2)
    flags = [*FLAGS, "--tensor-parallel-size=2", "--worker-extension-cls=forgetful.Worker"]
    variables = {
        "FAIL_TO_LOAD": "1",
        **OUR_MODULES,
    }
    with Server(cluster.add_agent(), "m:prod", FOLLOW, flags=flags, variables=variables) as server:
        server.answer()
        right = (old, pytest.approx(ask(server.port)[1], abs=TOLERANCE))
        tag(cluster, new)
        while server.process.poll() is None:
            with suppress(OSError):
                assert ask(server.port) == right
        assert server.process.returncode == 1 and "a swap has failed" in server.log()
        wait_until(lambda: not server.processes())


@pytest.mark.parametrize(
    ("flags", "variables", "cause"),
    [
        (["--pipeline-parallel-size=2"], {}, "shown to be right with pipeline parallelism"),
        ([], {"VLLM_PLUGINS": ""}, "is `chainload` in VLLM_PLUGINS?"),
        (["--grpc"], {}, "do not work with --grpc"),
        (["--config", str(Path(__file__).with_name("grpc.yaml"))], {}, "do not work with --grpc"),
    ],
)
def test_what_cannot_follow_is_refused_at_the_start(cluster, flags, variables, cause):
    publish(cluster, count=1)
    with Server(cluster.add_agent(), "m:prod", FOLLOW, flags=FLAGS + flags, variables=variables) as server:
        assert cause in server.await_failure()
        wait_until(lambda: not server.processes())
