from __future__ import annotations

import json
import os
import time
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

from ._agent import ask
from ._errors import Error
from ._gate import opens_at_once, within
from ._part import Part
from ._progress import Progress

ARRIVING_VARIABLE = "CHAINLOAD_ARRIVING"


class Version:
    """A leased version's directory, whose weights may still be on their way.

    They keep coming whether or not anyone waits, and every wait carries on when the agent restarts. A wait
    raises `TimedOut`, or the `Error` that ended the load.
    """

    ref: str
    """`NAME@DIGEST`."""
    _deadline: float | None = None
    """Of the whole load, on the monotonic clock. It bounds each wait that has no timeout of its own."""
    _has_been_whole = False
    """A path has waited for all its files. None of them can look absent again."""

    def __init__(self, ref: str, path: Path, socket: str, part: Part | None = None) -> None:
        self.ref = ref
        self._part = part
        self._folder = path
        self._socket = os.path.abspath(socket)

    @property
    def path(self) -> Path:
        """A read-only directory of exactly the version's files. Opening one that has not arrived waits."""
        return self._folder

    def names(self) -> list[str]:
        """Every file's path in the version, in order, whether or not it has arrived."""

        def fail(cause: OSError) -> None:
            raise Error(f"cannot list {self._folder}: {cause.strerror}; has its lease ended?") from cause

        walk = os.walk(self._folder, onerror=fail)
        return sorted(
            str(Path(folder, name).relative_to(self._folder)) for folder, _, names in walk for name in names
        )

    def has_arrived(self, name: str) -> bool:
        """False too for what is no file of the version, such as a folder."""
        path = self._folder / name
        if self._folder not in path.parents or ".." in path.parts[len(self._folder.parts) :]:
            return False
        return opens_at_once(path)

    def wait_for(self, name: str, timeout: float | None = None) -> Path:
        """Waits for one file, and returns where it is. Raises `NoSuchFile` if the version has none."""
        self._wait_until({"file": name}, name, timeout, lambda: self.has_arrived(name), keeps_looking=True)
        return self._folder / name

    def wait(
        self, timeout: float | None = None, on_progress: Callable[[Progress], object] | None = None
    ) -> None:
        """Waits for the whole version."""
        self._wait_until(
            "whole", "all", timeout, lambda: all(map(self.has_arrived, self.names())), on_progress
        )

    def files(self, timeout: float | None = None) -> Iterator[str]:
        """Each file's name as it lands, and otherwise in order. `timeout` bounds the wait for each."""
        awaited, landed = within(timeout, self.names), list[str]()

        def has_one_landed() -> bool:
            landed[:] = islice(filter(self.has_arrived, awaited), 1)
            return bool(landed)

        for count in range(1, len(awaited) + 1):
            self._wait_until({"files": count}, "the next file", timeout, has_one_landed)
            awaited.remove(landed[0])
            yield landed[0]

    def tensors(self, framework: str = "pt", timeout: float | None = None) -> Iterator[tuple[str, Any]]:
        """Each safetensors tensor and its name, as its file lands. This needs the `safetensors` package."""
        from safetensors import safe_open

        for name in self.files(timeout):
            if is_shard(name):
                with safe_open(self._folder / name, framework) as file:
                    yield from ((key, file.get_tensor(key)) for key in file.offset_keys())

    def size(self, name: str, timeout: float | None = None) -> int:
        """A file's size in bytes, without waiting for it."""
        if within(timeout, lambda: self.has_arrived(name)):
            return within(timeout, (self._folder / name).stat).st_size
        return int(self._ask("file", name, timeout, op="describe", file=name)["size"])

    def header(self, name: str, timeout: float | None = None) -> dict[str, Any]:
        """A safetensors file's verified header. It waits for the file only if the manifest lacks it."""
        is_late = not within(timeout, lambda: self.has_arrived(name))
        if is_late and (text := self._header_in_manifest(name, timeout)) is not None:
            return dict(json.loads(text))
        return read_header(self.wait_for(name, timeout))

    def _header_in_manifest(self, name: str, timeout: float | None) -> str | None:
        text: str | None = self._ask("file", name, timeout, op="describe", file=name)["header"]
        return text

    def _wait_until(
        self,
        until: object,
        subject: str,
        timeout: float | None,
        is_there: Callable[[], bool],
        on_progress: Callable[[Progress], object] | None = None,
        keeps_looking: bool = False,
    ) -> None:
        """The directory has the last word: a paused process may wake to a timeout, and to its files."""
        began = time.monotonic()

        def is_seen() -> bool:
            return within(None if timeout is None else began + timeout - time.monotonic(), is_there)

        def look() -> None:
            """The agent's socket may be out of reach."""
            if keeps_looking and is_seen():
                raise Error(f"{subject} has arrived without a word from the agent")

        if is_seen():
            return
        try:
            self._ask("done", subject, timeout, on_progress, look, op="wait", until=until, part=self._part)
        except Error:
            if not is_seen():
                raise
        if not is_seen():
            cause = "the agent has restarted with other tiers, or the lease has ended"
            raise Error(f"files are missing from {self._folder}: {cause}; open it again")

    def _ask(
        self,
        event: str,
        subject: str,
        timeout: float | None,
        on_progress: Callable[[Progress], object] | None = None,
        look: Callable[[], object] = lambda: None,
        **request: object,
    ) -> dict[str, Any]:
        if timeout is None and self._deadline is not None:
            timeout = max(self._deadline - time.monotonic(), 0)
        return ask(
            self._socket,
            {"model": self.ref, **request},
            event,
            lambda _, reply: reply,
            subject=f"{subject} of {self.ref}",
            timeout=timeout,
            on_progress=on_progress,
            look=look,
        )

    def __repr__(self) -> str:
        return f"<chainload.{type(self).__name__} {self.ref} at {self._folder}>"


def is_shard(name: str) -> bool:
    """macOS leaves a file's attributes beside it, under its name with `._` in front."""
    return name.endswith(".safetensors") and "/._" not in f"/{name}"


def read_header(shard: Path) -> dict[str, Any]:
    with shard.open("rb") as file:
        length = min(int.from_bytes(file.read(8), "little"), os.fstat(file.fileno()).st_size)
        return dict(json.loads(file.read(length)))


def inherited() -> list[Version]:
    """What `chainload run --early` started this process with, the main version first. Otherwise, nothing."""
    versions = json.loads(os.environ.get(ARRIVING_VARIABLE) or "[]")
    return [Version(it["model"], Path(it["path"]), it["socket"], _part_of(it)) for it in versions]


def _part_of(entry: dict[str, Any]) -> Part | None:
    """One that is too long for a variable is spread over several."""
    text = "".join(os.environ[name] for name in entry.get("part_in", ()))
    part: Part | None = json.loads(text) if text else entry.get("part")
    return part
