"""`chainload run --adapters`: a request to `vllm serve` may name a LoRA adapter as `NAME@DIGEST`.

vLLM's workers read an adapter's folder again whenever it has left their cache. So its lease lasts for as long
as vLLM knows its name. vLLM forgets no name by itself, so we have it drop idle ones beyond that cache's size.
"""

import asyncio
import json
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

from .._agent import ask
from .._client import _countdown, open
from .._errors import BadRequest, Error, NoSuchFile, UnknownVersion
from .._model import Model
from . import launch
from .adapter_fit import Misfit
from .entrance import check_request
from .middleware import Message, Middleware, Receive, Send, greet_workers, log
from .missing import some_of
from .revision import revision_of

EXACT = re.compile(r"([\w./-]{1,128})@[0-9a-f]{64}", re.ASCII)
DIGEST = re.compile(r"[0-9a-f]{64}")
IN_HUB_CACHE = re.compile(r"models--([^/]+)/snapshots/[^/]+$")
SAGEMAKER_HEADER = b"x-amzn-sagemaker-adapter-identifier"
SETTINGS_FILE = "adapter_config.json"
# For a whole load, with its wait for a thread. It outlasts a restart of the agent.
LOAD_SECONDS = 60
# More wait their turn, and take none of the threads that vLLM's own requests need.
LOADS_AT_ONCE = 16


@dataclass
class _Request:
    asked: list[str]
    """The models that the client has named, before any of vLLM's endpoints could change that."""
    used: list[str] = field(default_factory=list)


_request: ContextVar[_Request] = ContextVar("request")


class Adapters(Middleware):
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
        self._revision = revision_of(config.model_config.model) or ""
        name, _, digest = self._launch.first.ref.partition("@")
        self._base_names = [it.name for it in self._models.base_model_paths] + [name] * (
            digest in self._revision
        )
        self._capacity: int = config.lora_config.max_cpu_loras
        # The least recently used comes first.
        self._leases: dict[str, Model] = {}
        self._users = Counter[str]()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._threads = ThreadPoolExecutor(LOADS_AT_ONCE)
        self._loads: dict[str, asyncio.Task[Any]] = {}
        self._load_what_requests_name()

    async def handle(self, scope: Message, receive: Receive, send: Send) -> None:
        async def receive_and_note() -> Message:
            message = await receive()
            body.extend(message.get("body", b""))
            if body and not message.get("more_body"):
                with suppress(ValueError, LookupError, TypeError, RecursionError):
                    if model := json.loads(body)["model"]:
                        request.asked.append(str(model))
                body.clear()
            return message

        body, headers = bytearray(), scope["headers"]
        request = _Request([it.decode("latin-1") for name, it in headers if it and name == SAGEMAKER_HEADER])
        _request.set(request)
        check_request.set(partial(self._refuse_unless_asked, request))
        try:
            await self.app(scope, receive_and_note, send)
        finally:
            for ref in request.used:
                self._end_use(ref)

    def _refuse_unless_asked(self, request: _Request, adapter: str | None) -> None:
        from vllm.exceptions import VLLMValidationError

        for asked in request.asked:
            # A client of SageMaker may name the base model in the body, and an adapter in the header.
            if asked != adapter and not self._models.is_base_model(asked):
                raise VLLMValidationError(f"`{asked}` is not the model that would answer this request.")

    async def _load(self, ref: str) -> Any:
        """Returns vLLM's record of the adapter, or its reply to a request for an unknown one."""
        try:
            if ref not in self._models.lora_requests:
                if ref not in self._leases:
                    asking = self._threads.submit(lease_adapter, ref, self._launch, _countdown(LOAD_SECONDS))
                    if found := await asyncio.wrap_future(asking):
                        self._leases[ref] = found
                if ref in self._leases:
                    self._models.lora_requests[ref] = await self._add(ref, self._leases[ref].path)
            return await self._models.resolve_lora(ref)
        finally:
            del self._loads[ref]
            self._end_use(ref)

    async def _add(self, ref: str, folder: Path) -> Any:
        from vllm.lora.request import LoRARequest

        if doubt := doubt_of_base(folder, self._base_names, self._revision):
            raise Misfit(doubt)
        number = self._models.lora_id_counter.inc(1)
        adapter = {"name": ref, "number": number, "path": str(folder)}
        if misfit := misfit_in(await self._engine.collective_rpc("chainload_add_adapter", kwargs=adapter)):
            await self._engine.remove_lora(number)
            raise Misfit(f"it does not fit this model ({misfit})")
        return LoRARequest(lora_name=ref, lora_int_id=number, lora_path=str(folder))

    def _load_what_requests_name(self) -> None:
        """vLLM's resolvers need VLLM_ALLOW_RUNTIME_LORA_UPDATING, which also lets clients load any path."""
        from vllm.entrypoints.serve.engine.serving import BaseServing

        check = BaseServing._check_model

        async def resolve_and_check(serving: Any, request: Any) -> Any:
            # `/invocations` drops the body's.
            if not request.model and (asked := _request.get().asked):
                request.model = asked[0]
            ref = request.model or ""
            if is_allowed(ref, self._launch.adapters) and not self._models.is_base_model(ref):
                try:
                    if hasattr(outcome := await self._use(ref), "error"):
                        return outcome
                except Error as cause:
                    log.warning("Chainload: cannot load the adapter %s: %s", ref, cause)
                    words = f"The adapter `{ref}` cannot be loaded; the server's log says why."
                    if isinstance(cause, Misfit):
                        return serving.create_error_response(words)
                    return serving.create_error_response(words, "Unavailable", HTTPStatus.SERVICE_UNAVAILABLE)
            return await check(serving, request)

        BaseServing._check_model = resolve_and_check

    async def _use(self, ref: str) -> Any:
        # The request is one user. The load is another, since it goes on if the client leaves.
        _request.get().used.append(ref)
        self._users[ref] += 1
        if ref not in self._loads:
            self._users[ref] += 1
            self._loads[ref] = self._spawn(self._load(ref))
        return await asyncio.shield(self._loads[ref])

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


def misfit_in(replies: list[dict[str, Any]]) -> str | None:
    """Each of an adapter's layers needs a worker that takes it. In a pipeline, no worker takes them all."""
    if failures := [it["failure"] for it in replies if "failure" in it]:
        return str(failures[0])
    layers = [layer for it in replies for layer in it["layers"].items()]
    left_out = {name for name, _ in layers} - {name for name, is_taken in layers if is_taken}
    return f"this server takes no adapter for {some_of(sorted(left_out))}" if left_out else None


def is_allowed(ref: str, patterns: list[str]) -> bool:
    exact = EXACT.fullmatch(ref)
    return exact is not None and any(fnmatchcase(exact[1], it) for it in patterns)


def doubt_of_base(adapter: Path, names: list[str], revision: str) -> str | None:
    """Why it is not known to be made for the model of these names. Its shapes would fit many others too."""
    try:
        base = json.loads((adapter / SETTINGS_FILE).read_bytes())["base_model_name_or_path"].rstrip("/")
    except (AttributeError, LookupError, TypeError, ValueError):
        return f"its {SETTINGS_FILE} has no base_model_name_or_path; make that one of {names}"
    if (digest := DIGEST.search(base)) and base not in names:
        return None if digest[0] in revision else f"it was made for another version, {base}"
    if base in names or any(_is_named(base, it) for it in names):
        return None
    advice = "if that is this model, add it to --served-model-name"
    return f"it was made for {base!r}, which is none of {names}; {advice}"


def _is_named(base: str, name: str) -> bool:
    """PEFT records what the trainer was given: a name on the hub, a folder of its cache, or a download."""
    if cached := IN_HUB_CACHE.search(base):
        base = cached[1].replace("--", "/")
    elif base.startswith(("/", "./", "../")) and not name.startswith("/"):
        base, name = Path(base).name, Path(name).name
    return base.casefold() == name.casefold()


def lease_adapter(
    ref: str, settings: launch.Launch, time_left: Callable[[], float | None] = lambda: LOAD_SECONDS
) -> Model | None:
    """`None`, with nothing loaded, unless it is an adapter that was published under this name."""
    socket = settings.first._socket

    def confirm(event: str, **request: object) -> None:
        ask(socket, {"model": ref, **request}, event, lambda *_: None, subject=ref, timeout=time_left())

    try:
        confirm("done", op="published")
        confirm("file", op="describe", file=SETTINGS_FILE)
    except (BadRequest, NoSuchFile, UnknownVersion) as cause:
        log.info("Chainload: a request names no adapter: %s", cause)
        return None
    return open(ref, socket=socket, tier=settings.tier, wait_for_room=False, timeout=time_left())


def _refuse_unless_fit(config: Any) -> None:
    parallel = config.parallel_config
    if not config.lora_config:
        raise Error("give it --enable-lora")
    if config.model_config.runner_type != "generate":
        raise Error(f"it does not work with the runner {config.model_config.runner_type}")
    is_local = parallel.nnodes == 1 and parallel.distributed_executor_backend in ("uni", "mp")
    if not is_local or parallel.data_parallel_size > 1:
        raise Error("adapters are leased on one node, which rules out --nnodes, Ray and data parallelism")
