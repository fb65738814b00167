"""A live vLLM that has swapped answers as a fresh start does. `scripts/test-engines` runs this."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from cases import CASES, COMPILED, ODD_LAYERS, TIED, TWO_RANKS, small, trained, traits_of
from conftest import wait_until
from live_engine import LiveEngine
from server import ENVIRONMENT
from smollm import checkpoint

from chainload.vllm.traits import PROVEN

pytestmark = pytest.mark.timeout(1800)

EXAMPLE = Path(__file__).parents[3] / "examples/live_swap.py"


def two_versions(cluster, files):
    return cluster.publish("old", trained(files, 1)), cluster.publish("new", trained(files, 2))


def leased(agent):
    return [it["model"] for it in json.loads(agent.command("ls", "--json").stdout) if it["leased"]]


def check_there_and_back(cluster, files, **options):
    (old, new), agent = two_versions(cluster, files), cluster.add_agent(ram_size="700MB")
    with LiveEngine(agent, old, **options) as live, LiveEngine(agent, new, **options) as fresh:
        olds, news = live("answer"), fresh("answer")
        assert len(olds) == len(news) == 36 and olds != news
        for ref, answers in [(new, news), (old, olds), (new, news)]:
            assert live("swap", ref) is None
            assert live("answer") == answers
        return set(live("traits"))


@pytest.mark.parametrize(("kind", "dtype", "extras"), CASES, ids=str)
def test_a_swap_gives_the_log_probabilities_of_a_fresh_start(cluster, kind, dtype, extras):
    options = {"enforce_eager": COMPILED not in extras, "tensor_parallel_size": 1 + (TWO_RANKS in extras)}
    files = small(kind, tie_word_embeddings=TIED in extras)
    assert check_there_and_back(cluster, files, dtype=dtype, **options) == traits_of(kind, dtype, extras)


def test_nothing_counts_as_proven_without_such_a_case():
    assert {trait for case in CASES for trait in traits_of(*case)} == PROVEN


@pytest.mark.parametrize("kind", ODD_LAYERS)
def test_so_does_a_swap_of_layers_that_are_biased_uneven_or_mixed(cluster, kind):
    files = small(kind, vocab_size=1001, tie_word_embeddings=True, **ODD_LAYERS[kind])
    check_there_and_back(cluster, files, tensor_parallel_size=2, enable_prefix_caching=False)


def test_an_engine_needs_nothing_of_the_old_version_after_a_swap(cluster):
    settings = {
        "generation_config.json": b'{"do_sample": true, "temperature": 0.25, "max_new_tokens": 8}',
        "chat_template.jinja": b"User: {{ messages[0].content }}",
    }
    (old, new), agent = two_versions(cluster, checkpoint() | settings), cluster.add_agent(ram_size="700MB")
    with LiveEngine(agent, old, skip_tokenizer_init=False, early=True) as live:
        assert live("swap", new) is None
        agent.command("evict", old, check=True)
        answer = live("chat")
    assert answer[0] == 0.25, answer
    with LiveEngine(agent, new, skip_tokenizer_init=False) as fresh:
        assert answer == fresh("chat")


def test_a_trained_model_swaps_as_rightly(cluster):
    assert TIED in check_there_and_back(cluster, checkpoint())


def test_the_example_swaps_to_a_prefetched_version_and_gives_up_the_old_one(cluster):
    (old, new), agent = two_versions(cluster, checkpoint()), cluster.add_agent(ram_size="700MB")
    wait_until(lambda: agent.command("prefetch", new).returncode == 0)
    environment = ENVIRONMENT | {"CHAINLOAD_SOCKET": str(agent.socket)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, EXAMPLE, old, new], env=environment, text=True, **pipes) as engine:
        results = (json.loads(line[7:]) for line in engine.stdout if line.startswith("RESULT "))
        before, after, held = next(results), next(results), leased(agent)
        engine.communicate()
    assert (before["model"], after["model"], held) == (old, new, [new])
    assert before["text"] != after["text"]


def test_a_refused_swap_leaves_the_engine_answering_as_before(cluster):
    # With no index, vLLM itself would only warn of a missing shard, and serve a mix.
    files = {name.replace("-of-", "-"): it for name, it in small("llama").items() if ".index." not in name}
    (old, new), agent = two_versions(cluster, files), cluster.add_agent()
    last = max(name for name in files if name.endswith(".safetensors"))
    cut = cluster.publish("cut", {name: it for name, it in trained(files, 2).items() if name != last})
    with LiveEngine(agent, old) as engine:
        before = engine("answer")
        refusal = engine("swap", cut)
        assert refusal.startswith("SwapRefused") and last in refusal
        assert engine("swap_while_answering", new).startswith("SwapRefused: requests are still running")
        # The last prompt's start is in the prefix cache by now, which may change the rounding.
        assert (engine("answer")[:24], leased(agent)) == (before[:24], [old])


QUANTISED = {
    "quant_method": "compressed-tensors",
    "format": "dense",
    "config_groups": {},
    "ignore": ["re:.*"],
}
UNPROVEN = {
    "the quantisation compressed-tensors": ("llama", {"hf_overrides": {"quantization_config": QUANTISED}}),
    "the architecture Gemma2ForCausalLM": ("gemma2", {}),
    "experts that are padded for their kernel": ("qwen3_moe", {}),
    "pipeline parallelism": ("llama", {"pipeline_parallel_size": 2}),
    "a tied output layer that is stored too": ("llama", {"hf_overrides": {"tie_word_embeddings": True}}),
}


@pytest.mark.parametrize("trait", UNPROVEN)
def test_an_engine_that_no_case_covers_is_refused(cluster, trait):
    kind, options = UNPROVEN[trait]
    files = small(kind, moe_intermediate_size=80)
    (old, new), agent = two_versions(cluster, files), cluster.add_agent()
    with LiveEngine(agent, old, **options) as engine:
        refusal = engine("swap", new)
        assert refusal.startswith("SwapRefused") and refusal.endswith(f"right with {trait}")
        assert leased(agent) == [old]


def test_an_engine_whose_swap_failed_half_way_answers_nothing(cluster):
    old, new = two_versions(cluster, small("llama"))
    with LiveEngine(cluster.add_agent(), old, worker_extension_cls="live_engine.Saboteur") as engine:
        assert engine("call_workers", "fail_half_way") == [None]
        failure = engine("swap", new)
        assert failure.startswith("SwapFailed") and "half way" in failure
        assert engine("answer").startswith("EngineDeadError")


def test_nor_does_one_whose_swap_was_given_up_after_the_load(cluster):
    old, _ = two_versions(cluster, small("llama"))
    with LiveEngine(cluster.add_agent(), old) as engine:
        assert engine("call_workers", "chainload_load", str(cluster.store / "new")) == [None]
        assert engine("answer").startswith("EngineDeadError")
