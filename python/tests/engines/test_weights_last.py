"""A real `vllm serve` that warms up first. `scripts/test-engines` runs this, and `scripts/test` a part."""

import itertools
import sys

import pytest
from cases import CASES, COMPILED, ODD_LAYERS, TIED, TWO_RANKS, small, trained, without
from safetensors.torch import load, save
from server import FIRST, OUR_MODULES, RELEASES, Server
from smollm import checkpoint

pytestmark = pytest.mark.timeout(1800)

EARLY = ["--early"]
ENGINES = [[], [COMPILED], [TWO_RANKS], [COMPILED, TWO_RANKS]]
MODELS = [("llama", [TIED]), ("qwen3_moe", [])]
MATRIX = [(kind, "bfloat16", model + engine) for (kind, model), engine in itertools.product(MODELS, ENGINES)]


def shards(files):
    return sorted(name for name in files if name.endswith(".safetensors"))


def check(cluster, held, files, ranks=1, dtype="auto", is_compiled=False, flags=(), variables=None):
    ref, agent = cluster.publish("m", files), cluster.add_agent(store=held.url, ram_size="700MB")
    options = {
        "is_compiled": is_compiled,
        "flags": [f"--dtype={dtype}", f"--tensor-parallel-size={ranks}", *flags],
        "variables": variables,
    }
    stranger = cluster.add_agent(registry_dir=cluster.dir / "another fleet", ram_size="700MB")
    with Server(agent, ref, EARLY, **options) as last, Server(stranger, ref, **options) as plain:
        last.await_warm_up(ranks)
        for name in shards(files)[:-1]:
            held.release(name)
        expected = plain.log_probabilities()
        assert not last.is_healthy() and "every parameter" not in last.log()
        held.release_all()
        assert last.log_probabilities() == expected
        assert last.log().count(f"every parameter is from {ref}") == ranks
        return last.log()


@pytest.mark.parametrize(
    ("kind", "dtype", "extras"),
    MATRIX + [it for it in CASES if it not in MATRIX],
    ids=str,
)
def test_it_gives_the_log_probabilities_of_a_plain_start(gates, cluster, held, kind, dtype, extras):
    files = trained(small(kind, tie_word_embeddings=TIED in extras), 1)
    check(cluster, held, files, 1 + (TWO_RANKS in extras), dtype, COMPILED in extras)


@pytest.mark.parametrize("kind", ODD_LAYERS)
def test_so_do_layers_that_are_biased_uneven_or_mixed(cluster, held, kind):
    files = small(kind, vocab_size=1001, tie_word_embeddings=True, **ODD_LAYERS[kind])
    check(cluster, held, trained(files, 1), ranks=2)


def test_so_does_an_engine_whose_front_ends_do_not_ask_for_the_weights(cluster, held):
    check(cluster, held, trained(small("llama"), 1), flags=["--api-server-count=2"])


def test_so_does_the_runner_that_vllm_uses_where_it_has_triton(cluster, held, tmp_path):
    # vLLM accepts an interpreted Triton only if its own version does not say "cpu".
    (tmp_path / "vllm-0.32.0.dist-info").mkdir()
    (tmp_path / "vllm-0.32.0.dist-info/METADATA").write_text("Name: vllm\nVersion: 0.32.0\n")
    variables = RELEASES["0.36"] | {"PYTHONPATH": ":".join([str(tmp_path), *sys.path])}
    files = trained(small("qwen3_moe", tie_word_embeddings=True), 1)
    assert "Using V2 Model Runner" in check(cluster, held, files, variables=variables)


def test_so_does_a_trained_model(cluster, held):
    check(cluster, held, checkpoint())


def test_a_tensor_that_is_stored_twice_has_the_value_of_a_plain_start(cluster, held):
    files = trained(small("qwen3_moe", shard_size="1GB"), 1)
    newer = load(trained(files, 2)["model.safetensors"])
    files["patch.safetensors"] = save({name: it for name, it in newer.items() if "experts.1.up_proj" in name})
    ref, agent = cluster.publish("m", files), cluster.add_agent(store=held.url)
    with Server(agent, ref, EARLY) as early:
        early.await_line("Loading safetensors checkpoint shards")
        held.release_all()
        with Server(agent, ref) as plain:
            assert early.log_probabilities() == plain.log_probabilities()


@pytest.mark.parametrize(
    ("kind", "tensor", "parameter", "ranks"),
    [
        pytest.param("llama", "self_attn.k_proj.weight", "qkv_proj.weight", 1, marks=pytest.mark.short),
        ("qwen2", "self_attn.v_proj.bias", "qkv_proj.bias", 1),
        ("qwen3", "self_attn.q_norm.weight", "q_norm.weight", 1),
        ("qwen3_moe", "mlp.experts.2.up_proj.weight", "w13_weight", 2),
    ],
)
def test_a_withheld_tensor_is_refused_also_after_a_restart(
    gates, cluster, held, kind, tensor, parameter, ranks
):
    def refusal(server):
        lines = server.await_failure().splitlines()
        return [it for it in lines if "model.layers.1." in it and parameter in it]

    ref = cluster.publish("m", without(small(kind), f"model.layers.1.{tensor}"))
    agent, flags = cluster.add_agent(store=held.url), [f"--tensor-parallel-size={ranks}"]
    with Server(agent, ref, EARLY, flags=flags) as server:
        server.await_warm_up(ranks)
        held.release_all()
        assert any("the checkpoint leaves all or part of" in it for it in refusal(server))
    with Server(agent, ref, EARLY, flags=flags) as server:
        assert refusal(server) and FIRST + "they have arrived" in server.log()


@pytest.mark.parametrize(
    ("kind", "tensor", "parameter"),
    [
        ("gemma2", "model.layers.1.self_attn.k_proj.weight", "model.layers.1.self_attn.qkv_proj.weight"),
        ("granite", "lm_head.weight", "lm_head.weight"),
    ],
)
def test_it_is_refused_in_a_plain_start_of_an_unproven_engine_too(cluster, kind, tensor, parameter):
    with Server(cluster.add_agent(), cluster.publish("m", without(small(kind), tensor))) as server:
        assert f"leaves all or part of {parameter} without values" in server.await_failure()


def test_values_that_the_model_sets_itself_are_not_missed(cluster):
    ref, flags = cluster.publish("m", small("llama")), ["--worker-extension-cls=padded.Worker"]
    with Server(cluster.add_agent(), ref, flags=flags, variables=OUR_MODULES) as server:
        assert server.log_probabilities()
