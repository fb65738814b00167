"""As `--worker-extension-cls=spare.Worker`, gives Llama an unused layer, as Jamba's classifier has."""

from vllm.model_executor.layers.linear import ReplicatedLinear
from vllm.model_executor.models.llama import LlamaModel

build = LlamaModel.__init__


def build_with_a_spare(model, *, vllm_config, **kwargs):
    build(model, vllm_config=vllm_config, **kwargs)
    model.spare = ReplicatedLinear(64, 64)


LlamaModel.__init__ = build_with_a_spare


class Worker:
    pass
