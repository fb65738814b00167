"""Asking an agent that may be absent, or restart at any moment."""

import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import fields, replace
from typing import Any, TypeVar

from ._connection import AgentGone, Connection, DeadlinePassed, StoreDown
from ._errors import TimedOut
from ._progress import Progress

# An absent agent is tried again after a tenth of the time that it has been absent, within these bounds.
MIN_RETRY_SECONDS = 0.002
MAX_RETRY_SECONDS = 0.05

NO_AGENT = "start `chainload agent`, or name its socket with socket= or CHAINLOAD_SOCKET"
SLOW = "`chainload status` says why, and another try resumes where this one stopped"

T = TypeVar("T")


def ask(
    socket: str,
    request: dict[str, object],
    event: str,
    conclude: Callable[[Connection, dict[str, Any]], T],
    *,
    subject: str,
    timeout: float | None,
    on_progress: Callable[[Progress], object] | None = None,
    look: Callable[[], object] = lambda: None,
) -> T:
    """Puts `request` to each life of the agent, until one replies with `event` and outlasts `conclude`.

    `look` is called at least every few seconds meanwhile, and may raise.
    """
    last, last_heard = Progress("manifest"), time.monotonic()
    deadline = None if timeout is None else last_heard + timeout

    def report(progress: Progress) -> None:
        nonlocal last, last_heard
        look()
        last = progress
        if progress.stage != "connecting":
            last_heard = time.monotonic()
        if on_progress:
            on_progress(progress)

    while True:
        try:
            with closing(Connection(socket, deadline, look)) as agent:
                agent.connect()
                agent.send(**request)
                stage = None
                while (reply := agent.receive("progress", event))["event"] == "progress":
                    now = Progress(**{f.name: reply[f.name] for f in fields(Progress) if f.name in reply})
                    # A slow callback would fall ever further behind.
                    if now.stage != stage or not agent.has_more():
                        report(now)
                    stage = now.stage
                return conclude(agent, reply)
        except DeadlinePassed:
            advice = NO_AGENT if last.stage == "connecting" else SLOW
            error = TimedOut(f"{subject} was not ready after {timeout:g} s ({last}); {advice}")
            error.last = last
            raise error from None
        except StoreDown as cause:
            report(Progress("manifest", waiting_for=f"storage ({cause})"))
            continue
        except AgentGone:
            pass
        report(replace(last, stage="connecting", bytes_per_second=0, waiting_for=f"an agent at {socket}"))
        time.sleep(min(max((time.monotonic() - last_heard) / 10, MIN_RETRY_SECONDS), MAX_RETRY_SECONDS))
