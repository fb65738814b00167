"""Random checkpoints in the quantised formats that vLLM loads on a CPU."""

import json

import torch
from safetensors.torch import load, save

GROUP = 128


def compressed(form, weights, inputs=None):
    group = {"targets": ["Linear"], "weights": {"type": "int"} | weights, "input_activations": inputs}
    layers = {"config_groups": {"all": group}, "ignore": ["lm_head", "re:.*gate$"]}
    return {"quant_method": "compressed-tensors", "format": form} | layers


FORMATS = {
    "gptq": {"quant_method": "gptq", "bits": 4, "group_size": GROUP, "sym": True, "desc_act": False},
    "awq": {"quant_method": "awq", "bits": 4, "group_size": GROUP, "zero_point": True, "version": "gemm"},
    "w4a16": compressed("pack-quantized", {"num_bits": 4, "strategy": "group", "group_size": GROUP}),
    "w8a8": compressed(
        "int-quantized",
        {"num_bits": 8, "strategy": "channel"},
        {"num_bits": 8, "type": "int", "strategy": "token", "dynamic": True},
    ),
}


def quantised(files, form):
    """`files` have one shard."""
    torch.manual_seed(0)
    tensors = load(files["model.safetensors"])
    for name in sorted(it for it in tensors if it.endswith("_proj.weight")):
        layer = _layer(form, *tensors.pop(name).shape)
        tensors |= {name.removesuffix("weight") + ending: it for ending, it in layer.items()}
    settings = json.loads(files["config.json"]) | {"quantization_config": FORMATS[form]}
    return files | {
        "model.safetensors": save(tensors, {"format": "pt"}),
        "config.json": json.dumps(settings).encode(),
    }


def _layer(form, rows, columns):
    def packed(*shape):
        return torch.randint(-(2**31), 2**31, shape, dtype=torch.int32)

    def scales(*shape):
        return (torch.rand(shape) / 1000 + 0.001).bfloat16()

    groups = columns // GROUP
    grouped = {"qzeros": packed(groups, rows // 8).fill_(0x7777_7777), "scales": scales(groups, rows)}
    return {
        "gptq": grouped
        | {"qweight": packed(columns // 8, rows), "g_idx": torch.arange(columns).int() // GROUP},
        "awq": grouped | {"qweight": packed(columns, rows // 8)},
        "w4a16": {
            "weight_packed": packed(rows, columns // 8),
            "weight_scale": scales(rows, groups),
            "weight_shape": torch.tensor([rows, columns]),
        },
        "w8a8": {"weight": packed(rows, columns // 4).view(torch.int8), "weight_scale": scales(rows, 1)},
    }[form]
