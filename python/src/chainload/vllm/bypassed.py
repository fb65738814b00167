"""The layers that vLLM may never call, since a kernel reads their weights directly.

Nothing that wraps such a layer has any effect: no adapter, and no trap of ours.
"""

import re
from typing import Any

IN_ANY_MODEL = re.compile(
    r"conv|(\w_)?conv1d|kv_b_proj|hc_fn|(patch|position)_embedding|wk_weights_proj|\w+_res_proj"
)
# By the module that defines the layer's parent. Most are bypassed only for some sizes of a batch.
IN_ONE_MODEL = {
    "deepseek_v4.amd": ["gate_up_proj"],
    "deepseek_v4.nvidia": ["gate"],
    "hy_v4.nvidia": ["linear_gate"],
    "kimi_k3.nvidia": ["f_b_proj", "in_proj_qkvgfab"],
    "qwen4_exp.nvidia": ["input_mix_weight_down_block_inject"],
}
ON_AMD_GPUS = "gate", "router", "shared_expert_gate"


def is_bypassed(model: Any, path: str) -> bool:
    import torch

    parent, _, name = path.rpartition(".")
    if IN_ANY_MODEL.fullmatch(name) or (torch.version.hip and name in ON_AMD_GPUS):
        return True
    home = type(model.get_submodule(parent)).__module__
    return any(name in names for package, names in IN_ONE_MODEL.items() if f".{package}." in home)
