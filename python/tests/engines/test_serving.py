"""Real vLLM and transformers, started before their weights. `scripts/test-engines` runs this."""

import json
import sys
import time

import pytest
from live_engine import LiveEngine
from safetensors.torch import load, save
from server import ENVIRONMENT, Server, await_the_gate
from smollm import checkpoint

pytestmark = pytest.mark.timeout(1800)

ROOM = {"ram_size": "700MB"}
EARLY = ["--early"]


@pytest.fixture(scope="module")
def today():
    return checkpoint()


@pytest.fixture(scope="module")
def tomorrow(today):
    """The same architecture, with other values in its last layers."""
    name = max(name for name in today if name.endswith(".safetensors"))
    tensors = {key: -tensor if "down_proj" in key else tensor for key, tensor in load(today[name]).items()}
    return today | {name: save(tensors, {"format": "pt"})}


def test_vllm_boots_before_any_weights_and_answers_as_after_a_plain_start(cluster, held, today):
    # With no dtype in its settings, vLLM must find one in the shards' headers, or else it guesses.
    settings = {key: value for key, value in json.loads(today["config.json"]).items() if key != "dtype"}
    ref = cluster.publish("smollm", today | {"config.json": json.dumps(settings).encode()})
    agent = cluster.add_agent(store=held.url, **ROOM)
    with Server(agent, ref, EARLY) as early:
        early.await_line("Loading safetensors checkpoint shards")
        assert "dtype=torch.bfloat16" in early.log() and "casting" not in early.log()
        assert "Chainload: starting before the weights" in early.log()
        agent.kill()
        agent.start()
        held.release_all()
        text, _ = early.answer()
    with Server(agent, ref) as plain:
        assert plain.answer()[0] == text and "Paris" in text
        assert "Chainload" not in plain.log()
    with Server(agent, ref, EARLY) as warm:
        warm.await_line("Loading safetensors checkpoint shards")
        assert "Chainload: the weights have arrived" in warm.log()


@pytest.mark.parametrize(("flags", "code"), [([], 65), (["--timeout=150"], 124)], ids=["fails", "times out"])
def test_vllm_is_gone_with_its_workers_when_its_load_fails(cluster, held, today, flags, code):
    ref, agent = cluster.publish("smollm", today), cluster.add_agent(store=held.url, **ROOM)
    with Server(agent, ref, EARLY + flags) as server:
        server.await_line("Loading safetensors checkpoint shards")
        before = server.processes()
        assert any(name.startswith("VLLM::") for name in before)
        if code == 65:
            shard = max(name for name in today if name.endswith(".safetensors"))
            (cluster.store / "smollm" / shard).write_bytes(bytes(len(today[shard])))
            held.release_all()
        server.await_line("stopping the command")
        failed = time.monotonic()
        assert (server.process.wait(15), server.processes()) == (code, [])
        print(f"{before} were gone after {time.monotonic() - failed:.1f} s")


@pytest.mark.parametrize("engine", ["vllm", "transformers"])
def test_an_engine_that_knows_nothing_of_us_waits_for_its_files(cluster, held, today, engine):
    ref, agent = cluster.publish("smollm", today), cluster.add_agent(store=held.url, **ROOM)
    script = {
        "vllm": "from vllm import LLM; LLM('{}', enforce_eager=True, max_model_len=256)",
        "transformers": "from transformers import AutoModel; AutoModel.from_pretrained('{}')",
    }[engine]
    command = ["run", ref, *EARLY, "--", sys.executable, "-c", script]
    process = agent.spawn(*command, env=ENVIRONMENT | {"VLLM_PLUGINS": ""})
    await_the_gate(process)
    held.release_all()
    process.communicate()
    assert process.returncode == 0


@pytest.mark.parametrize("gate", ["auto", "off"])
def test_vllm_answers_as_after_a_plain_start_if_its_own_process_opens_early(cluster, held, today, gate):
    ref, agent = cluster.publish("smollm", today), cluster.add_agent(store=held.url, gate=gate, **ROOM)
    stranger = cluster.add_agent(registry_dir=cluster.dir / "another fleet", **ROOM)
    with LiveEngine(agent, ref, early=True) as early, LiveEngine(stranger, ref) as plain:
        # By the time the other has answered, the early one has long needed its weights.
        answers = plain("answer")
        held.release_all()
        assert isinstance(answers, list) and early("answer") == answers


def test_a_compile_cache_serves_another_node_and_tomorrows_version(cluster, held, today, tomorrow, tmp_path):
    def keys(root):
        return sorted(path.name for path in (root / "torch_compile_cache/torch_aot_compile").iterdir())

    old, new = cluster.publish("today", today), cluster.publish("tomorrow", tomorrow)
    first = cluster.add_agent(store=held.url, registry_dir=cluster.dir / "another fleet", **ROOM)
    second = cluster.add_agent(**ROOM)
    built, copied, unshared = tmp_path / "built", tmp_path / "copied", tmp_path / "unshared"
    with Server(first, old, [*EARLY, f"--compile-cache-dir={built}"], is_compiled=True) as server:
        server.await_warm_up(1)  # So the cache is built on placeholders.
        held.release_all()
        todays_text, _ = server.answer()
    cache = cluster.upload("kernels", built)
    flags = [*EARLY, f"--compile-cache={cache}", f"--compile-cache-dir={copied}"]
    with Server(second, new, flags, is_compiled=True) as server:
        text, _ = server.answer()
        assert keys(copied) == keys(built)
    with Server(second, new, [f"--compile-cache-dir={unshared}"], is_compiled=True) as server:
        assert server.answer()[0] == text != todays_text
