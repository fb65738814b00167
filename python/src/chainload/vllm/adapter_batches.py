"""Gives each row of a batch the adapter of its own request, and nothing of any other."""

from collections.abc import Callable
from functools import partial
from typing import Any
from unittest.mock import patch

Logits = Callable[[Any], Any]


def keep_products_apart() -> None:
    """A token with no adapter has the slot -1, which vLLM's kernels for a CPU take for the last slot.

    It is the product that must be masked, since zero times an infinity is no zero.
    """
    from vllm.lora.ops.torch_ops import lora_ops
    from vllm.lora.punica_wrapper import punica_cpu

    multiply = lora_ops.bgmv_expand

    def expand(inputs: Any, weights: Any, outputs: Any, slots: Any, add_inputs: bool = True) -> None:
        product = outputs.new_zeros(outputs.shape)
        multiply(inputs, weights, product, slots)
        (outputs.add_ if add_inputs else outputs.copy_)(product.masked_fill_(slots[:, None] < 0, 0))

    def expand_slice(
        inputs: Any, weights: Any, outputs: Any, slots: Any, start: int, size: int, add_inputs: bool = True
    ) -> None:
        expand(inputs, weights, outputs[:, start : start + size], slots, add_inputs)

    for module in lora_ops, punica_cpu:
        module.bgmv_expand, module.bgmv_expand_slice = expand, expand_slice


def score_with_own_adapter(runner: Any) -> None:
    """The output layer has a slot for each request, and vLLM uses those for the tokens of a scored prompt."""
    from vllm.lora.layers import LogitsProcessorWithLoRA

    layers = runner.lora_manager._adapter_manager.modules.values()
    if not (head := next((it for it in layers if isinstance(it, LogitsProcessorWithLoRA)), None)):
        return

    def given_logits(score: Callable[..., Any], logits: Logits, batch: Any, *args: Any, **kwargs: Any) -> Any:
        return score(partial(_logits_of_rows, head.punica_wrapper, logits, batch), batch, *args, **kwargs)

    def by_the_model(score: Callable[..., Any], batch: Any, *args: Any, **kwargs: Any) -> Any:
        logits = partial(_logits_of_rows, head.punica_wrapper, runner.model.compute_logits, batch)
        with patch.object(runner.model, "compute_logits", logits):
            return score(batch, *args, **kwargs)

    if hasattr(runner, "_get_prompt_logprobs_dict"):  # vLLM's first model runner.
        runner._get_prompt_logprobs_dict = partial(by_the_model, runner._get_prompt_logprobs_dict)
    elif scorer := runner.prompt_logprobs_worker:
        for name in "compute_prompt_logprobs", "compute_prompt_token_id_logprobs":
            setattr(scorer, name, partial(given_logits, getattr(scorer, name)))


def _logits_of_rows(kernels: Any, logits: Logits, batch: Any, rows: Any) -> Any:
    """`rows` is a slice of `batch`, which has a hidden state for each token."""
    if rows.untyped_storage().data_ptr() != batch.untyped_storage().data_ptr():
        raise RuntimeError("Chainload cannot tell whose tokens this vLLM scores")
    start = (rows.storage_offset() - batch.storage_offset()) // batch.stride(0)
    slots = kernels.token_lora_indices[start : start + len(rows)]

    def add(outputs: Any, inputs: Any, a: Any, b: Any, scale: float) -> Any:
        for slot in slots[slots >= 0].unique().tolist():
            own = (slots == slot).nonzero()[:, 0]
            product = (scale * inputs[own].to(a.dtype) @ a[slot, 0].T) @ b[slot, 0, : outputs.shape[1]].T
            outputs[own, : product.shape[1]] += product.to(outputs.dtype)
        return outputs

    with patch.object(kernels, "add_lora_logits", add):
        return logits(rows)
