"""Keeps requests and swaps apart: each request runs wholly before a swap, or wholly after it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress


class Turnstile:
    def __init__(self) -> None:
        self._running: set[object] = set()
        self._open, self._empty = asyncio.Event(), asyncio.Event()
        self._open.set()

    @contextmanager
    def ticket(self) -> Iterator[Callable[[], Awaitable[None]]]:
        """For one request. Any of its tasks may await the result, and it then runs until the block ends."""
        is_over = False

        async def enter() -> None:
            while not is_over and enter not in self._running:
                if self._open.is_set():
                    self._running.add(enter)
                    self._empty.clear()
                await self._open.wait()

        try:
            yield enter
        finally:
            is_over = True
            self._running.discard(enter)
            if not self._running:
                self._empty.set()

    async def drain(self, seconds: float) -> bool:
        """Holds new requests until `reopen`. Returns whether the running ones have ended in time."""
        self._open.clear()
        if self._running:
            with suppress(asyncio.TimeoutError):
                await asyncio.wait_for(self._empty.wait(), seconds)
        return not self._running

    def reopen(self) -> None:
        self._open.set()
