"""Under `--follow` and `--adapters`, the engine takes only requests that our middleware has seen.

vLLM has several front ends, and gains more. So the guard is where they all end, and not a list of them. Those
that we know to go around the middleware are also refused at the start, which is kinder.
"""

import os
import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NoReturn

from .._errors import Error

check_request: ContextVar[Callable[[str | None], None]] = ContextVar("check_request")
"""The middleware sets it for each request. It is given the adapter that would answer, and may raise."""


def guard_entrance() -> None:
    """Unlike the other hooks, it ends the process if it does not fit."""
    from vllm.entrypoints.cli.serve import ServeSubcommand
    from vllm.v1.engine.async_llm import AsyncLLM

    # The first has an engine's client of its own. With the second, a request may outlast its answer.
    for variable in "VLLM_USE_RUST_FRONTEND", "VLLM_ENABLE_RESPONSES_API_STORE":
        if os.environ.get(variable, "0") != "0":
            _refuse(variable)
    validate, add = ServeSubcommand.validate, AsyncLLM.add_request

    def validate_parsed(command: Any, args: Any) -> None:
        """By now, a `--config` file and shortened flags count too."""
        if args.grpc:
            _refuse("--grpc")
        validate(command, args)

    async def add_checked(*args: Any, lora_request: Any = None, **kwargs: Any) -> Any:
        if not (check := check_request.get(None)):
            raise Error("this request has gone around Chainload's middleware, so its weights are not known")
        check(lora_request and lora_request.lora_name)
        return await add(*args, lora_request=lora_request, **kwargs)

    ServeSubcommand.validate, AsyncLLM.add_request = validate_parsed, add_checked


def _refuse(setting: str) -> NoReturn:
    sys.exit(f"error: `chainload run --follow` and `--adapters` do not work with {setting}")
