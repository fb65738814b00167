"""Lets `vllm serve` finish its own start, which takes seconds, before its workers take their weights.

It then tells them to, and only afterwards listens. It does so only where it is the one front end, and starts
every worker itself. Any other worker takes its weights at the end of its warm-up, unasked.
"""

import gc
import os
import sys
from typing import Any

ENTRY = "vllm.entrypoints.launchers.api_server.entry"
PROMISE_VARIABLE = "CHAINLOAD_FRONT_END_WILL_ASK"


def will_ask() -> bool:
    """Whether this process, or the front end that started it, will ask the workers to take their weights."""
    return PROMISE_VARIABLE in os.environ


def ask_before_listening() -> None:
    entry: Any = sys.modules.get(ENTRY)
    if not entry:
        return
    from vllm.engine.arg_utils import AsyncEngineArgs

    run, listen, configure = entry.run_server_worker, entry.serve_http, AsyncEngineArgs.create_engine_config

    async def run_server_worker(*args: Any, **kwargs: Any) -> Any:
        AsyncEngineArgs.create_engine_config = create_engine_config
        return await run(*args, **kwargs)

    def create_engine_config(*args: Any, **kwargs: Any) -> Any:
        config = configure(*args, **kwargs)
        parallel = config.parallel_config
        is_alone = parallel.nnodes == parallel.data_parallel_size == 1
        if is_alone and parallel.distributed_executor_backend in ("mp", "uni"):
            os.environ[PROMISE_VARIABLE] = "1"
        return config

    async def serve_http(app: Any, *args: Any, **kwargs: Any) -> Any:
        if will_ask():
            # vLLM is about to do the same, which takes half a second unless it has been done.
            gc.collect()
            gc.freeze()
            await app.state.engine_client.collective_rpc("chainload_take_weights")
        return await listen(app, *args, **kwargs)

    entry.run_server_worker, entry.serve_http = run_server_worker, serve_http
