"""Ends the start of a replica whose ranks were given different versions. vLLM would serve the mix.

Each rank posts its version in the store that they met by, and then reads the others'. Of any two, the later
thus sees the earlier. That needs no collective, which would hang beside a rank that lacks the plug-in.
"""

import itertools
import os
from datetime import timedelta
from typing import Any

from .._errors import Error
from . import launch, split
from .revision import PREFIX, revision_of

# The ranks have just met, so only one without the plug-in takes this long.
PATIENCE = timedelta(minutes=2)


def compare_versions() -> None:
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    # Under `torchrun`, a process may start several engines, one after another.
    meet, engines = WorkerWrapperBase.init_device, itertools.count()

    def meet_and_compare(wrapper: Any) -> None:
        from torch import distributed

        meet(wrapper)
        # Followers of a tag take the first rank's version before they answer.
        if distributed.is_initialized() and not launch.is_following():
            shared = distributed.distributed_c10d._get_default_store()
            store = distributed.PrefixStore(f"chainload/{next(engines)}", shared)
            version = (revision_of(wrapper.vllm_config.model_config.model) or "").removeprefix(PREFIX)
            _refuse_a_mix(store, distributed.get_rank(), distributed.get_world_size(), version)

    WorkerWrapperBase.init_device = meet_and_compare


def _refuse_a_mix(store: Any, rank: int, count: int, version: str) -> None:
    """`version` is empty for a model from elsewhere, which only a rank with a part refuses to work with."""
    is_part, ranks = split.VARIABLE in os.environ, list(map(str, range(count)))
    store.set(str(rank), f"@{version}")
    if is_part:
        try:
            store.wait(ranks, PATIENCE)
        except RuntimeError as cause:
            raise Error("a rank has not named its version; under --split, all need the plug-in") from cause
    for other in (it for it in ranks if version and store.check([it])):
        theirs = store.get(other).decode().removeprefix("@")
        if theirs != version and (theirs or is_part):
            found = f"rank {rank} has {version}, and rank {other} has {theirs or 'a model from elsewhere'}"
            raise Error(f"the ranks of this replica have different versions: {found}")
