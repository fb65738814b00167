"""`vllm`, made to get as far as the load where that takes a GPU or Run:ai's package."""

import sys
from glob import glob
from importlib import import_module
from unittest.mock import Mock

import torch
from safetensors.torch import load_file
from vllm.model_executor.model_loader import runai_streamer_loader

from chainload.vllm.hooks import replace_everywhere

runai_streamer_loader.runai_safetensors_weights_iterator = lambda files, *_, **__: (
    it for file in files for it in load_file(file).items()
)
runai_streamer_loader.list_safetensors = lambda path: glob(f"{path}/*.safetensors")
if "preload" in sys.argv:
    protocol = import_module("vllm.model_executor.model_loader.weight_cache.protocol")
    replace_everywhere(protocol.check_ipc_platform_support, Mock())
    replace_everywhere(protocol.check_ipc_quant_support, Mock())
    torch.accelerator.set_device_index = Mock()

if __name__ == "__main__":
    from vllm.entrypoints.cli.main import main

    del sys.argv[0]
    main()
