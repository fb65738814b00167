"""Chainload's plug-in for vLLM, and `swap`, which gives a live engine another version's weights.

Importing this package does not import vLLM.
"""

import functools
import logging
import os

from .._errors import Error
from .._version import Version, inherited
from . import launch, split
from .adapter_worker import note_origins
from .cache_key import share_between_versions
from .ending import fail_with_the_workers
from .entrance import guard_entrance
from .front_end import ask_before_listening
from .headers import read_headers_early
from .hooks import or_else
from .kv_cache import zero_blocks_that_change_hands
from .live_swap import Engine, SwapFailed, SwapRefused, swap
from .one_endpoint import compare_engines
from .one_version import compare_ranks
from .plain_loads import check_plain_loads
from .preload import check_preloads
from .revision import name_versions_in_configs
from .sampler import keep_log_probabilities_apart
from .swap_worker import teach_workers
from .weights_last import take_weights_last

__all__ = ["Engine", "SwapFailed", "SwapRefused", "register", "swap"]

log = logging.getLogger("vllm.chainload")


@functools.cache
def register() -> None:
    """vLLM calls this in each of its processes, before it looks at the model."""
    if launch.VARIABLE in os.environ:
        guard_entrance()
        zero_blocks_that_change_hands()
        fail_with_the_workers()
    # Under --split, `run --early` has no weights to start ahead of.
    versions = [] if split.VARIABLE in os.environ else inherited()
    with or_else("`vllm preload` cannot tell versions apart", is_guard=True):
        name_versions_in_configs()
    with or_else("a compile cache serves only the version that built it"):
        share_between_versions(versions[0] if versions else None)
    with or_else("live swaps and --adapters are refused"):
        teach_workers()
    with or_else("--adapters refuses every adapter"):
        note_origins()
    with or_else("a checkpoint that lacks a tensor may be served", is_guard=True):
        check_plain_loads()
        check_preloads()
    with or_else("a request that scores given tokens may change the others in its batch", is_guard=True):
        keep_log_probabilities_apart()
    with or_else("the ranks of a replica may serve a mix of versions", is_guard=True):
        compare_versions()
    if split.VARIABLE in os.environ:
        split.load_only_what_is_read()
    if versions:
        with or_else("the weights come before the warm-up"):
            take_weights_last(versions[0])
            with or_else("the server finishes its own start only after the last weights"):
                ask_before_listening()
    if arriving := list(filter(_is_arriving, versions)):
        with or_else("it may wait for the weights early in its boot"):
            read_headers_early(arriving)
            log.info("Chainload: starting before the weights have arrived")
    elif versions:
        log.info("Chainload: the weights have arrived already")


def compare_versions() -> None:
    compare_ranks()
    compare_engines()


def _is_arriving(version: Version) -> bool:
    try:
        return not all(map(version.has_arrived, version.names()))
    except Error:  # A process may inherit the variable without the directory.
        return False
