"""As `--worker-extension-cls=own_loader.Worker`, registers loaders as another plug-in would."""

from glob import glob
from typing import Any

from safetensors.torch import load_file
from vllm.model_executor.model_loader import BaseModelLoader, DefaultModelLoader, register_model_loader


@register_model_loader("own")
@register_model_loader("sharded_state")
class Own(BaseModelLoader):
    def download_model(self, model_config: Any) -> None:
        pass

    def load_weights(self, model: Any, model_config: Any) -> None:
        files = glob(f"{model_config.model}/*.safetensors")
        model.load_weights(it for file in files for it in load_file(file).items())


@register_model_loader("safetensors")
class Derived(DefaultModelLoader):
    pass


class Worker:
    pass
