"""One `chainload run`, as an unprivileged user, with everything it was asked and answered put on record.

An early `run` may be root's instead, and then it is the command that drops its privileges.
"""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import threading

from rig.record import wait_until

NOBODY = 65534
PYTHON = "/usr/bin/python3"  # The system's, which any user can run.
IDS = itertools.count()
PATIENCE_SECONDS = 120  # "Eventually", for loads that take a second.


class Load:
    def __init__(self, node, ref, hold=0.0, style="plain", flags=(), also=(), only=(), unprivileged=False, under=()):
        """Holds the model, and the versions in `also`, for `hold` seconds, or until `release` if that is None.

        `only` names the files of a part. An early load's `run` is root's, unless it is `unprivileged`.
        `under` is a command that starts `run`.
        """
        cluster = node.cluster
        self.node, self.ref, self.hold, self.style, self.record = node, ref, hold, style, node.record
        self.id = next(IDS)
        self.started = self.holding = self.ended = False
        self.code = None
        code = self.id % 3 * 21  # None of chainload's own.
        lists = {"flags": list(flags), "also": list(also), "only": list(only)}
        self.note("asked", node=node.name, ref=ref, style=style, code=code, **lists)
        self.errors = cluster.work / f"load-{self.id}.log"
        self.user = user = 0 if style == "early" and not unprivileged else NOBODY
        with open(self.errors, "w") as errors:
            self.process = subprocess.Popen(
                [*under, *self.command(code, **lists)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                cwd="/",
                user=user,
                group=user,
                extra_groups=[],
                start_new_session=True,
            )
        cluster.loads.append(self)
        threading.Thread(target=self.follow, daemon=True).start()

    def command(self, code, flags, also, only):
        cluster = self.node.cluster
        reader = [PYTHON, "-IS", cluster.work / "reader.py", self.style, str(code), "{}"]
        reader += [f"{{with{number}}}" for number in range(len(also))]
        if self.user == 0:
            reader = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", *reader]
        flags = [*flags, *(f"--with=with{number}={other}" for number, other in enumerate(also))]
        flags += ["--early"] * (self.style == "early") + [f"--only={path}" for path in only]
        return [cluster.binary, "run", self.ref, "--socket", self.node.socket, *flags, "--", *reader]

    def note(self, kind, **fields):
        self.record.add(kind, load=self.id, **fields)

    def follow(self):
        for line in self.process.stdout:
            report = json.loads(line)
            self.note(**report)
            self.started = True
            if report["kind"] == "first":
                self.holding = True
                if self.hold is not None:
                    threading.Timer(self.hold, self.release).start()
        self.code = self.process.wait()
        self.note("ended", code=self.code, pid=self.process.pid, stderr=self.errors.read_text()[-600:])
        self.process.stdin.close()
        self.process.stdout.close()
        self.ended = True

    def release(self):
        self.note("released")
        if self.style == "signal":
            self.process.terminate()
        else:
            with contextlib.suppress(OSError, ValueError):
                os.write(self.process.stdin.fileno(), b"\n")

    def signal(self, number):
        if not self.ended:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def signal_all_but_the_command(self, number):
        """`run`, while it waits for its model or watches over an early start."""
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                # By the time that it is woken, a `run` that was being stopped may have become its command.
                is_meant = number == signal.SIGCONT or os.path.samefile(f"/proc/{pid}/exe", self.node.cluster.binary)
                if is_meant and os.getsid(pid) == self.process.pid:
                    os.kill(pid, number)

    def kill(self):
        if not self.ended:
            self.note("killed")
            self.signal(signal.SIGKILL)


def await_answers(loads, why, seconds=PATIENCE_SECONDS):
    """Gives the loads their deadline. Those that miss it are described and killed, so that the run can go on."""
    wait_until(lambda: all(load.ended or load.holding for load in loads), seconds)
    for load in loads:
        load.note("due", why=why)
    late = [load for load in loads if not (load.ended or load.holding)]
    for node in {load.node for load in late}:
        node.describe()
    for load in late:
        load.kill()


def finish(loads, why, seconds=PATIENCE_SECONDS):
    await_answers(loads, why, seconds)
    for load in loads:
        if load.hold is None:
            load.release()
    wait_until(lambda: all(load.ended for load in loads), PATIENCE_SECONDS)
