"""Gives a live engine another version's weights, so that it answers as a fresh start on that version does."""

from contextlib import ExitStack
from typing import Any, Protocol

from .._client import open
from .._errors import Error
from .._model import Model
from .._version import Version
from .differences import differences
from .missing import some_of
from .traits import PROVEN


class Engine(Protocol):
    """What a swap needs of `vllm.LLM`."""

    def collective_rpc(self, method: str, *, kwargs: dict[str, Any]) -> list[Any] | None: ...

    def reset_prefix_cache(self) -> bool | None: ...


class SwapRefused(Error, ValueError):
    """The swap is not known to be right. The engine is untouched, and still serves the old version."""


class SwapFailed(Error):
    """The engine may hold a mix of weights, so it answers nothing more. Restart it."""


def swap(engine: Engine, old: Version, ref: str, *, timeout: float | None = None) -> Model:
    """Leases `ref`, loads it into `engine` in place of `old`, and closes `old`. Call it between batches.

    Args:
        engine: A `vllm.LLM` that was started on `old.path`, or last swapped to `old`.
        old: From `chainload.open`, an earlier swap, or `chainload.inherited`, whose lease stays with `run`.
        ref: The new version, as `NAME@DIGEST`.
        timeout: Seconds for the new version to reach this node.

    Raises:
        SwapFailed: The engine must be restarted.
        Error: Any other, such as `SwapRefused` or `NoRoom`, leaves the engine as it was.
    """
    with ExitStack() as on_failure:
        # The old lease is still held, so queueing for its room would wait for ever.
        new = on_failure.enter_context(open(ref, socket=old._socket, wait_for_room=False, timeout=timeout))
        _refuse_unless_proven(engine, old, new)
        # An `LLM` reads these on first use, from the folder that it started on. Once that has been evicted,
        # every request without settings of its own fails. An `LLMEngine` has none.
        if read_defaults := getattr(engine, "get_default_sampling_params", None):
            read_defaults()
        new._take_readers_of(old)
        try:
            _call_workers(engine, "chainload_load", new)
            # What the engine remembers of earlier prompts was computed with the old weights.
            if engine.reset_prefix_cache() is False:
                raise RuntimeError("a request began meanwhile")
            _call_workers(engine, "chainload_resume", new)
        except Exception as cause:
            raise SwapFailed(f"the swap to {new.ref} failed ({cause}); restart the engine") from cause
        on_failure.pop_all()
    if isinstance(old, Model):
        old.close()
    return new


def refuse_unless_alike(old: Version, new: Version) -> None:
    if changed := some_of(differences(old, new)):
        raise SwapRefused(f"{new.ref} needs a restart: more than its weights' values differ ({changed})")


def refuse_unproven(traits_by_worker: list[list[str]], verdict: str) -> None:
    if unproven := sorted({trait for worker in traits_by_worker for trait in worker} - PROVEN):
        raise SwapRefused(f"{verdict}: a swap has not been shown to be right with {', '.join(unproven)}")


def _refuse_unless_proven(engine: Engine, old: Version, new: Version) -> None:
    restart = f"{new.ref} needs a restart"
    refuse_unless_alike(old, new)
    try:
        traits = _call_workers(engine, "chainload_traits", old)
    except Exception as cause:
        advice = "is `chainload` missing from VLLM_PLUGINS?"
        raise SwapRefused(f"{restart}: the engine cannot describe itself ({cause}); {advice}") from cause
    refuse_unproven(traits, restart)
    if engine.reset_prefix_cache() is False:
        raise SwapRefused(f"requests are still running; let them finish before the swap to {new.ref}")


def _call_workers(engine: Engine, step: str, version: Version) -> list[Any]:
    return engine.collective_rpc(step, kwargs={"weights_path": str(version.path)}) or []
