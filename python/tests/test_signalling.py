"""A keeper or a watcher signals only the very process that it has proved to be a reader."""

import errno
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from unittest.mock import Mock

import pytest

from chainload._keeper_main import prove, send, start_time


@pytest.fixture
def sleeper() -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["sleep", "600"]) as process:
        yield process
        process.kill()


@pytest.mark.parametrize("system", ["new", "python-lacks-pidfds", "linux-5.2"])
def test_no_signal_reaches_a_process_that_has_taken_a_readers_number(
    sleeper: subprocess.Popen[bytes], system: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    if system == "python-lacks-pidfds":
        monkeypatch.delattr(os, "pidfd_open", raising=False)
        monkeypatch.delattr(signal, "pidfd_send_signal", raising=False)
    if system == "linux-5.2":
        monkeypatch.setattr(os, "pidfd_open", Mock(side_effect=OSError(errno.ENOSYS, "")), raising=False)
    born = start_time(sleeper.pid)
    assert not send(sleeper.pid, born - 1, signal.SIGKILL)
    assert send(sleeper.pid, born, signal.SIGTERM)
    assert sleeper.wait() == -signal.SIGTERM


def test_one_that_has_taken_it_during_the_search_is_not_proved(sleeper: subprocess.Popen[bytes]) -> None:
    assert prove(Mock(side_effect=[{sleeper.pid}, set()])) == []
    assert prove(lambda among: {sleeper.pid} & {*among}) == [(sleeper.pid, start_time(sleeper.pid))]


@pytest.mark.usefixtures("gates")
def test_a_watcher_takes_no_number_from_another_namespaces_proc() -> None:
    # Process 1 of that `/proc` has children, and the reader here has its number.
    program = "from chainload._early.watcher import _family; print(_family(1))"
    command = ["unshare", "--pid", "--fork", sys.executable, "-c", program]
    assert subprocess.run(command, capture_output=True, text=True).stdout == "[1]\n"
