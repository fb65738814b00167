"""Finds what is missing of the files that a model reads by itself, beside its checkpoint.

Jina's embedders merge their task's adapter so. They go on without it, and skip half of a pair of matrices.
MiMo fills its audio tokenizer so, and lets any tensor be missing.
"""

import json
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest.mock import patch

from .missing import refuse_unfilled


@contextmanager
def lacking_in_side_files(model: Any) -> Iterator[list[str]]:
    """Each file that the block asks for must be there. The list is complete when the block ends."""
    from vllm.transformers_utils.repo_utils import get_hf_file_bytes

    def read(name: str, *args: Any, **kwargs: Any) -> Any:
        if (content := get_hf_file_bytes(name, *args, **kwargs)) is None:
            lacking.append(name)
        elif name.endswith(".safetensors"):
            lacking.extend(_lacking_halves(content))
        return content

    lacking: list[str] = []
    with ExitStack() as patches:
        for module in {sys.modules.get(it.__module__) for it in type(model).__mro__}:
            if hasattr(module, "get_hf_file_bytes"):
                patches.enter_context(patch.object(module, "get_hf_file_bytes", read))
        yield lacking


@contextmanager
def whole_state_dicts() -> Iterator[None]:
    """A layer that the block fills from a state dict must get all its tensors."""
    from torch.nn import Module

    def load_all(*args: Any, **kwargs: Any) -> Any:
        outcome = load(*args, **kwargs)
        refuse_unfilled(outcome.missing_keys)
        return outcome

    load = Module.load_state_dict
    with patch.object(Module, "load_state_dict", load_all):
        yield


def _lacking_halves(content: bytes) -> list[str]:
    names = set(json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")]))
    halves = ".lora_A.", ".lora_B."
    others = {it.replace(*pair) for it in names for pair in (halves, halves[::-1])}
    return sorted(others - names)
