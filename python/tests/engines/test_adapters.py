"""A real `vllm serve` that loads adapters as requests name them."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
import torch
from cases import SIZES, small, trained
from conftest import wait_until
from endpoints import CHAT, QUESTIONS, SETTINGS, post
from safetensors.torch import load, save
from server import Server
from traffic import NAMED, TOLERANCE, ask, leased

pytestmark = pytest.mark.timeout(1800)

ALLOWED = ["--adapters=lora/*"]
# With no batches and no prefix cache, an answer is the same each time.
FLAGS = [*NAMED, "--enable-lora", "--max-cpu-loras=2", "--max-num-seqs=1", "--no-enable-prefix-caching"]


def adapter(seed, layers="model.layers.0", size=SIZES["hidden_size"], base="m"):
    torch.manual_seed(seed)
    layer = f"base_model.model.{layers}.self_attn.o_proj"
    weights = {f"{layer}.lora_A.weight": torch.randn(8, size), f"{layer}.lora_B.weight": torch.randn(size, 8)}
    settings = {
        "r": 8,
        "lora_alpha": 1,
        "target_modules": ["o_proj"],
        "peft_type": "LORA",
        "base_model_name_or_path": base,
    }
    return {"adapter_config.json": json.dumps(settings).encode(), "adapter_model.safetensors": save(weights)}


def adapter_of_every_layer(model):
    weights = {}
    for name, it in load(model["model.safetensors"]).items():
        if name.endswith("_proj.weight") or name == "lm_head.weight":
            layer = f"base_model.model.{name.removesuffix('.weight')}"
            weights[f"{layer}.lora_A.weight"] = 0.1 * torch.randn(8, it.shape[1])
            weights[f"{layer}.lora_B.weight"] = 0.1 * torch.randn(it.shape[0], 8)
    return adapter(0) | {"adapter_model.safetensors": save(weights)}


def status_of(call, *args, **kwargs):
    with pytest.raises(HTTPError) as refusal:
        call(*args, **kwargs)
    return refusal.value.code


def test_requests_load_adapters_whose_leases_end_as_vllm_drops_them(cluster):
    base, agent = cluster.publish("m", trained(small("llama"), 1)), cluster.add_agent()
    refs = [cluster.publish(f"lora/{seed}", adapter(seed)) for seed in range(4)]
    static = ["--lora-modules", *(f"{seed}={cluster.store}/lora/{seed}" for seed in range(4))]
    with (
        Server(agent, base, ALLOWED, flags=FLAGS) as server,
        Server(agent, base, flags=FLAGS + static) as plain,
    ):

        def answer(model):
            return ask(server.port, model=model, stream=True)[1]

        assert server.answer()[0] == plain.answer()[0]
        expected = [ask(plain.port, model=str(seed))[1] for seed in range(4)]
        assert len(set(map(tuple, [*expected, answer("m")]))) == 5

        assert list(map(answer, refs)) == expected
        wait_until(lambda: leased(agent) == {base, *refs[2:]})
        with urlopen(f"http://127.0.0.1:{server.port}/v1/models") as reply:
            assert [it["id"] for it in json.load(reply)["data"]] == ["m", *refs[2:]]
        agent.command("evict", refs[0], check=True)

        # More at once than vLLM has room for, through a restart of the agent.
        with ThreadPoolExecutor(6) as clients:
            answers = clients.map(answer, refs * 10)
            agent.kill()
            agent.start()
            assert list(answers) == expected * 10
        wait_until(lambda: len(leased(agent)) == 3)
        kept = leased(agent)

        theirs = cluster.publish("theirs", adapter(5))
        agent.command("run", theirs, "--", "true", check=True)
        whole = cluster.publish("lora/whole", trained(small("llama"), 2))
        for ref in theirs, theirs.replace("theirs", "lora/0"), whole, refs[0][:-1]:
            assert status_of(answer, ref) == 404
        assert status_of(urlopen, f"http://127.0.0.1:{server.port}/v1/load_lora_adapter", b"{}") == 404
        assert (
            status_of(answer, cluster.publish("lora/bad", adapter(6) | {"adapter_config.json": b"{}"})) == 400
        )
        lost = cluster.publish("lora/lost", adapter(7))
        (cluster.store / "lora/lost/adapter_model.safetensors").unlink()
        assert status_of(answer, lost) == 503
        wait_until(lambda: leased(agent) == kept)
        assert list(map(answer, refs)) == expected


@pytest.mark.parametrize("ranks", [1, 2])
def test_each_request_of_a_batch_gets_its_own_adapter_or_none(cluster, ranks):
    model, agent = trained(small("llama", shard_size="1GB"), 1), cluster.add_agent()
    base = cluster.publish("m", model)
    refs = [cluster.publish(f"lora/{seed}", adapter(seed, base=base)) for seed in range(2)]
    refs.append(cluster.publish("lora/every", adapter_of_every_layer(model)))
    misfits = [
        adapter(0, size=128),
        adapter(0, size=512),
        adapter(0, "model.layers.7"),
        adapter(0, "text.layers.0"),
        adapter(0, base="m-instruct"),
        adapter(0, base=f"m@{'0' * 64}"),
        adapter(0, base=None),
    ]
    misfits = [cluster.publish(f"lora/misfit-{place}", it) for place, it in enumerate(misfits)]
    flags = [*NAMED, "--enable-lora", "--max-loras=2", "--dtype=float32", "--max-model-len=2000"]
    with Server(agent, base, ALLOWED, flags=[*flags, f"--tensor-parallel-size={ranks}"]) as server:

        def answer(model):
            return ask(server.port, model=model, max_tokens=20)[1]

        server.answer()
        expected = [pytest.approx(answer(it), abs=TOLERANCE) for it in ["m", *refs]]
        with ThreadPoolExecutor(4) as clients:
            answers = clients.map(answer, ["m", *refs] * 8)
            assert list(answers) == expected * 8
        assert [status_of(answer, it) for it in misfits] == [400] * 7

        # A client stops reading until its buffers are full, and leaves. Its adapter is then evicted.
        question = {
            "prompt": "Hi",
            "n": 16,
            "max_tokens": 1900,
            "logprobs": 20,
            "ignore_eos": True,
            "stream": True,
        }
        url, headers = f"http://127.0.0.1:{server.port}/v1/completions", {"Content-Type": "application/json"}
        with urlopen(Request(url, json.dumps(question | {"model": refs[0]}).encode(), headers)):
            time.sleep(20)
        while refs[0] in leased(agent):
            assert list(map(answer, refs[1:])) == expected[2:]
        agent.command("evict", refs[0], check=True)
        assert list(map(answer, refs[1:] * 2)) == expected[2:] * 2


def test_every_endpoint_answers_with_the_adapter_that_is_named_or_refuses(cluster):
    base, agent = cluster.publish("m", trained(small("llama"), 1) | SETTINGS), cluster.add_agent()
    ref, other = (cluster.publish(f"lora/{seed}", adapter(seed)) for seed in range(2))
    # With this, vLLM gives the base model's answer for any name that it does not know.
    variables = {"VLLM_SKIP_MODEL_NAME_VALIDATION": "1"}
    with Server(agent, base, ALLOWED, flags=FLAGS, variables=variables) as server:

        def answer(path, model, header=None, question=CHAT):
            headers = {"X-Amzn-SageMaker-Adapter-Identifier": header} if header else {}
            return post(server.port, path, question | {"model": model}, headers)

        server.answer()
        expected = answer("/v1/chat/completions", ref)
        assert answer("/invocations", ref) == answer("/invocations", "m", header=ref) == expected
        for path, question in QUESTIONS:
            if path != "/tokenize":
                assert answer(path, ref, question=question) != answer(path, "m", question=question), path
        for wrong in (
            ("/invocations", ref, other),
            ("/v1/chat/completions", "m", ref),
            ("/v1/chat/completions", ref[:-1]),
        ):
            with pytest.raises(AssertionError, match="400.*is not the model that would answer"):
                answer(*wrong)


def test_a_server_that_cannot_take_adapters_does_not_start(cluster):
    with Server(cluster.add_agent(), cluster.publish("m", small("llama")), ALLOWED) as server:
        assert "give it --enable-lora" in server.await_failure()
