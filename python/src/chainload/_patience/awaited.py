"""Which paths lead to files that are still arriving. `cache/src/tiers/early.rs` has the layout."""

import os
import posix
import time
from contextlib import suppress
from typing import NamedTuple

from .._errors import Denied, Error, TimedOut, WeightsLost
from .._paths import MAX_LINKS
from .._version import ARRIVING_VARIABLE, Version

# The directory is looked at this often for a size, in case the agent's socket is out of reach.
LOOK_SECONDS = 2
POLL_SECONDS = 0.05
# Engines swallow errors and serve without the file. `run` kills us 10 s after a failure, so we outwait it.
FAILURE_DELAY_SECONDS = 30


class Found(NamedTuple):
    version: Version
    name: str

    def wait(self) -> None:
        failed = False
        while not self.version.has_arrived(self.name):
            try:
                # With no timeout: to hang up would withdraw a load that is about to fail, and begin another.
                self.version.wait_for(self.name)
            except Denied:
                time.sleep(POLL_SECONDS)
            except Error as cause:
                if failed or not os.environ.get(ARRIVING_VARIABLE):
                    raise WeightsLost(str(cause)) from cause
                failed = True
                time.sleep(FAILURE_DELAY_SECONDS)
            except OSError as cause:
                _raise_unless_from_the_kernel(cause)
                time.sleep(POLL_SECONDS)

    def size(self) -> int:
        while True:
            try:
                return self.version.size(self.name, LOOK_SECONDS)
            except TimedOut:
                pass
            except Error:
                self.wait()
            except OSError as cause:
                _raise_unless_from_the_kernel(cause)
                self.wait()


def _raise_unless_from_the_kernel(error: OSError) -> None:
    """`isfile` would take our want of a socket for a "no". But a signal's handler may end a wait."""
    if error.errno is None or isinstance(error, TimeoutError):
        raise error


class _Places:
    """The paths that stand for one version's files, and the folders that may lack their names."""

    def __init__(self, version: Version, names: list[str]) -> None:
        self.files: dict[str, Found] = {}
        self.folders: dict[str, list[Found]] = {}
        early = os.path.realpath(version.path)
        # Where the link of a file that has arrived leads. The others will be beside it.
        model = os.path.join(os.path.dirname(early), "model")
        for name in names:
            found, link, place = Found(version, name), os.path.join(early, name), os.path.join(model, name)
            with suppress(OSError):
                self.files[os.path.normpath(os.path.join(os.path.dirname(link), posix.readlink(link)))] = (
                    found
                )
            with suppress(OSError):
                # A file in the other memory tier has its placeholder there.
                if os.path.isabs(elsewhere := posix.readlink(place)):
                    folder, last = os.path.split(elsewhere)
                    self.files[os.path.join(os.path.realpath(folder), last)] = found
            self.files[link] = self.files[place] = found
            while place != model:
                place = os.path.dirname(place)
                self.folders.setdefault(place, []).append(found)


class Awaited:
    """The files of those versions that are not whole yet. It is false if there are none."""

    def __init__(self, versions: list[Version]) -> None:
        # Any thread may change it, so it is read through copies.
        self.versions: dict[Version, _Places] = {}
        for version in versions:
            # A process may inherit the variable without the directory, or outlive the lease.
            with suppress(Error):
                if not all(map(version.has_arrived, names := version.names())):
                    self.versions[version] = _Places(version, names)

    def __bool__(self) -> bool:
        return bool(self.versions)

    def locate(self, path: object, dir_fd: int | None = None) -> Found | None:
        """It follows one link at a time, since the last may be a placeholder that many files share."""
        if not self or not isinstance(path, str | bytes | os.PathLike):
            return None
        step = os.fsdecode(path)
        with suppress(OSError, ValueError):
            for _ in range(MAX_LINKS):
                folder, name = os.path.split(step)
                folder = resolve(folder, dir_fd)
                if not folder:
                    break
                for places in self.versions.copy().values():
                    if found := places.files.get(os.path.join(folder, name)):
                        return found
                step = os.path.join(folder, posix.readlink(os.path.join(folder, name)))
        return None

    def is_own(self, path: object, dir_fd: int | None = None) -> bool:
        """Whether it is one of the links that stand for a file, and not just another that leads to one."""
        if not self or not isinstance(path, str | bytes | os.PathLike):
            return False
        folder, name = os.path.split(os.fsdecode(path))
        path = os.path.join(resolve(folder, dir_fd), name)
        return any(path in places.files for places in self.versions.copy().values())

    def wait_for_folder(self, path: object, dir_fd: int | None = None) -> None:
        """Only a folder that was reached by resolving a file's link can lack names. Others pass at once."""
        folder = resolve(path, dir_fd) if self else ""
        for places in self.versions.copy().values():
            for found in places.folders.get(folder, []):
                found.wait()


def resolve(path: object, dir_fd: int | None) -> str:
    """Where the links end, or "". It is not `os.path.realpath`, since that calls the stand-ins."""
    if isinstance(path, int):
        return resolve(".", path)
    if not isinstance(path, str | bytes | os.PathLike):
        return ""
    with suppress(OSError, ValueError):
        path = os.path.join("" if dir_fd is None else f"/proc/self/fd/{dir_fd}", os.fsdecode(path))
        at, steps, links = "/" if os.path.isabs(path) else _working_directory(), path.split("/"), 0
        while steps and links <= MAX_LINKS:
            following = os.path.normpath(os.path.join(at, steps.pop(0)))
            try:
                target = posix.readlink(following)
            except OSError:
                at = following
            else:
                at, steps[:0], links = "/" if os.path.isabs(target) else at, target.split("/"), links + 1
        return "" if steps else at
    return ""


def _working_directory() -> str:
    try:
        return os.getcwd()
    except FileNotFoundError:  # It has been deleted, but `..` still leads out of it.
        return posix.readlink("/proc/self/cwd")
