"""Keeps the prompts of a batch apart in the linear attention of hybrid models, such as Qwen3.5, on a CPU.

Within one call, its kernel carries a NaN or an infinity from a prompt to those after it.
"""

import sys
from typing import Any

BY_TOKEN = "query", "key", "value", "g", "beta"
BY_PROMPT = "initial_state_indices", "checkpoint_offsets", "checkpoint_slots"


def take_one_prompt_at_a_time() -> None:
    """Call it once the model is built, which imports the kernel's caller if it has such layers."""
    if not (caller := sys.modules.get("vllm.model_executor.layers.mamba.ops.cpu.gdn_attention")):
        return
    kernel = caller.ops.chunk_gated_delta_rule_cpu

    def each_alone(*, cu_seqlens: Any, **shared: Any) -> tuple[Any, Any]:
        """The kernel updates each prompt's state in place."""
        import torch

        outputs = []
        for place in range(len(cu_seqlens) - 1):
            start, end = bounds = cu_seqlens[place : place + 2]
            own = shared | {name: shared[name][:, start:end] for name in BY_TOKEN}
            own |= {it: shared[it][place : place + 1] for it in BY_PROMPT if shared.get(it) is not None}
            output, states = kernel(cu_seqlens=bounds - start, **own)
            outputs.append(output)
        return torch.cat(outputs, dim=1), states

    caller.ops.chunk_gated_delta_rule_cpu = each_alone
