"""Asking for models, timing the waits, and checking the bytes."""

import subprocess
import sys
from pathlib import Path

from process import HELD, kill_group, release

PYTHON = [sys.executable, "-I", "-S"]
READER = Path(__file__).resolve().with_name("reader.py")


class Loader:
    """Plays one phase's loads on this machine, once it has been given that phase's record."""

    def __init__(self, machine, phase, loads, yardstick):
        self.machine, self.phase, self.yardstick, self.record, self.held = machine, phase, yardstick, None, {}
        for load, agent in [] if yardstick else loads:
            if self.starts_agent(load):
                agent.prepare()
            self.held[load] = self.child([*HELD, *self.command(load, agent, load.models[0])], agent)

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

    def starts_agent(self, load):
        return load.restart or self.machine.plan.fleet.cold_agents or self.machine.args.resume

    def part(self, load, model):
        return self.machine.models[model]["parts"][self.machine.plan.part(load, model)]

    def command(self, load, agent, model):
        facts, engine = self.machine.models[model], load.engine
        # The shell reports at once, so that a wait leaves out Python's start. A check yields to relaying.
        reader = [*PYTHON, READER]
        reader = [*reader, str(engine.boot), str(engine.ingest)] if engine else ["nice", "-n19", *reader]
        command = [self.machine.args.binary, "run", facts["ref"], f"--socket={agent.socket}", *load.flags]
        command += [f"--only={glob}" for glob in self.part(load, model)["only"]]
        return [*command, "--", "sh", "-c", 'echo ready; exec "$@"', "reader", *reader]

    def through_agent(self, load, agent, model, asked):
        part, engine = self.part(load, model), load.engine
        if self.starts_agent(load):
            agent.is_powered.wait(self.time_left())
            agent.ensure_running()
        while True:
            # One that was held may have lost power meanwhile.
            if (run := self.held.pop(load, None)) and run.poll() is None:
                release(run)
            else:
                run = self.child(self.command(load, agent, model), agent)
            with run:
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

    def child(self, command, agent):
        """It is killed when the phase's time is up, or when its node loses power."""
        agent.home.mkdir(parents=True, exist_ok=True)
        with open(agent.log, "ab") as log:
            child = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, process_group=0
            )
        agent.readers.append(child)
        return child

    def end_in_time(self, is_over):
        while not is_over.wait(max(0.1, self.time_left())):
            for agent in self.machine.agents.values():
                for reader in agent.readers:
                    kill_group(reader)

    def time_left(self):
        return max(0, self.phase.timeout - self.record.now())
