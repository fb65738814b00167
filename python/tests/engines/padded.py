"""For `--worker-extension-cls=padded.Worker`.

Llama gets a matrix that it zeroes itself, as Kimi does. Experts get the padding that some GPU kernels need.
"""

from vllm.model_executor.layers.fused_moe.unquantized_fused_moe_method import UnquantizedFusedMoEMethod
from vllm.model_executor.layers.linear import ReplicatedLinear
from vllm.model_executor.models.llama import LlamaMLP

build, process = LlamaMLP.__init__, UnquantizedFusedMoEMethod.process_weights_after_loading


def build_and_pad(layer, *args, **kwargs):
    build(layer, *args, **kwargs)
    layer.padding = ReplicatedLinear(64, 64, bias=False)
    layer.padding.weight.data[-64:].zero_()


def zero_the_padding(method, layer):
    size = layer.moe_config.intermediate_size_per_partition_unpadded
    layer.w13_weight.unflatten(1, (2, -1))[:, :, size:] = layer.w2_weight[:, :, size:] = 0
    process(method, layer)


LlamaMLP.__init__ = build_and_pad
UnquantizedFusedMoEMethod.maybe_roundup_sizes = lambda _, hidden, size, *__, **___: (hidden, size + 32)
UnquantizedFusedMoEMethod.process_weights_after_loading = zero_the_padding


class Worker:
    pass
