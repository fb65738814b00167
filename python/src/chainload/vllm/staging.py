"""A worker's leases while its server follows a tag: the version that it serves, and at most one more.

Each worker leases from its own node's agent, so a replica may span nodes. No call here waits for an agent,
since the worker computes nothing meanwhile.
"""

import socket
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, InvalidStateError
from contextlib import ExitStack, suppress
from functools import partial
from queue import SimpleQueue

from .._client import open
from .._errors import Error, NoRoom, Spoilt
from .._last_look import LastLook
from .._model import Model
from .._progress import Progress
from .launch import Launch
from .live_swap import SwapRefused, refuse_unless_alike

READY, WAITING, CROWDED, FAILED, REFUSED = "ready", "waiting", "crowded", "failed", "refused"


class Stage:
    def __init__(self, launch: Launch) -> None:
        self.serving, self._tier = launch.first, launch.tier
        self._next: tuple[str, Future[Model]] | None = None
        # One chore at a time, so that a version is given up before the next is asked for.
        self._chores: SimpleQueue[Callable[[], object]] = SimpleQueue()
        run = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        if run.connect_ex("\0" + launch.release["address"]):
            raise Error("it cannot reach `chainload run`; give both the same network namespace")
        self._held = ExitStack()
        """The served version's leases. Only chores touch it."""
        self._held.callback(run.send, launch.release["word"].encode())
        self._chores.put(partial(self._hold_first, launch.first.ref))
        threading.Thread(target=self._do_chores, daemon=True).start()

    def prepare(self, ref: str) -> tuple[str, str]:
        """Has `ref` staged in place of any other. Returns how far that is, and the cause of a failure."""
        if self._next and self._next[0] != ref:
            (_, dropped), self._next = self._next, None
            if not dropped.cancel() and not dropped.exception():
                self._chores.put(dropped.result().close)
        if ref == self.serving.ref:
            return READY, ""
        if not self._next:
            self._next = ref, Future()
            self._chores.put(partial(self._fetch, *self._next))
        if not self._next[1].done():
            return WAITING, ""
        try:
            self.staged(ref)
        except NoRoom as cause:
            return CROWDED, str(cause)
        except Exception as cause:
            return REFUSED if isinstance(cause, SwapRefused) else FAILED, str(cause)
        return READY, ""

    def staged(self, ref: str) -> Model:
        """Raises if it has failed, or its files have changed since it came."""
        if not self._next or self._next[0] != ref:
            raise RuntimeError(f"this worker has not staged {ref}")
        model = self._next[1].result(timeout=0)
        model.check()
        # The agent takes a second to notice a write, and may be away.
        if name := LastLook(model).changed_file():
            raise Spoilt(f"{name} of {ref} has changed")
        return model

    def advance(self, ref: str) -> None:
        """The staged version is now served, so the old one's lease ends."""
        model = self.staged(ref)
        self._chores.put(partial(self._hold_instead, model))
        self.serving, self._next = model, None

    def _hold_first(self, ref: str) -> None:
        """`run` leaves its lease to nobody if it is killed, and a server behind a launcher outlives it."""
        self._held.enter_context(open(ref, socket=self.serving._socket, tier=self._tier, wait_for_room=False))

    def _hold_instead(self, model: Model) -> None:
        with self._held:
            self._held = ExitStack()
            self._held.enter_context(model)._end_if_spoilt()

    def _fetch(self, ref: str, outcome: Future[Model]) -> None:
        def give_up_if_unwanted(_: Progress | None = None) -> None:
            if outcome.cancelled():
                raise CancelledError

        model, agent = None, self.serving._socket
        try:
            give_up_if_unwanted()
            # The old lease is still held, so queueing for its room could wait for ever.
            model = open(
                ref,
                socket=agent,
                tier=self._tier,
                wait_for_room=False,
                end_if_spoilt=False,
                on_progress=give_up_if_unwanted,
            )
            refuse_unless_alike(self.serving, model)
            outcome.set_result(model)
        except Exception as cause:
            with suppress(InvalidStateError):
                outcome.set_exception(cause)
            if model:
                model.close()

    def _do_chores(self) -> None:
        while True:
            # `run` stops listening once one of its workers has spoken, and its lease does if ours is refused.
            with suppress(OSError, Error):
                self._chores.get()()
