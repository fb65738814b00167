"""Under `--follow` and `--adapters`, a server whose worker has died exits with a failure, where vLLM gives 0.

After a swap only the workers have leases. So `run` cannot tell that one was ended for a spoilt file.
"""

import atexit
import os
import sys
from contextlib import suppress
from typing import Any

from .._keeper_main import why_spoilt

FAILED, SPOILT = 1, 65

_leases: list[int] = []


def note_leases(paths: list[str]) -> None:
    """Of the version that is now served. They are opened, since they will be deleted, but not locked."""
    while _leases:
        os.close(_leases.pop())
    for path in paths:
        with suppress(OSError):  # It is on another node.
            _leases.append(os.open(path, os.O_RDONLY))


def fail_with_the_workers() -> None:
    from vllm.v1.engine.async_llm import AsyncLLM
    from vllm.v1.executor.multiproc_executor import MultiprocExecutor

    shut_down, monitor, is_ending = AsyncLLM.shutdown, MultiprocExecutor.start_worker_monitor, False

    def judge_and_shut_down(engine: Any, *args: Any, **kwargs: Any) -> None:
        nonlocal is_ending
        # An engine that was told to stop counts as errored too, afterwards.
        if not is_ending and getattr(engine, "errored", False):
            atexit.register(os._exit, SPOILT if any(map(why_spoilt, _leases)) else FAILED)
        is_ending = True
        shut_down(engine, *args, **kwargs)

    def monitor_and_judge(executor: Any, inline: bool = False) -> None:
        """A replica's other nodes do nothing else."""
        monitor(executor, inline)
        if inline and executor.is_failed:
            sys.exit(FAILED)

    AsyncLLM.shutdown, MultiprocExecutor.start_worker_monitor = judge_and_shut_down, monitor_and_judge
