"""Ends the start of a replica whose ranks were given different versions. vLLM would serve the mix.

Each rank posts its version in the store that they met by, and then reads the others'. That needs no
collective, which would hang beside a rank that lacks the plug-in.
"""

import itertools
import json
from contextlib import suppress
from datetime import timedelta
from typing import Any

from .._errors import Error
from . import launch
from .hooks import cannot_check, require_guards
from .revision import PREFIX, revision_of

# The ranks have just met, so only one without the plug-in takes this long.
PATIENCE = timedelta(minutes=2)


def compare_ranks() -> None:
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    # Under `torchrun`, a process may start several engines, one after another.
    meet, engines = WorkerWrapperBase.init_device, itertools.count()

    def meet_and_compare(wrapper: Any) -> None:
        from torch import distributed

        meet(wrapper)
        version, given = version_of(wrapper.vllm_config), wrapper.vllm_config.model_config.revision or ""
        if version:
            require_guards()
        # Under Ray, the settings come from another node, where the same path may show another version.
        if given.startswith(PREFIX):
            refuse_a_mix({"the front end": given.removeprefix(PREFIX), "this rank": version})
        if distributed.is_initialized():
            shared = distributed.distributed_c10d._get_default_store()
            store = distributed.PrefixStore(f"chainload/{next(engines)}", shared)
            _compare(store, distributed.get_rank(), distributed.get_world_size(), version)

    WorkerWrapperBase.init_device = meet_and_compare


def version_of(config: Any) -> str:
    """It is empty for a model from elsewhere."""
    return (revision_of(config.model_config.model) or "").removeprefix(PREFIX)


def refuse_a_mix(versions: dict[str, str]) -> None:
    """`versions` are by who has them."""
    holders = {version: who for who, version in reversed(versions.items())}
    stranger = holders.pop("", None)
    found = ", and ".join(sorted(f"{who} has {version}" for version, who in holders.items()))
    if len(holders) > 1:
        raise Error(f"the ranks of this replica have different versions: {found}")
    if holders and stranger:
        cannot_check(
            f"the ranks of this replica may have different versions: {found}, "
            f"and {stranger} lacks the plug-in or has a model from elsewhere"
        )


def _compare(store: Any, rank: int, count: int, version: str) -> None:
    store.set(str(rank), json.dumps([version, launch.is_following()]))
    if not version:
        return
    ranks = list(map(str, range(count)))
    with suppress(RuntimeError):
        store.wait(ranks, PATIENCE)
    posts: list[Any] = [json.loads(store.get(it)) if store.check([it]) else ["", False] for it in ranks]
    # If all follow a tag, they take the first rank's version before they answer.
    if not all(is_following for _, is_following in posts):
        refuse_a_mix({f"rank {other}": theirs for other, (theirs, _) in enumerate(posts)})
