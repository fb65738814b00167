"""Every answer with 200 is a fresh, lone server's, whatever has run before it or runs beside it."""

import json
import math
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
import torch
from cases import gemma4, hybrid, small, trained
from conftest import Cluster
from quantised import quantised
from safetensors.torch import load, save
from server import RELEASES, Server
from test_adapters import ALLOWED, adapter, adapter_of_every_layer
from traffic import FOLLOW, NAMED, servers, tag, write

pytestmark = pytest.mark.timeout(1800)

FLAGS = [*NAMED, "--dtype=float32"]
ONE_THREAD = {"OMP_NUM_THREADS": "1"}
# A batch changes a log-probability by about 1e-5, and other weights by 0.1 or more.
TOLERANCE = 1e-3
POISON = 900
PLAIN = {"temperature": 0, "max_tokens": 4, "logprobs": 0, "ignore_eos": True}
# One token each is enough for scored prompts. The longest prompts fill more than a block.
QUESTIONS = [
    PLAIN | {"prompt": list(range(5, 5 + length))} | scoring
    for length in (3, 40, 150)
    for scoring in ({}, {"echo": True, "max_tokens": 1})
]


def answer(server, model, question):
    """The status, the version that is named, and the log-probabilities."""
    body = json.dumps(question | {"model": model}).encode()
    url, headers = f"http://127.0.0.1:{server.port}/v1/completions", {"Content-Type": "application/json"}
    try:
        with urlopen(Request(url, body, headers)) as reply:
            numbers = (json.load(reply)["choices"][0]["logprobs"] or {}).get("token_logprobs")
            return reply.status, reply.headers["x-model-version"], numbers
    except HTTPError as refusal:
        return refusal.code, refusal.headers["x-model-version"], refusal.read()


def lone_answers(server, model="m"):
    server.answer()
    answers = [answer(server, model, it) for it in QUESTIONS]
    assert {it[0] for it in answers} == {200}, answers
    return [it[2] for it in answers]


def is_near(numbers, expected):
    return numbers == pytest.approx(expected, abs=TOLERANCE)


def changed(files, change):
    [shard] = (it for it in files if it.endswith(".safetensors"))
    change(weights := load(files[shard]))
    return files | {shard: save(weights, {"format": "pt"})}


@contextmanager
def repeating(*clients):
    """Calls each over and over. Gives a function that waits for a condition, or for one of them to fail."""

    def repeat(client):
        while not done.is_set():
            client()

    def until(condition):
        while not condition():
            for it in filter(lambda it: it.done(), running):
                it.result()
            done.wait(0.05)

    done = threading.Event()
    with ThreadPoolExecutor(len(clients)) as threads:
        running = [threads.submit(repeat, it) for it in clients]
        try:
            yield until
        finally:
            done.set()
    for it in running:
        it.result()


@pytest.mark.parametrize("ranks", [pytest.param(1, marks=pytest.mark.short), 2])
def test_swaps_and_rollbacks_leave_nothing_of_a_bad_version(cluster, ranks):
    model, agent = small("llama", "1GB"), cluster.add_agent()
    first, second = trained(model, 1), trained(model, 2)
    down, embedding = "model.layers.0.mlp.down_proj.weight", "model.embed_tokens.weight"
    kinds = {
        "sound": first,
        "poisoned": changed(second, lambda it: it[embedding][POISON].fill_(math.nan)),
        "diverged": changed(second, lambda it: it[down][3, 5].fill_(math.nan)),
        "overflowing": changed(second, lambda it: it[down].fill_(3e38)),
        "ill-fitting": changed(second, lambda it: it.update({down: torch.zeros(8, 8)})),
    }
    refs = {kind: cluster.index(write(cluster, kind, files)) for kind, files in kinds.items()}
    sound, poisoned = refs["sound"], refs["poisoned"]
    tag(cluster, sound)
    flags = [*FLAGS, f"--tensor-parallel-size={ranks}"]
    with Server(agent, "m:prod", FOLLOW, flags=flags, variables=ONE_THREAD) as server:
        with Server(agent, poisoned, flags=FLAGS, variables=ONE_THREAD) as fresh:
            expected, seen = {sound: lone_answers(server), poisoned: lone_answers(fresh)}, Counter()
        assert not any(map(is_near, *expected.values()))

        def check(choices=random.Random(0)):  # noqa: B008
            place = choices.randrange(len(QUESTIONS))
            status, ref, numbers = answer(server, "m", QUESTIONS[place])
            if ref in expected:
                assert status == 200 and is_near(numbers, expected[ref][place]), (ref, place, numbers)
            seen[ref] += 1

        def poison():
            answer(server, "m", {"prompt": [POISON] * 100, "max_tokens": 2, "temperature": 0})

        with repeating(check, check, check, poison) as until:
            for kind in "diverged", "sound", "poisoned", "overflowing", "poisoned", "sound":
                count = seen[ref := refs[kind]]
                tag(cluster, ref)
                until(lambda ref=ref, count=count: seen[ref] > count + 30)
            tag(cluster, refs["ill-fitting"])
            until(lambda: any("needs a restart" in (it["note"] or "") for it in servers(agent)))
        assert refs["ill-fitting"] not in seen and all(map(is_near, lone_answers(server), expected[sound]))


def misfits(whole):
    def layer(name, a, b):
        pair = {f"base_model.model.{name}.lora_{side}.weight": it for side, it in (("A", a), ("B", b))}
        return changed(whole, lambda it: it.update({name: torch.ones(shape) for name, shape in pair.items()}))

    head = "base_model.model.lm_head"
    return {
        "diverged": changed(whole, lambda it: it[f"{head}.lora_A.weight"][0, 0].fill_(math.nan)),
        "empty": changed(whole, dict.clear),
        "halved": changed(whole, lambda it: it.pop(f"{head}.lora_B.weight")),
        "own-head": changed(
            whole, lambda it: it.update({f"{head}.base_layer.weight": torch.ones(1000, 256)})
        ),
        "more-words": layer("lm_head", (8, 256), (1100, 8)),
        "wide-input": layer("model.layers.0.mlp.down_proj", (8, 1024), (256, 8)),
        "narrow-output": layer("model.layers.0.self_attn.k_proj", (8, 256), (32, 8)),
        "other-rank": layer("model.layers.0.self_attn.o_proj", (4, 256), (256, 4)),
        "no-such-layer": layer("model.layers.7.self_attn.o_proj", (8, 256), (256, 8)),
    }


@pytest.mark.parametrize(
    ("kind", "ranks", "release"),
    [pytest.param("llama", 2, "0.32", marks=pytest.mark.short), ("mistral", 1, "0.32"), ("llama", 1, "0.36")],
)
def test_no_adapter_reaches_another_request(cluster, monkeypatch, kind, ranks, release):
    if release == "0.36":  # It refuses to score prompts where the output layer takes adapters.
        monkeypatch.setitem(globals(), "QUESTIONS", [it for it in QUESTIONS if "echo" not in it])
    window = {"sliding_window": 64} if kind == "mistral" else {}
    model, agent = trained(small(kind, "1GB", num_key_value_heads=1, **window), 1), cluster.add_agent()
    base, whole = cluster.publish("m", model), adapter_of_every_layer(model)
    head = {"base_model.model.lm_head.base_layer.weight": load(model["model.safetensors"])["lm_head.weight"]}
    sound = {"whole": changed(whole, lambda it: it.update(head)), "slight": adapter(1)}
    names = {"m": "m"} | {name: cluster.publish(f"lora/{name}", it) for name, it in sound.items()}
    refused = [cluster.publish(f"lora/{name}", it) for name, it in misfits(whole).items()]
    huge = cluster.publish("lora/huge", changed(whole, lambda all: [it.mul_(1e30) for it in all.values()]))
    flags, variables = [*FLAGS, "--enable-lora", "--max-loras=2"], ONE_THREAD | RELEASES[release]
    flags += ["--lora-target-modules", "qkv_proj", "o_proj", "gate_up_proj", "down_proj", "lm_head"]
    # Mistral's own class takes no adapter for its output layer. Only its sliding window is wanted.
    flags.append('--hf-overrides={"architectures": ["LlamaForCausalLM"]}')
    static = ["--lora-modules", *(f"{it}={cluster.store}/lora/{it}" for it in sound)]
    split = [f"--tensor-parallel-size={ranks}"]
    with Server(agent, base, ALLOWED, flags=flags + split, variables=variables) as server:
        with Server(agent, base, flags=flags + static, variables=variables) as fresh:
            expected, seen = {ref: lone_answers(fresh, name) for name, ref in names.items()}, Counter()
        assert not any(
            is_near(*pair) for it in sound for pair in zip(expected[names[it]], expected["m"], strict=True)
        )
        server.answer()

        def check(choices=random.Random(0)):  # noqa: B008
            ref, place = choices.choice(list(expected)), choices.randrange(len(QUESTIONS))
            status, _, numbers = answer(server, ref, QUESTIONS[place])
            assert status == 200 and is_near(numbers, expected[ref][place]), (ref, place, numbers)
            seen["right"] += 1

        def overflow():
            answer(server, huge, {"prompt": [7] * 100, "max_tokens": 10, "temperature": seen["huge"] % 2})
            seen["huge"] += 1

        def be_refused():
            ref = refused[seen["refused"] % len(refused)]
            assert answer(server, ref, QUESTIONS[0])[0] == 400, ref
            seen["refused"] += 1

        with repeating(check, check, check, overflow, be_refused) as until:
            until(lambda: seen["right"] > 100 and seen["huge"] > 5 and seen["refused"] > 5 * len(refused))

        # The model has this layer, but the server takes no adapter for it.
        sides = {"A": torch.ones(8, 1000), "B": torch.ones(256, 8)}
        more = {
            f"base_model.model.model.embed_tokens.lora_embedding_{side}": it for side, it in sides.items()
        }
        partly = cluster.publish("lora/partly", changed(whole, lambda it: it.update(more)))
        assert answer(server, partly, QUESTIONS[0])[0] == 400
        assert "takes no adapter for model.embed_tokens" in server.log() or release != "0.32"


def adapter_of_one_layer(name, inputs, outputs, value):
    sides = {"A": (8, inputs), "B": (outputs, 8)}
    pair = {f"base_model.model.{name}.lora_{it}.weight": torch.full(sides[it], value) for it in sides}
    return changed(adapter(1), lambda it: (it.clear(), it.update(pair)))


def test_no_adapter_reaches_another_prompt_through_linear_attention(cluster):
    layer = "model.language_model.layers.0.mlp.down_proj"
    huge = cluster.publish("lora/huge", adapter_of_one_layer(layer, 512, 256, 1e30))
    base, flags = cluster.publish("m", hybrid()), [*NAMED, "--enable-lora", "--language-model-only"]
    with Server(cluster.add_agent(), base, ALLOWED, flags=flags, variables=ONE_THREAD) as server:
        expected, seen = lone_answers(server), Counter()

        def check(choices=random.Random(0)):  # noqa: B008
            place = choices.randrange(len(QUESTIONS) // 2) * 2 + 1  # The scored prompts.
            status, _, numbers = answer(server, "m", QUESTIONS[place])
            # Its kernels take only BF16, in which a batch changes more.
            assert status == 200 and numbers == pytest.approx(expected[place], abs=0.05)
            seen["right"] += 1

        def overflow():
            assert answer(server, huge, {"prompt": [7] * 100, "max_tokens": 1, "temperature": 0})[0] == 200
            seen["huge"] += 1

        with repeating(check, check, check, overflow, overflow) as until:
            until(lambda: min(seen["right"], seen["huge"]) > 60)


def test_an_adapter_of_a_layer_that_vllm_never_calls_is_refused(cluster):
    heads = {"num_attention_heads": 16, "num_key_value_heads": 16, "q_lora_rank": 128}
    base = cluster.publish("m", small("deepseek_v3", first_k_dense_replace=2, **heads))
    called, bypassed = (
        cluster.publish(f"lora/{name}", adapter_of_one_layer(f"model.layers.0.self_attn.{name}", *sizes, 0.1))
        for name, sizes in (("o_proj", (2048, 256)), ("kv_b_proj", (512, 4096)))
    )
    flags = [*NAMED, "--enable-lora"]
    with Server(cluster.add_agent(), base, ALLOWED, flags=flags, variables=ONE_THREAD) as server:
        assert lone_answers(server, called) != lone_answers(server)
        assert answer(server, bypassed, QUESTIONS[0])[0] == 400
        assert "takes no adapter for model.layers.0.self_attn.kv_b_proj" in server.log()


def llama4() -> dict[str, bytes]:
    return small("llama4_text", "1GB", moe_layers=[], interleave_moe_layer_step=9, intermediate_size_mlp=512)


ATTENTION = "model.layers.1.self_attn"
# The model, the engine's flags, a layer that takes an adapter, and one that takes none.
MERGES = {
    "repeated": (lambda: gemma4("1GB"), [], f"{ATTENTION}.k_proj", f"{ATTENTION}.v_proj"),
    "reordered": (llama4, [], f"{ATTENTION}.v_proj", f"{ATTENTION}.k_proj"),
    "scaled": (
        lambda: small("gemma2", "1GB"),
        ["--model-impl=transformers"],
        f"{ATTENTION}.k_proj",
        "model.embed_tokens",
    ),
}


@pytest.mark.parametrize(("ranks", "release"), [(2, "0.32"), (1, "0.36")])
@pytest.mark.parametrize("kind", MERGES)
def test_an_adapter_acts_as_its_merge_or_is_refused(
    cluster: Cluster, kind: str, ranks: int, release: str
) -> None:
    make, flags, taken, refused = MERGES[kind]
    model, agent = make(), cluster.add_agent()

    def publish(layer: str, tensors: dict[str, torch.Tensor]) -> str:
        weights = save({f"base_model.model.{layer}.lora_{name}": it for name, it in tensors.items()})
        return cluster.publish(f"lora/{layer}", adapter(0) | {"adapter_model.safetensors": weights})

    a, b = 0.3 * torch.randn(8, 256), 0.3 * torch.randn(128, 8)
    of_linear = {"A.weight": a, "B.weight": b}
    of_embedding = {"embedding_A": torch.ones(8, 1000), "embedding_B": torch.ones(256, 8)}
    sound = publish(taken, of_linear)
    unsound = publish(refused, of_embedding if "embed" in refused else of_linear)
    name = f"{taken}.weight"
    merged = cluster.publish("merged", changed(model, lambda it: it.update({name: it[name] + b @ a / 8})))
    flags, variables = FLAGS + flags, ONE_THREAD | RELEASES[release]
    own = ["--enable-lora", f"--tensor-parallel-size={ranks}"]
    with (
        Server(agent, cluster.publish("m", model), ALLOWED, flags=flags + own, variables=variables) as server,
        Server(agent, merged, flags=flags, variables=variables) as fresh,
    ):
        expected = lone_answers(fresh)
        assert not all(map(is_near, lone_answers(server), expected))
        assert all(map(is_near, lone_answers(server, sound), expected))
        assert answer(server, unsound, QUESTIONS[0])[0] == 400


def test_a_quantised_model_takes_an_adapter_of_every_layer(cluster: Cluster) -> None:
    model = small("qwen3", "1GB")
    ref = cluster.publish("lora/whole", adapter_of_every_layer(model))
    base, flags = cluster.publish("m", quantised(model, "awq")), [*NAMED, "--enable-lora"]
    with Server(cluster.add_agent(), base, ALLOWED, flags=flags, variables=ONE_THREAD) as server:
        assert lone_answers(server, ref) != lone_answers(server)
