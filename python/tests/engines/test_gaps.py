"""Engines that never take their weights last serve a whole checkpoint, and none that lacks a tensor."""

import base64
import io
import json
import re
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
import torch
import transformers
from cases import SIZES, gemma4, hybrid, saved, small, tokenizer, trained, without
from conftest import Cluster
from PIL import Image
from quantised import quantised
from safetensors.torch import load, save
from server import ENVIRONMENT, FIRST, OUR_MODULES, RELEASES, Server

from chainload.vllm.audit import audited
from chainload.vllm.gaps import refuse_gaps
from chainload.vllm.heads import lacking_in_heads
from chainload.vllm.missing import WeightsMissing
from chainload.vllm.side_files import whole_state_dicts
from chainload.vllm.untouched import Untouched

pytestmark = pytest.mark.timeout(1800)

Maker = Callable[[str | None], dict[str, bytes]]

TEXT = "/v1/completions", {"prompt": [5, 6, 7], "temperature": 0, "max_tokens": 8, "logprobs": 0}
CONVOLUTION = "model.language_model.layers.0.linear_attn.conv1d.weight"
TASKS_FILE, TASKS_LAYER = "adapters/retrieval/adapter_model.safetensors", "layers.0.mlp.up_proj"
OWN_LOADERS, UNSEEN = "--worker-extension-cls=own_loader.Worker", "cannot check a load by --load-format"
# vLLM's own check is off, as for a quantised model.
UNTRACKED = ["--runner=pooling", '--model-loader-extra-config={"enable_weights_track": false}']
GUESSING = {"method": "draft_model", "model": "{draft}", "num_speculative_tokens": 2}


def with_eyes():
    words = tokenizer(900)
    names = "vision_start", "vision_end", "image_pad", "video_pad"
    words.add_special_tokens({"additional_special_tokens": [f"<|{it}|>" for it in names]})
    ids = {f"{it.removesuffix('_pad')}_token_id": words.convert_tokens_to_ids(f"<|{it}|>") for it in names}
    rope = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [8, 12, 12]}
    eyes = {"depth": 2, "embed_dim": 128, "num_heads": 2, "hidden_size": SIZES["hidden_size"]}
    config = transformers.Qwen2VLConfig(
        text_config=SIZES | {"rope_parameters": rope}, vision_config=eyes, **ids
    )
    processor = transformers.Qwen2VLProcessor(
        transformers.Qwen2VLImageProcessor(max_pixels=112 * 112),
        words,
        transformers.Qwen2VLVideoProcessor(),
        chat_template="<|vision_start|><|image_pad|><|vision_end|>What is it?",
    )
    return saved(transformers.Qwen2VLForConditionalGeneration(config).to(torch.bfloat16), processor, "1MB")


def about_a_picture(is_scored=True):
    """Scores of NaN get 400, which would hide a wrong answer."""
    Image.new("RGB", (56, 56), "red").save(picture := io.BytesIO(), "PNG")
    url = "data:image/png;base64," + base64.b64encode(picture.getvalue()).decode()
    message = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]}
    return "/v1/chat/completions", {
        "messages": [message],
        "temperature": 0,
        "max_tokens": 4,
        "logprobs": is_scored,
    }


# The model, the engine's flags, a question, and a tensor that it needs.
KINDS = {
    "pooling": (
        lambda: without(small("llama"), "lm_head.weight"),
        ["--runner=pooling", "--worker-extension-cls=spare.Worker"],
        ("/v1/embeddings", {"input": [5, 6, 7]}),
        "model.layers.1.self_attn.k_proj.weight",
    ),
    "multimodal": (
        with_eyes,
        ["--limit-mm-per-prompt.video=0"],
        about_a_picture(),
        "visual.blocks.1.mlp.fc2.weight",
    ),
    "drafted": (
        lambda: small("llama"),
        [f"--speculative-config.{name}={it}" for name, it in GUESSING.items()],
        TEXT,
        "model.layers.1.mlp.up_proj.weight",
    ),
    "padded experts": (
        lambda: small("qwen3_moe", moe_intermediate_size=96),
        ["--worker-extension-cls=padded.Worker"],
        TEXT,
        "model.layers.1.mlp.experts.2.up_proj.weight",
    ),
}
# The model, the engine's flags, and a tensor that it needs.
EXEMPT_IN_VLLM = {
    "bias of experts": (
        lambda: small("gpt_oss", num_local_experts=4, num_experts_per_tok=2),
        [],
        "model.layers.1.mlp.experts.down_proj_bias",
    ),
    "convolution": (hybrid, ["--language-model-only"], CONVOLUTION),
    "convolution for pooling": (hybrid, ["--language-model-only", "--runner=pooling"], CONVOLUTION),
    "buffer": (gemma4, [], "model.layers.0.layer_scalar"),
    "layer that shares keys": (
        lambda: gemma4(layer_types=["full_attention"] * 2, attention_k_eq_v=False, num_kv_shared_layers=1),
        [],
        "model.layers.1.self_attn.o_proj.weight",
    ),
    "bias of the output layer": (lambda: small("phi"), [], "lm_head.bias"),
}


def answer_of(server, path, question):
    """`None` if the server ends without one."""
    url, headers = f"http://127.0.0.1:{server.port}{path}", {"Content-Type": "application/json"}
    with suppress(AssertionError):
        while True:
            with suppress(OSError), urlopen(Request(url, json.dumps(question).encode(), headers)) as reply:
                found = json.load(reply)
                return found.get("choices") or found["data"]
            server.pause()


@pytest.mark.parametrize("kind", KINDS)
def test_a_whole_checkpoint_answers_as_without_the_plug_in(gates, cluster, held, kind):
    make, flags, question, _ = KINDS[kind]
    ref, draft = cluster.publish("m", trained(make(), 1)), publish_draft(cluster)
    agent, stranger = cluster.add_agent(store=held.url), cluster.add_agent(registry_dir=cluster.dir / "other")
    with ExitStack() as stack:
        early, split, plain = (
            stack.enter_context(Server(node, ref, [draft, *own], flags=flags, variables=OUR_MODULES | more))
            for node, own, more in [
                (agent, ["--early"], {}),
                (stranger, ["--split"], {}),
                (stranger, [], {"VLLM_PLUGINS": ""}),
            ]
        )
        early.await_line(FIRST)
        held.release_all()
        assert answer_of(early, *question) == answer_of(split, *question) == answer_of(plain, *question)
        assert plain.is_healthy()


@pytest.mark.parametrize("kind", KINDS)
def test_one_that_lacks_a_tensor_gives_no_answer(cluster, kind):
    make, flags, question, tensor = KINDS[kind]
    ref, draft = cluster.publish("m", without(make(), tensor)), publish_draft(cluster)
    with Server(cluster.add_agent(), ref, [draft], flags=flags, variables=OUR_MODULES) as server:
        assert answer_of(server, *question) is None
        assert "the checkpoint leaves all or part of" in server.log()


def without_its_tower() -> dict[str, bytes]:
    files = with_eyes()
    # vLLM misses the norms by itself, unless the model is quantised.
    for name in json.loads(files["model.safetensors.index.json"])["weight_map"]:
        if re.match(r"visual\..*(attn|mlp)", name):
            files = without(files, name)
    return files


@pytest.mark.parametrize("flag", ["--language-model-only", '--limit-mm-per-prompt={"image": 0, "video": 0}'])
def test_one_that_was_saved_without_its_tower_still_serves_text(cluster: Cluster, flag: str) -> None:
    with Server(cluster.add_agent(), cluster.publish("m", without_its_tower()), flags=[flag]) as server:
        assert answer_of(server, *TEXT)
        path, question = about_a_picture(is_scored=False)
        url, headers = f"http://127.0.0.1:{server.port}{path}", {"Content-Type": "application/json"}
        with pytest.raises(HTTPError, match="400") as refusal:
            urlopen(Request(url, json.dumps(question).encode(), headers))
        refusal.value.close()


def test_one_that_was_saved_without_its_tower_does_not_start_for_pictures(cluster: Cluster) -> None:
    ref = cluster.publish("m", without_its_tower())
    with Server(cluster.add_agent(), ref, flags=KINDS["multimodal"][1]) as server:
        assert answer_of(server, *about_a_picture(is_scored=False)) is None
        assert re.search("has none of visual.*--language-model-only", server.await_failure())


def test_an_empty_router_that_no_trap_would_see_fails_the_start() -> None:
    from vllm.model_executor.layers.fused_moe.router.gate_linear import GateLinear

    # Its own constructor needs an engine.
    torch.nn.Module.__init__(router := object.__new__(GateLinear))
    router.quant_method = SimpleNamespace()
    model, settings = torch.nn.ModuleDict({"gate": router}), SimpleNamespace(runner_type="pooling")
    with pytest.raises(WeightsMissing, match=r"gate\.weight"):
        refuse_gaps(model, settings, {}, {"gate.weight": False})


def test_what_lies_in_no_layer_is_needed_only_for_pictures() -> None:
    model, gap = torch.nn.Module(), {"image_newline": False}
    model._tower_model_names, model._language_model_names = ["tower"], ["language_model"]
    settings = SimpleNamespace(
        runner_type="generate", multimodal_config=True, supports_multimodal_inputs=False
    )
    refuse_gaps(model, settings, {}, gap)
    settings.supports_multimodal_inputs = True
    with pytest.raises(WeightsMissing, match="image_newline"):
        refuse_gaps(model, settings, {}, gap)


@pytest.mark.parametrize(
    ("form", "tensor", "named"),
    [
        ("w8a8", "layers.1.self_attn.k_proj.weight_scale", "qkv_proj.weight_scale"),
        ("awq", "norm.weight", "model.norm.weight"),
        ("awq", "layers.1.mlp.down_proj.qzeros", "down_proj.qzeros"),
        ("awq", "layers.1.self_attn.k_proj.qzeros", "k_proj.qzeros"),
    ],
)
def test_a_quantised_one_that_lacks_a_tensor_is_refused(cluster, form, tensor, named):
    files = quantised(small("qwen2", "1GB"), form)
    weights = load(files["model.safetensors"])
    del weights[f"model.{tensor}"]
    ref = cluster.publish("m", files | {"model.safetensors": save(weights, {"format": "pt"})})
    with Server(cluster.add_agent(), ref) as server:
        assert f"{named} without values" in server.await_failure()


@pytest.mark.parametrize("kind", EXEMPT_IN_VLLM)
def test_one_that_lacks_a_tensor_that_vllm_exempts_is_refused(cluster, kind):
    make, flags, tensor = EXEMPT_IN_VLLM[kind]
    with Server(cluster.add_agent(), cluster.publish("m", without(make(), tensor)), flags=flags) as server:
        assert "the checkpoint leaves all or part of" in server.await_failure()


def test_one_that_is_quantised_as_it_loads_needs_every_tensor_too(cluster):
    files = small("llama", num_hidden_layers=1)
    # No layer is whole, since a CPU cannot quantise one.
    for layer in "self_attn.k_proj", "self_attn.o_proj", "mlp.up_proj", "mlp.down_proj":
        files = without(files, f"model.layers.0.{layer}.weight")
    with Server(cluster.add_agent(), cluster.publish("m", files), flags=["--quantization=fp8"]) as server:
        assert re.search("part of .*qkv_proj.*o_proj.* without values", server.await_failure())


@pytest.mark.short
def test_one_that_lacks_the_single_scale_of_a_layers_input_gives_no_answer(cluster):
    files = quantised(small("qwen2", "1GB"), "w8a8")
    settings = json.loads(files["config.json"])
    inputs = settings["quantization_config"]["config_groups"]["all"]["input_activations"]
    inputs |= {"strategy": "tensor", "dynamic": False}
    ref = cluster.publish("m", files | {"config.json": json.dumps(settings).encode()})
    with Server(cluster.add_agent(), ref) as server:
        is_answered = answer_of(server, *TEXT)
        assert "Loading weights took" in server.log()
        assert not is_answered and "without values" in server.log()


def embedder(lacking: str | None) -> dict[str, bytes]:
    folders = {"Transformer": "", "Pooling": "1_Pooling", "Dense": "2_Dense"}
    modules = [{"path": it, "type": f"sentence_transformers.models.{kind}"} for kind, it in folders.items()]
    tensors = {"linear.weight": torch.eye(256).flip(0), "linear.bias": torch.ones(256)}
    return small("llama") | {
        "modules.json": json.dumps(modules).encode(),
        "1_Pooling/config.json": b'{"pooling_mode_lasttoken": true}',
        "2_Dense/config.json": b'{"in_features": 256, "out_features": 256}',
        "2_Dense/model.safetensors": save({name: it for name, it in tensors.items() if name != lacking}),
    }


def reranker(lacking: str | None) -> dict[str, bytes]:
    files = small("qwen3", classifier_from_token=["<500>", "<501>"], is_original_qwen3_reranker=True)
    files["config.json"] = files["config.json"].replace(b"CausalLM", b"SequenceClassification")
    return without(files, lacking) if lacking else files


def classifier(lacking: str | None) -> dict[str, bytes]:
    """Its norms equal their first values, and vLLM renames them."""
    ids = {f"{it}_token_id": 0 for it in ("pad", "bos", "eos", "cls", "sep")}
    config = transformers.ModernBertConfig(**SIZES | {"num_key_value_heads": 4}, **ids)
    model = transformers.ModernBertForSequenceClassification(config).to(torch.bfloat16)
    files = saved(model, tokenizer(1000), "1MB")
    return without(files, lacking) if lacking else files


def tagger(lacking: str | None) -> dict[str, bytes]:
    model = transformers.Qwen3ForTokenClassification(transformers.Qwen3Config(**SIZES))
    files = saved(model.to(torch.bfloat16), tokenizer(1000), "1MB")
    return without(files, lacking) if lacking else files


def colbert(lacking: str | None) -> dict[str, bytes]:
    config = transformers.BertConfig(**SIZES | {"max_position_embeddings": 4096})
    files = saved(transformers.BertModel(config).to(torch.bfloat16), tokenizer(1000), "1GB")
    tensors = {f"bert.{name}": it for name, it in load(files["model.safetensors"]).items()}
    tensors["linear.weight"] = torch.randn(32, 256)
    return files | {
        "config.json": files["config.json"].replace(b"BertModel", b"HF_ColBERT"),
        "model.safetensors": save({name: it for name, it in tensors.items() if name != lacking}),
    }


def sized_colbert(lacking: str | None) -> dict[str, bytes]:
    ids = {f"{it}_token_id": 0 for it in ("pad", "bos", "eos", "cls", "sep")}
    config = transformers.ModernBertConfig(**SIZES | {"num_key_value_heads": 4}, **ids, colbert_dim=32)
    files = saved(transformers.ModernBertModel(config).to(torch.bfloat16), tokenizer(1000), "1GB")
    tensors = load(files["model.safetensors"]) | {"linear.weight": torch.randn(32, 256)}
    return files | {
        "config.json": files["config.json"].replace(b"ModernBertModel", b"ColBERTModernBertModel"),
        "model.safetensors": save({name: it for name, it in tensors.items() if name != lacking}),
    }


def masked(lacking: str | None) -> dict[str, bytes]:
    config = transformers.BertConfig(**SIZES | {"max_position_embeddings": 4096}, tie_word_embeddings=False)
    files = saved(transformers.BertForMaskedLM(config).to(torch.bfloat16), tokenizer(1000), "1MB")
    return without(files, lacking) if lacking else files


def with_a_task(lacking: str | None) -> dict[str, bytes]:
    """An embedder that merges an adapter as it loads."""
    model = transformers.Qwen3Model(transformers.Qwen3Config(**SIZES, tie_word_embeddings=True))
    files = saved(model.to(torch.bfloat16), tokenizer(1000), "1MB")
    shapes = {f"{TASKS_LAYER}.lora_A.weight": (8, 256), f"{TASKS_LAYER}.lora_B.weight": (512, 8)}
    files |= {
        "config.json": files["config.json"].replace(b"Qwen3Model", b"JinaEmbeddingsV5Model"),
        "adapters/retrieval/adapter_config.json": b'{"r": 8, "lora_alpha": 1}',
        TASKS_FILE: save({name: torch.ones(it) for name, it in shapes.items() if name != lacking}),
    }
    return {name: it for name, it in files.items() if name != lacking}


@pytest.mark.parametrize("make", [embedder, reranker, classifier, with_a_task])
def test_a_whole_head_answers_as_without_the_plug_in(cluster: Cluster, make: Maker) -> None:
    ref, agent = cluster.publish("m", make(None)), cluster.add_agent()
    question = "/v1/embeddings" if make in (embedder, with_a_task) else "/classify", {"input": "hello"}
    with (
        Server(cluster.add_agent(), ref, ["--split"]) as split,
        Server(agent, ref) as checked,
        Server(agent, ref, variables={"VLLM_PLUGINS": ""}) as plain,
    ):
        assert answer_of(split, *question) == answer_of(checked, *question) == answer_of(plain, *question)
        assert plain.is_healthy()


@pytest.mark.parametrize(("make", "width"), [(colbert, 32), (sized_colbert, 32), (masked, 1000)])
def test_a_whole_head_for_each_token_is_served(cluster: Cluster, make: Maker, width: int) -> None:
    with Server(cluster.add_agent(), cluster.publish("m", make(None)), flags=UNTRACKED) as server:
        (answer,) = answer_of(server, "/pooling", {"input": "hello"})
        assert len(answer["data"][0]) == width


@pytest.mark.parametrize(
    ("make", "tensor"), [(sized_colbert, "linear.weight"), (masked, "cls.predictions.decoder.weight")]
)
def test_a_head_that_vllm_always_names_as_loaded_is_needed(
    cluster: Cluster, make: Maker, tensor: str
) -> None:
    with Server(cluster.add_agent(), cluster.publish("m", make(tensor)), flags=UNTRACKED) as server:
        assert answer_of(server, "/pooling", {"input": "hello"}) is None
        assert re.search(r"(projector|decoder)\.weight without values", server.log())


@pytest.mark.parametrize(
    ("name", "lacking"), [("ColQwen3", ["custom_text_proj.weight"]), ("Qwen3VLNemotronEmbedModel", [])]
)
def test_the_architecture_says_whether_a_projection_is_needed(
    tmp_path: Path, name: str, lacking: list[str]
) -> None:
    settings = SimpleNamespace(model=str(tmp_path), architectures=[name], runner_type="pooling")
    settings.convert_type = settings.hf_config = settings.hf_text_config = None
    pooler = SimpleNamespace(head=SimpleNamespace(projector=None))
    model = SimpleNamespace(custom_text_proj=None, pooler=pooler)
    assert list(lacking_in_heads(model, settings, set())) == lacking


def test_an_encoder_needs_no_pooler_whose_result_is_dropped(cluster: Cluster) -> None:
    config = transformers.XLMRobertaConfig(**SIZES | {"max_position_embeddings": 4096})
    model = transformers.XLMRobertaModel(config, add_pooling_layer=False)
    del config.num_key_value_heads
    ref = cluster.publish("m", saved(model.to(torch.bfloat16), tokenizer(1000), "1MB"))
    agent, flags = cluster.add_agent(), ["--model-impl=transformers", "--runner=pooling"]
    question = KINDS["pooling"][2]
    with (
        Server(agent, ref, flags=flags) as checked,
        Server(agent, ref, flags=flags, variables={"VLLM_PLUGINS": ""}) as plain,
    ):
        assert answer_of(checked, *question) == answer_of(plain, *question)
        assert plain.is_healthy()


@pytest.mark.parametrize(
    ("make", "tensor", "named"),
    [
        (embedder, "linear.weight", "2_Dense.weight"),
        (embedder, "linear.bias", "2_Dense.bias"),
        (reranker, "lm_head.weight", "lm_head.weight"),
        (classifier, "classifier.weight", "classifier.weight"),
        (classifier, "model.layers.1.mlp_norm.weight", "layers.1.mlp_norm.weight"),
        (colbert, "linear.weight", "colbert_linear.weight"),
        (tagger, "score.bias", "score.bias"),
        (with_a_task, TASKS_FILE, TASKS_FILE),
        (with_a_task, f"{TASKS_LAYER}.lora_B.weight", "lora_B.weight"),
    ],
)
def test_a_pooling_model_that_lacks_what_vllm_does_not_list_is_refused(
    cluster: Cluster, make: Maker, tensor: str, named: str
) -> None:
    with Server(cluster.add_agent(), cluster.publish("m", make(tensor))) as server:
        assert f"{named} without values" in server.await_failure()


@pytest.mark.parametrize(
    "words", [["preload", "--model={}"], ["serve", "{}", "--load-format=runai_streamer"]]
)
def test_other_ways_to_load_need_every_tensor_too(cluster: Cluster, words: list[str]) -> None:
    ref = cluster.publish("m", without(small("llama"), "model.layers.1.self_attn.k_proj.weight"))
    address = ["--host=127.0.0.1", "--port=0"] if "serve" in words else []
    engine = [sys.executable, "-m", "other_loaders", "vllm", *words, *address, "--enforce-eager"]
    variables = ENVIRONMENT | OUR_MODULES
    process = cluster.add_agent().spawn("run", ref, "--", *engine, env=variables, stderr=subprocess.STDOUT)
    assert "qkv_proj.weight without values" in process.communicate(timeout=600)[0]


@pytest.mark.parametrize(("release", "form"), [("0.32", "own"), ("0.36", "own"), ("0.32", "sharded_state")])
def test_a_load_that_no_check_has_seen_is_refused(cluster: Cluster, release: str, form: str) -> None:
    """Under a flag of ours."""
    ref = cluster.publish("m", without(small("llama"), "model.layers.1.self_attn.k_proj.weight"))
    path = ":".join(it["PYTHONPATH"] for it in (RELEASES[release], OUR_MODULES) if it)
    flags = [OWN_LOADERS, f"--load-format={form}", "--enable-lora"]
    variables = RELEASES[release] | {"PYTHONPATH": path}
    with Server(cluster.add_agent(), ref, ["--adapters=lora/*"], flags=flags, variables=variables) as server:
        assert f"{UNSEEN} {form}" in server.await_failure()


@pytest.mark.parametrize("form", ["own", "safetensors", "dummy"])
def test_a_plain_start_takes_any_loader(cluster: Cluster, form: str) -> None:
    ref, flags = cluster.publish("m", small("llama")), [OWN_LOADERS, f"--load-format={form}"]
    with Server(cluster.add_agent(), ref, flags=flags, variables=OUR_MODULES) as server:
        assert answer_of(server, *TEXT)
        assert (UNSEEN in server.log()) == (form == "own")


def test_a_preload_that_no_check_has_seen_is_refused(cluster: Cluster) -> None:
    ref, variables = cluster.publish("m", small("llama")), ENVIRONMENT | OUR_MODULES
    words = ["preload", "--model={}", "--load-format=dummy", "--enforce-eager"]
    engine = [sys.executable, "-m", "other_loaders", "vllm", *words]
    process = cluster.add_agent().spawn("run", ref, "--", *engine, env=variables, stderr=subprocess.STDOUT)
    assert f"{UNSEEN} dummy" in process.communicate(timeout=600)[0]


def test_a_model_that_names_nothing_as_loaded_is_judged_too() -> None:
    untouched = Untouched(torch.nn.Sequential(torch.nn.LayerNorm(4)))
    untouched.note()
    assert untouched.is_filled(None, {"renamed.0.weight"}) == {"0.weight": True, "0.bias": False}


def test_a_load_into_a_warm_model_needs_its_buffers_too() -> None:
    model = torch.nn.BatchNorm1d(4, affine=False)
    model.load_weights = lambda weights: set(dict(weights))
    with pytest.raises(WeightsMissing, match="of running_var without"), audited(model):
        model.load_weights([("running_mean", torch.ones(4))])


def test_a_load_into_a_warm_model_fills_a_buffer_under_any_of_its_names() -> None:
    layer = torch.nn.BatchNorm1d(4, affine=False)
    model = torch.nn.Sequential(layer, torch.nn.Sequential(layer))
    model.load_weights = lambda weights: set(dict(weights))
    with audited(model):
        model.load_weights(layer.state_dict(prefix="0.").items())


def test_a_layer_that_shares_keys_and_values_needs_all_else() -> None:
    layer = torch.nn.ModuleDict({it: torch.nn.RMSNorm(4) for it in ("q_norm", "k_norm")})
    layer.is_kv_shared_layer = True
    untouched = Untouched(layer)
    untouched.note()
    assert untouched.is_filled(set(), set()) == {"q_norm.weight": False}


def test_a_layer_that_is_filled_as_it_is_built_needs_every_tensor() -> None:
    with pytest.raises(WeightsMissing, match="of bias without"), whole_state_dicts():
        torch.nn.LayerNorm(4).load_state_dict({"weight": torch.ones(4), "spare": torch.ones(4)}, strict=False)


def publish_draft(cluster):
    """It lacks a tensor, which can cost only time."""
    files = without(small("llama"), "model.layers.0.self_attn.k_proj.weight")
    return f"--with=draft={cluster.publish('draft', files)}"
