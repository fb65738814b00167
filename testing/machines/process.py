"""A program in the background. A file names it, so that a run can end what an earlier one left behind."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

# Runs the rest once it has read a line. To start thousands of programs at their time would take us seconds.
HELD = ["sh", "-c", 'read -r _ && exec "$@"', "held"]


class Daemon:
    def __init__(self, home):
        self.home, self.log, self.pid_file = home, home / "log", home / "pid"
        self.child = None

    def start(self, command, stdin=subprocess.DEVNULL):
        self.kill()
        self.home.mkdir(parents=True, exist_ok=True)
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen(
                command, stdin=stdin, stdout=log, stderr=log, start_new_session=True
            )
        # With its start time, so that a pid reused after a reboot is not taken for ours.
        self.pid_file.write_text(f"{self.child.pid} {stat(self.child.pid)[19]}")

    @property
    def pid(self):
        try:
            pid, started = self.pid_file.read_text().split()
            fields = stat(pid)
        except (OSError, ValueError):
            return None
        return int(pid) if fields[19] == started and fields[0] != "Z" else None

    def send(self, number):
        if pid := self.pid:
            os.killpg(pid, number)

    def kill(self):
        self.send(signal.SIGKILL)
        while self.pid:
            time.sleep(0.01)

    def usage(self):
        """CPU seconds so far, and bytes of memory beside mapped files and tiers."""
        try:
            fields, status = stat(pid := self.pid), Path(f"/proc/{pid}/status").read_text()
            kib = int(status.split("RssAnon:")[1].split()[0])
        except (OSError, IndexError):
            return 0, 0
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), kib * 1024


def release(child):
    with contextlib.suppress(BrokenPipeError):
        os.write(child.stdin.fileno(), b"\n")


def kill_group(child):
    if child.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)


def stat(pid):
    """The fields of /proc/PID/stat, from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
