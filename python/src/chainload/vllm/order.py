"""Chooses between the two orders, once for ranks that share a model, and without holding up their load."""

from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Any

from .._errors import Error
from .._version import Version
from . import proofs

Question = Callable[[], str | None]
BETWEEN_LOOKS_SECONDS = 0.02


def reason_to_load_first(config: Any, model: Any, version: Version) -> str | None:
    def doubt() -> str | None:
        return proofs.doubt(config, model, version)

    question = doubt if proofs.is_being_made() else lambda: _unless_all_arrives(version, doubt)
    return or_doubt(lambda: _ask_once(config.parallel_config, question))


def or_doubt(question: Question) -> str | None:
    """A vLLM or a version that we cannot describe must still start."""
    try:
        return question()
    except Error as error:
        return f"what the other order depends on cannot be looked up ({error})"
    except Exception as error:
        return f"Chainload does not know a part of this vLLM ({error!r})"


def _ask_once(parallel: Any, question: Question) -> str | None:
    """Ranks that differ answer rightly, but start later than in either order.

    Those that one process did not start ask for themselves: one without the plug-in would hang the others.
    """
    if parallel.nnodes > 1 or parallel.distributed_executor_backend != "mp":
        return question()
    from vllm.distributed import get_tp_group

    ranks = get_tp_group()
    answer: str | None = ranks.broadcast_object(or_doubt(question) if ranks.is_first_rank else None)
    return answer


def _unless_all_arrives(version: Version, question: Question) -> str | None:
    """Once the weights are there, no answer is of use, and none may come."""
    answers = SimpleQueue[str | None]()
    if late := [name for name in version.names() if not version.has_arrived(name)]:
        Thread(target=lambda: answers.put(or_doubt(question)), daemon=True).start()
    for name in late:
        while not version.has_arrived(name):
            with suppress(Empty):
                return answers.get(timeout=BETWEEN_LOOKS_SECONDS)
    return "they have arrived already"
