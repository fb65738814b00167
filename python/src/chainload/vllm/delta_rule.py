"""Keeps the prompts of a batch apart in the linear attention of hybrid models, such as Qwen3.5, on a CPU.

Within one call, its kernel carries a NaN or an infinity from a prompt to those after it.
"""

import functools
from typing import Any

BY_TOKEN = "query", "key", "value", "g", "beta"


@functools.cache
def take_one_prompt_at_a_time() -> None:
    from vllm import _custom_ops

    kernel = _custom_ops.chunk_gated_delta_rule_cpu

    def each_alone(*, cu_seqlens: Any, initial_state_indices: Any, **shared: Any) -> tuple[Any, Any]:
        """The kernel updates each prompt's state in place."""
        import torch

        outputs = []
        for place, slot in enumerate(initial_state_indices.split(1)):
            start, end = bounds = cu_seqlens[place : place + 2]
            own = shared | {name: shared[name][:, start:end] for name in BY_TOKEN}
            output, states = kernel(cu_seqlens=bounds - start, initial_state_indices=slot, **own)
            outputs.append(output)
        return torch.cat(outputs, dim=1), states

    _custom_ops.chunk_gated_delta_rule_cpu = each_alone
