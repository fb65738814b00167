"""`chainload run --follow`: a live `vllm serve` swaps to each version that its tag moves to.

Only the API server reads the tag, and it gives all workers one exact version. So the nodes of a replica
switch together, however the tag moves. If a swap fails once loading has begun, the server ends.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

from .._errors import Error
from . import launch
from .ending import note_leases
from .liaison import Liaison
from .live_swap import refuse_unproven
from .middleware import Message, Middleware, Receive, Send, greet_workers, log, stop_server
from .staging import CROWDED, FAILED, READY, REFUSED
from .standoff import NO_ROOM, meeting_points
from .turnstile import Turnstile

HEADER = b"x-model-version"
BETWEEN_LOOKS_SECONDS = 0.1
# A version that cannot be had is tried ever more seldom, since each try may read storage.
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 1, 60
# So requests that never drain cost the others a fifth of the time at most.
REST_PER_DRAIN = 4
# Enough to copy a terabyte. A worker that hangs must not hold requests for ever behind a sound /health.
STEP_SECONDS = 600


class Follower(Middleware):
    flag = "--follow"
    _before: str | None = None
    _note: str | None = None
    _is_broken = False

    async def start(self, state: Any) -> None:
        self._launch, self._engine, self._turnstile = launch.read(), state.engine_client, Turnstile()
        self._serving = self._launch.first.ref
        if not state.args.served_model_name:
            raise Error("give it --served-model-name, or every answer would be named after the first version")
        refuse_unproven(await greet_workers(self._engine, "chainload_follow"), "each version needs a restart")
        # The tag may have moved between the starts of a replica's nodes.
        while not await self._is_staged(self._serving):
            await asyncio.sleep(BETWEEN_LOOKS_SECONDS)
        await self._load(self._serving)
        self._liaison = Liaison(self._launch)
        self._task = asyncio.create_task(self._follow())
        log.info("Chainload: serving %s, and following %s", self._serving, self._launch.tag)

    async def handle(self, scope: Message, receive: Receive, send: Send) -> None:
        async def receive_in_turn(enter: Callable[[], Awaitable[None]]) -> Message:
            """A request counts from the end of its body, so a slow upload holds up no swap."""
            message = await receive()
            if not message.get("more_body"):
                await enter()
                if self._is_broken:
                    return {"type": f"{scope['type']}.disconnect"}
            return message

        async def send_with_version(message: Message) -> None:
            if message["type"] == "http.response.start":
                message["headers"] = [*message.get("headers", ()), (HEADER, self._serving.encode())]
            if not self._is_broken:
                outbox.put_nowait(message)

        async def answer() -> None:
            # Probes and metrics compute nothing, and must be answered during a swap.
            may_compute = scope.get("method") not in ("GET", "HEAD")
            try:
                with self._turnstile.ticket() as enter:
                    if not self._is_broken:
                        await self.app(
                            scope,
                            partial(receive_in_turn, enter) if may_compute else receive,
                            send_with_version,
                        )
            finally:
                outbox.put_nowait(None)

        # The engine never waits for a client, so one that has stopped reading holds up no swap.
        outbox: asyncio.Queue[Message | None] = asyncio.Queue()
        answering, has_begun = asyncio.create_task(answer()), False
        try:
            while message := await outbox.get():
                await send(message)
                has_begun = True
            if self._is_broken and not has_begun and scope["type"] == "http":
                await send({"type": "http.response.start", "status": 503})
                await send(
                    {"type": "http.response.body", "body": b"a swap has failed; this server is ending\n"}
                )
            await answering
        finally:
            answering.cancel()

    async def _follow(self) -> None:
        try:
            while True:
                if (ref := self._liaison.wanted) != self._serving:
                    await self._move_to(ref)
                    await self._unstage()
                self._tell(self._liaison.trouble)
                await asyncio.sleep(BETWEEN_LOOKS_SECONDS)
        except Exception as cause:
            self._is_broken = True
            self._turnstile.reopen()
            stop_server(f"a swap has failed ({cause!r}), and the weights may be mixed, so the server ends")

    async def _move_to(self, ref: str) -> None:
        """Returns once it is served, or the tag has moved on."""
        retry_seconds, due = FIRST_RETRY_SECONDS, 0.0
        self._tell(f"staging {_short(ref)}")
        while self._liaison.wanted == ref:
            try:
                if time.monotonic() >= due and await self._is_staged(ref):
                    if await self._swap_once_drained(ref, wanted=ref):
                        return
                    due = time.monotonic() + REST_PER_DRAIN * self._launch.drain_seconds
                    self._tell(f"{_short(ref)} is put off, since requests outlast --drain-timeout")
            except _NotStaged as failure:
                self._turnstile.reopen()
                is_final = failure.state == REFUSED
                why = NO_ROOM if failure.state == CROWDED else "a try has failed"
                note = str(failure) if is_final else f"staging {ref}; {why}: {failure}"
                self._tell(note.replace(ref, _short(ref)))
                if failure.state == CROWDED and await self._join_other_followers(ref):
                    retry_seconds = FIRST_RETRY_SECONDS
                await self._unstage()
                due = time.monotonic() + (math.inf if is_final else retry_seconds)
                retry_seconds = min(2 * retry_seconds, LONGEST_RETRY_SECONDS)
            await asyncio.sleep(BETWEEN_LOOKS_SECONDS)

    async def _join_other_followers(self, wanted: str) -> bool:
        """Swaps to a version that they hold, if that is our part in making room."""
        followers = await asyncio.to_thread(self._liaison.followers)
        for ref in meeting_points(self._launch.tag, self._serving, followers):
            # One that is held only on other nodes has no room here either.
            with suppress(_NotStaged):
                while self._liaison.wanted == wanted and not await self._is_staged(ref):
                    await asyncio.sleep(BETWEEN_LOOKS_SECONDS)
                await self._swap_once_drained(ref, wanted)
                self._tell(self._note)
                return self._serving == ref
            self._turnstile.reopen()
        return False

    async def _swap_once_drained(self, ref: str, wanted: str) -> bool:
        """False if it must be tried again. No request is ever cut short for it."""
        began = time.monotonic()
        is_drained = await self._turnstile.drain(self._launch.drain_seconds)
        if is_drained and self._liaison.wanted == wanted and await self._is_staged(ref):
            drain = time.monotonic() - began
            await self._load(ref)
            self._before, self._serving = self._serving, ref
            pause = time.monotonic() - began
            log.info("Chainload: serving %s after a pause of %.2f s, %.2f of it to drain", ref, pause, drain)
        self._turnstile.reopen()
        return is_drained

    async def _load(self, ref: str) -> None:
        # All that is left to abort has lost its client. This empties the prefix cache too.
        await asyncio.wait_for(self._engine.pause_generation(mode="abort", clear_cache=True), STEP_SECONDS)
        await self._call("chainload_load_staged", ref=ref)
        note_leases(list(filter(None, await self._call("chainload_advance", ref=ref))))
        await asyncio.wait_for(self._engine.resume_generation(), STEP_SECONDS)

    async def _is_staged(self, ref: str) -> bool:
        try:
            answers = dict(await self._call("chainload_stage", ref=ref))
        except asyncio.TimeoutError:
            raise
        except Exception as cause:
            # It has touched no weights. An engine that is ending its last requests takes no more calls.
            raise _NotStaged(repr(cause), FAILED) from cause
        for state in REFUSED, FAILED, CROWDED:
            if state in answers:
                raise _NotStaged(answers[state], state)
        return list(answers) == [READY]

    async def _unstage(self) -> None:
        with suppress(_NotStaged):
            await self._is_staged(self._serving)

    async def _call(self, step: str, **arguments: str) -> list[Any]:
        return list(await asyncio.wait_for(self._engine.collective_rpc(step, kwargs=arguments), STEP_SECONDS))

    def _tell(self, note: str | None) -> None:
        if note and note != self._note:
            log.info("Chainload: %s", note)
        self._note = note
        self._liaison.report(self._serving, self._before, note)


class _NotStaged(Error):
    def __init__(self, cause: str, state: str) -> None:
        super().__init__(cause)
        self.state = state


def _short(ref: str) -> str:
    return ref[: ref.index("@") + 13]
