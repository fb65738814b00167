"""As `--worker-extension-cls=padded.Worker`, gives Llama a matrix that it zeroes itself, as Kimi does."""

from vllm.model_executor.layers.linear import ReplicatedLinear
from vllm.model_executor.models.llama import LlamaMLP

build = LlamaMLP.__init__


def build_and_pad(layer, *args, **kwargs):
    build(layer, *args, **kwargs)
    layer.padding = ReplicatedLinear(64, 64, bias=False)
    layer.padding.weight.data[-64:].zero_()


LlamaMLP.__init__ = build_and_pad


class Worker:
    pass
