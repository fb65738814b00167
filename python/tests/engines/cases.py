"""Small random models, and the engines on which loading into a warm model counts as proven."""

import json
import tempfile
from pathlib import Path

import torch
from safetensors.torch import load, save
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    AutoModelForImageTextToText,
    PreTrainedTokenizerFast,
)

# On a busy machine, its threads spin for minutes over what one does in seconds.
torch.set_num_threads(1)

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


def traits_of(kind, dtype, extras):
    traits = {"vLLM 0.32", "the device cpu on x86_64", f"weights in torch.{dtype}", *extras}
    kernels = {"the kernel CPUUnquantizedExperts"} if kind == "qwen3_moe" else set()
    return traits | kernels | {f"the architecture {ARCHITECTURES[kind]}ForCausalLM"}


def small(kind, shard_size="1MB", **settings):
    config = AutoConfig.for_model(kind, **SIZES | (EXPERTS if kind == "qwen3_moe" else {}) | settings)
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    return saved(model, tokenizer(config.vocab_size), shard_size)


def hybrid():
    """A Qwen3.5, which is multimodal and has linear attention. Serve it with `--language-model-only`."""
    rope = {
        "rope_type": "default",
        "rope_theta": 1e4,
        "mrope_section": [3, 3, 2],
        "partial_rotary_factor": 0.25,
    }
    layers = {"layer_types": ["linear_attention", "full_attention"] * 2, "num_hidden_layers": 4}
    heads = {"linear_num_key_heads": 2, "linear_num_value_heads": 4, "rope_parameters": rope}
    eyes = {"depth": 1, "hidden_size": 128, "intermediate_size": 128, "num_heads": 2, "out_hidden_size": 256}
    config = AutoConfig.for_model("qwen3_5", text_config=SIZES | layers | heads, vision_config=eyes)
    torch.manual_seed(0)
    return saved(
        AutoModelForImageTextToText.from_config(config, dtype=torch.bfloat16), tokenizer(1000), "1MB"
    )


def gemma4(shard_size: str = "1MB", **settings: object) -> dict[str, bytes]:
    """Each layer has a buffer that is stored. In the second, one matrix gives both keys and values."""
    layers = {"layer_types": ["sliding_attention", "full_attention"], "attention_k_eq_v": True}
    heads = {"global_head_dim": 64, "num_global_key_value_heads": 2}
    inputs = {"vocab_size_per_layer_input": 1000, "hidden_size_per_layer_input": 32}
    return small("gemma4_text", shard_size, **layers | heads | inputs | settings)


def saved(model, processor, shard_size):
    with tempfile.TemporaryDirectory() as folder:
        model.save_pretrained(folder, max_shard_size=shard_size)
        processor.save_pretrained(folder)
        return {path.name: path.read_bytes() for path in Path(folder).iterdir()}


def tokenizer(size):
    """It takes text a byte at a time."""
    words = [*sorted(pre_tokenizers.ByteLevel.alphabet()), *(f"<{it}>" for it in range(257, size))]
    bytewise = Tokenizer(models.BPE({word: place for place, word in enumerate(words)}, []))
    bytewise.pre_tokenizer = pre_tokenizers.ByteLevel()
    return PreTrainedTokenizerFast(tokenizer_object=bytewise, eos_token="<|endoftext|>")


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


def without(files, tensor):
    """A checkpoint that is sound in every other way."""
    index = json.loads(files["model.safetensors.index.json"])
    shard = index["weight_map"].pop(tensor)
    rest = {name: it for name, it in load(files[shard]).items() if name != tensor}
    return files | {
        shard: save(rest, {"format": "pt"}),
        "model.safetensors.index.json": json.dumps(index).encode(),
    }
