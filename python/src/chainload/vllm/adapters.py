"""`chainload run --adapters`: a request to `vllm serve` may name a LoRA adapter as `NAME@DIGEST`.

vLLM's workers read an adapter's folder again whenever it has left their cache. So its lease lasts for as long
as vLLM knows its name. vLLM forgets no name by itself, so we have it drop idle ones beyond that cache's size.
"""

import asyncio
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from fnmatch import fnmatchcase
from http import HTTPStatus
from typing import Any

from .._agent import ask
from .._client import open
from .._errors import BadRequest, Error, NoSuchFile, UnknownVersion
from .._model import Model
from . import launch
from .middleware import Message, Middleware, Receive, Send, greet_workers, log

EXACT = re.compile(r"([\w./-]{1,128})@[0-9a-f]{64}", re.ASCII)
SETTINGS_FILE = "adapter_config.json"
# For each step of a load. It outlasts a restart of the agent.
LOAD_SECONDS = 60
# More wait their turn, and take none of the threads that vLLM's own requests need.
LOADS_AT_ONCE = 16

# The adapters that the current HTTP request has named.
_named: ContextVar[list[str]] = ContextVar("adapters")


class Adapters(Middleware):
    """It is vLLM's `LoRAResolver` too."""

    flag = "--adapters"

    async def start(self, state: Any) -> None:
        self._launch, self._engine, self._models = (
            launch.read(),
            state.engine_client,
            state.openai_serving_models,
        )
        config = self._engine.vllm_config
        _refuse_unless_fit(config)
        await greet_workers(self._engine, "chainload_take_adapters")
        self._capacity: int = config.lora_config.max_cpu_loras
        # The least recently used comes first.
        self._leases: dict[str, Model] = {}
        self._users = Counter[str]()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._threads = ThreadPoolExecutor(LOADS_AT_ONCE)
        self._models.lora_resolvers.insert(0, self)
        self._ask_resolvers_for_our_names()

    async def handle(self, scope: Message, receive: Receive, send: Send) -> None:
        _named.set(named := list[str]())
        try:
            await self.app(scope, receive, send)
        finally:
            for ref in named:
                self._end_use(ref)

    async def resolve_lora(self, base_model_name: str, lora_name: str) -> Any:
        from vllm.lora.request import LoRARequest

        if not is_allowed(lora_name, self._launch.adapters):
            return None
        if lora_name not in self._leases:
            found = await asyncio.wrap_future(self._threads.submit(lease_adapter, lora_name, self._launch))
            if not found:
                return None
            self._leases[lora_name] = found
        path = str(self._leases[lora_name].path)
        for layers in await self._engine.collective_rpc("chainload_misfits", kwargs={"path": path}):
            if layers:
                raise _Misfit(f"it does not fit this model ({layers[0]})")
        # vLLM gives it its real number.
        return LoRARequest(lora_name=lora_name, lora_int_id=1, lora_path=path)

    def _ask_resolvers_for_our_names(self) -> None:
        """vLLM does so only under VLLM_ALLOW_RUNTIME_LORA_UPDATING, which also lets clients load any path."""
        from vllm.entrypoints.serve.engine.serving import BaseServing

        check = BaseServing._check_model

        async def resolve_and_check(serving: Any, request: Any) -> Any:
            ref = request.model or ""
            if is_allowed(ref, self._launch.adapters) and not self._models.is_base_model(ref):
                try:
                    if hasattr(outcome := await self._use(ref), "error"):
                        return outcome
                except Error as cause:
                    log.warning("Chainload: cannot load the adapter %s: %s", ref, cause)
                    words = f"The adapter `{ref}` cannot be loaded; the server's log says why."
                    if isinstance(cause, _Misfit):
                        return serving.create_error_response(words)
                    return serving.create_error_response(words, "Unavailable", HTTPStatus.SERVICE_UNAVAILABLE)
            return await check(serving, request)

        BaseServing._check_model = resolve_and_check

    async def _use(self, ref: str) -> Any:
        # The request is one user. The load is another, since it goes on if the client leaves.
        _named.get().append(ref)
        self._users[ref] += 2
        load = self._spawn(self._models.resolve_lora(ref))
        load.add_done_callback(lambda _: self._end_use(ref))
        return await asyncio.shield(load)

    def _end_use(self, ref: str) -> None:
        self._users[ref] -= 1
        if self._users[ref]:
            return
        del self._users[ref]
        self._models.lora_resolver_lock.pop(ref, None)
        if ref in self._leases:
            self._leases[ref] = self._leases.pop(ref)
        known = self._models.lora_requests
        for idle in sorted((it for it in self._leases if it not in self._users), key=known.__contains__):
            if idle not in known or len(self._leases) > self._capacity:
                self._spawn(self._drop(known.pop(idle, None), self._leases.pop(idle)))

    async def _drop(self, adapter: Any, lease: Model) -> None:
        try:
            if adapter:
                await self._engine.remove_lora(adapter.lora_int_id)
        finally:
            await asyncio.to_thread(lease.close)

    def _spawn(self, work: Any) -> asyncio.Task[Any]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task


class _Misfit(Error):
    pass


def is_allowed(ref: str, patterns: list[str]) -> bool:
    exact = EXACT.fullmatch(ref)
    return exact is not None and any(fnmatchcase(exact[1], it) for it in patterns)


def lease_adapter(ref: str, settings: launch.Launch) -> Model | None:
    """`None`, with nothing loaded, unless it is an adapter that was published under this name."""
    socket = settings.first._socket

    def confirm(event: str, **request: object) -> None:
        ask(socket, {"model": ref, **request}, event, lambda *_: None, subject=ref, timeout=LOAD_SECONDS)

    try:
        confirm("done", op="published")
        confirm("file", op="describe", file=SETTINGS_FILE)
    except (BadRequest, NoSuchFile, UnknownVersion) as cause:
        log.info("Chainload: a request names no adapter: %s", cause)
        return None
    return open(ref, socket=socket, tier=settings.tier, wait_for_room=False, timeout=LOAD_SECONDS)


def _refuse_unless_fit(config: Any) -> None:
    parallel = config.parallel_config
    if not config.lora_config:
        raise Error("give it --enable-lora")
    if config.model_config.runner_type != "generate":
        raise Error(f"it does not work with the runner {config.model_config.runner_type}")
    is_local = parallel.nnodes == 1 and parallel.distributed_executor_backend in ("uni", "mp")
    if not is_local or parallel.data_parallel_size > 1:
        raise Error("adapters are leased on one node, which rules out --nnodes, Ray and data parallelism")
