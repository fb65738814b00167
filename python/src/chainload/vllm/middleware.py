"""What our middlewares for `vllm serve` share: a server that cannot do as it was asked does not start."""

import atexit
import logging
import os
import signal
import threading
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from typing import Any

from .._errors import Error
from .entrance import check_request

log = logging.getLogger("vllm.chainload")

GRACE_SECONDS = 10

Message = dict[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
App = Callable[[Message, Receive, Send], Awaitable[None]]


class Middleware(ABC):
    flag: str
    """The flag of `chainload run` that asks for it."""

    def __init__(self, app: App) -> None:
        self.app = app

    @abstractmethod
    async def start(self, state: Any) -> None:
        """Comes before any request, with the state of vLLM's application. It raises to refuse."""

    @abstractmethod
    async def handle(self, scope: Message, receive: Receive, send: Send) -> None: ...

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["type"] != "lifespan":
            check_request.set(lambda _: None)
            return await self.handle(scope, receive, send)
        try:
            state = scope["app"].state
            if (state.args.api_server_count or 1) > 1:
                raise Error("it needs a single API server")
            await self.start(state)
        except Exception as cause:
            stop_server(f"this server cannot run with {self.flag}: {cause}")
            return await send({"type": "lifespan.startup.failed"})
        await self.app(scope, receive, send)


async def greet_workers(engine: Any, step: str) -> list[Any]:
    try:
        return list(await engine.collective_rpc(step, kwargs={}))
    except Exception as cause:
        raise Error(f"its workers lack the plug-in ({cause}); is `chainload` in VLLM_PLUGINS?") from cause


def stop_server(cause: str) -> None:
    log.error("Chainload: %s", cause)
    # vLLM takes SIGTERM for a clean end.
    atexit.register(os._exit, 1)
    # It also waits for ever for a request that its engine will never finish.
    last_resort = threading.Timer(GRACE_SECONDS, os._exit, [1])
    last_resort.daemon = True
    last_resort.start()
    os.kill(os.getpid(), signal.SIGTERM)
