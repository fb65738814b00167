"""Asking for models, timing the waits, and checking the bytes."""

import subprocess
import sys
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from process import kill_group

PYTHON = [sys.executable, "-I", "-S"]
READER = Path(__file__).resolve().with_name("reader.py")


@dataclass
class Loader:
    """Plays one phase's loads on this machine."""

    machine: object
    phase: object
    record: object
    yardstick: object

    def play(self, load, agent):
        self.record.sleep_until(load.at)
        for number, model in enumerate(load.models):
            # After a loss of power, the wait still counts from the first asking.
            asked = load.at if self.machine.args.resume else self.record.now()
            if self.yardstick:
                result = self.yardstick.load(self.child, agent, model)
            else:
                result = self.through_agent(load, agent, model, asked)
            self.record.add(
                "load",
                node=load.node.name,
                model=model,
                number=[self.phase.loads.index(load), number],
                part=self.machine.plan.part(load, model),
                asked=asked,
                late=0 if number else asked - load.at,
                floor=self.machine.plan.floor(self.phase, load.node, model),
                struck=any(load.node in fault.nodes for fault in self.phase.faults),
                **result,
            )

    def through_agent(self, load, agent, model, asked):
        facts, engine = self.machine.models[model], load.engine
        part = facts["parts"][self.machine.plan.part(load, model)]
        # The shell reports at once, so that a wait leaves out Python's start. A check yields to relaying.
        reader = [*PYTHON, READER]
        reader = [*reader, str(engine.boot), str(engine.ingest)] if engine else ["nice", "-n19", *reader]
        command = [self.machine.args.binary, "run", facts["ref"], f"--socket={agent.socket}", *load.flags]
        command += [f"--only={glob}" for glob in part["only"]]
        command += ["--", "sh", "-c", 'echo ready; exec "$@"', "reader", *reader]
        if load.restart or self.machine.plan.fleet.cold_agents or self.machine.args.resume:
            agent.is_powered.wait(self.time_left())
            agent.ensure_running()
        while True:
            with self.child(command, agent) as run:
                has_started, started = bool(run.stdout.readline()), self.record.now()
                checksum, checked = run.stdout.readline().strip(), self.record.now()
                if checksum:
                    self.record.sleep_until(started + load.hold)
            if checksum or agent.is_powered.is_set() or not agent.is_powered.wait(self.time_left()):
                break
        if not checksum:
            ending = "unfinished" if self.time_left() == 0 else f"exit {run.returncode}"
            return {"outcome": f"{ending} after starting" if has_started else ending}
        result = {"outcome": "right" if checksum == part["sha256"] else "WRONG", "wait": started - asked}
        if engine:
            result |= {"wait": checked - asked, "serving": checked - asked + engine.warm_up}
        elif "--early" in load.flags:
            result["wait"] = checked - asked
        return result

    @contextmanager
    def child(self, command, agent):
        """It is killed when the phase's time is up, or when its node loses power."""
        agent.home.mkdir(parents=True, exist_ok=True)
        with open(agent.log, "ab") as log:
            child = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, process_group=0
            )
        timer = threading.Timer(self.time_left(), kill_group, [child])
        agent.readers.append(child)
        timer.start()
        with child:
            yield child
        timer.cancel()

    def time_left(self):
        return max(0, self.phase.timeout - self.record.now())
