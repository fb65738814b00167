"""Runs the Python tests' stand-in for vLLM with no package but ours. It wants only a file's first weight."""

import runpy
import struct
import sys
import types
from pathlib import Path


def load_file(path: str) -> dict[str, tuple[float, ...]]:
    data = Path(path).read_bytes()
    return {"w": struct.unpack_from("<d", data, 8 + int.from_bytes(data[:8], "little"))}


sys.modules["safetensors.numpy"] = types.SimpleNamespace(load_file=load_file)
del sys.argv[1]  # The word `vllm`, which `run --follow` looks for.
runpy.run_path(str(Path(__file__).parents[3] / "python/tests/stand_in/vllm"))
