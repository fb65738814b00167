"""What happens when a hook does not fit. vLLM's insides change with each release."""

import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .._errors import Error

log = logging.getLogger("vllm.chainload")

WAIVER = "CHAINLOAD_ALLOW_UNCHECKED"

_unfit_guards: list[str] = []


def require_guards() -> None:
    """For a model of ours; others are not ours to refuse. Two hooks call it, since either may be unfit."""
    for doubt in _unfit_guards:
        cannot_check(doubt)


def cannot_check(doubt: str) -> None:
    """A guard that cannot check refuses, unless the user has accepted that."""
    if os.environ.get(WAIVER) != "1":
        raise Error(f"{doubt}; to start all the same, set {WAIVER}=1")
    log.warning("%s", doubt)


@contextmanager
def or_else(cost: str, is_guard: bool = False) -> Iterator[None]:
    """A hook that no longer fits must not take the others along."""
    try:
        yield
    except Exception as error:
        doubt = f"Chainload does not know a part of this vLLM ({error!r}), so {cost}"
        log.warning("%s", doubt)
        if is_guard:
            _unfit_guards.append(doubt)


def replace_everywhere(original: Any, replacement: Any) -> None:
    """In a function's own module, and in each that has already imported it by name."""
    name = original.__name__
    for module in list(sys.modules.values()):
        if getattr(module, "__dict__", {}).get(name) is original:
            setattr(module, name, replacement)
