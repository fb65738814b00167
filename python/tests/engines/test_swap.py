"""A live vLLM that has swapped answers as a fresh start does. `scripts/test-engines` runs this."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import torch
from conftest import wait_until
from live_engine import LiveEngine
from safetensors.torch import load, save
from server import ENVIRONMENT
from smollm import checkpoint
from transformers import AutoConfig, AutoModelForCausalLM

from chainload.vllm.live_swap import PROVEN

pytestmark = pytest.mark.timeout(1800)
# On a busy machine, its threads spin for minutes over what one does in seconds.
torch.set_num_threads(1)

EXAMPLE = Path(__file__).parents[3] / "examples/live_swap.py"
SIZES = {
    "vocab_size": 1000,
    "hidden_size": 256,
    "intermediate_size": 512,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 64,
}
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
ARCHITECTURES = {"llama": "Llama", "qwen2": "Qwen2", "qwen3": "Qwen3", "qwen3_moe": "Qwen3Moe"}
TIED, COMPILED, TWO_RANKS = "a tied output layer", "compiling", "tensor parallelism"
CASES = [
    ("llama", "bfloat16", []),
    ("llama", "bfloat16", [TIED, COMPILED, TWO_RANKS]),
    ("qwen2", "float16", [TIED, TWO_RANKS]),
    ("qwen2", "bfloat16", [COMPILED]),
    ("qwen3", "float32", [TWO_RANKS]),
    ("qwen3", "bfloat16", [TIED, COMPILED]),
    ("qwen3_moe", "bfloat16", [COMPILED, TWO_RANKS]),
    ("qwen3_moe", "float16", [TIED]),
    ("qwen3_moe", "float32", []),
]


def traits_of(kind, dtype, extras):
    traits = {"vLLM 0.32", "the device cpu on x86_64", f"weights in torch.{dtype}", *extras}
    kernels = {"the kernel CPUUnquantizedExperts"} if kind == "qwen3_moe" else set()
    return traits | kernels | {f"the architecture {ARCHITECTURES[kind]}ForCausalLM"}


def small(kind, **settings):
    config = AutoConfig.for_model(kind, **SIZES | (EXPERTS if kind == "qwen3_moe" else {}) | settings)
    torch.manual_seed(0)
    with tempfile.TemporaryDirectory() as folder:
        model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        model.save_pretrained(folder, max_shard_size="1MB")
        return {path.name: path.read_bytes() for path in Path(folder).iterdir()}


def trained(files, seed):
    """Every tensor has other values, the norms and biases too."""
    torch.manual_seed(seed)
    changed = {}
    for name in sorted(name for name in files if name.endswith(".safetensors")):
        old = load(files[name])
        new = {key: it + 0.02 * torch.randn_like(it) for key, it in sorted(old.items())}
        assert not any(torch.equal(old[key], new[key]) for key in old)
        changed[name] = save(new, {"format": "pt"})
    return files | changed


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


LONG_ROPE = {"rope_type": "yarn", "factor": 2.0, "original_max_position_embeddings": 1024, "rope_theta": 1e4}
ODD_LAYERS = {
    "llama": {
        "attention_bias": True,
        "mlp_bias": True,
        "num_key_value_heads": 1,
        "rope_parameters": LONG_ROPE,
    },
    "qwen3_moe": {"mlp_only_layers": [0], "norm_topk_prob": True},
}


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
