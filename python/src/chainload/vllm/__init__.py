"""A vLLM plug-in for `chainload run --early`. In any other process it does nothing."""

import functools
import logging

from .._patience import Awaited
from .._version import inherited
from .cache_key import share_between_versions
from .patience import load_as_files_land

log = logging.getLogger("vllm.chainload")


@functools.cache
def register() -> None:
    """vLLM calls this in each of its processes, before it looks at the model."""
    versions = inherited()
    if not versions:
        return
    try:
        share_between_versions(versions[0])
        if awaited := Awaited(versions):
            load_as_files_land(awaited)
            log.info("Chainload: starting before the weights have arrived")
        else:
            log.info("Chainload: the weights have arrived already")
    except (ImportError, AttributeError) as error:
        log.warning(
            "Chainload does not know this vLLM or Python (%s), so it waits for all the weights", error
        )
        for version in versions:
            version.wait()
