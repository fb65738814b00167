"""One machine's part in a run: it sets itself up, plays each phase in step with the others, and clears up."""

import gzip
import os
import resource
import secrets
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checks
import faults
import floors
import meters
import models
import record
import yardsticks
from agents import Agent, erase
from layout import Kind
from loads import Loader
from meeting import Meetings
from network import Network
from process import Daemon
from services import Etcd, Storage, wait_for

GO = "go"
WARM_MEMORY = Path(__file__).resolve().with_name("warm_memory.py")
# Seconds for every machine to get ready, and for all of them to hear when a phase starts.
PATIENCE, NOTICE = 240, 5


class Machine:
    def __init__(self, plan, layout, args):
        self.plan, self.layout, self.args = plan, layout, args
        self.network = Network(plan.fleet, layout)
        self.storage = Storage(layout, args.work, plan.bucket) if layout.has_storage else None
        self.etcd = Etcd(layout, args.work) if layout.me in layout.etcd else None
        self.agents = {place.node: Agent(place, plan, layout, args) for place in layout.here}
        self.meetings = Meetings(layout, self.storage, args.name)
        self.record_path = args.results / f"{layout.me}.jsonl"
        self.models = {}

    def play(self):
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: self.abandon())
        try:
            self.set_up()
            ended = {event["phase"] for event in record.read(self.record_path) if event["event"] == "machine"}
            for phase in self.plan.phases:
                if phase.name not in ended:
                    self.play_phase(phase)
            self.meetings.attend("over", PATIENCE)
            if self.storage:
                self.meetings.see_off("over")
        finally:
            self.clear_up()

    def set_up(self):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        os.environ.update(no_proxy="*", NO_PROXY="*")
        self.clear_up(keep_disk=self.args.resume)
        if problems := list(checks.own_problems(self.plan, self.layout)):
            sys.exit(f"This machine cannot play {self.plan.name}: {'; '.join(problems)}.")
        self.busy_before = checks.busy_share()
        warming = self.warm_memory() if self.layout.kind == Kind.FLEET else None
        for folder in (self.args.work, self.args.results):
            folder.mkdir(parents=True, exist_ok=True)
        if not self.args.resume:
            self.record_path.unlink(missing_ok=True)
        self.network.build()
        if self.storage:
            self.storage.serve()
        if self.etcd:
            self.etcd.serve(self.args.name)
        news = self.make_models() if self.storage else None
        news = self.meetings.attend("set-up", PATIENCE, lambda: news)
        self.models, secret = news["models"], self.args.work / "secret"
        secret.touch(0o600)
        secret.write_text(news["secret"])
        if not (self.plan.fleet.cold_agents or self.args.yardstick or self.args.resume):
            for agent in self.agents.values():
                agent.ensure_running()
            for agent in self.agents.values():
                wait_for(agent.is_ready, f"{agent.node.name} is ready")
        if warming:
            warming.stdout.readline()
            warming.stdin.close()

    def warm_memory(self):
        size = 0 if self.args.yardstick == "ring" else checks.tier_bytes(self.plan, self.layout)
        (spare := self.args.work.with_name("spare")).mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=90%,huge=within_size", "spare", spare], check=True
        )
        command = [sys.executable, "-IS", WARM_MEMORY, spare, spare.parent, str(size)]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def make_models(self):
        used = {name for phase in self.plan.phases for load in phase.loads for name in load.models}
        where = self.plan.fleet.chunk_kib, self.storage.root, self.args.binary
        made = models.publish_all({name: self.plan.models[name] for name in used}, *where)
        return {"models": made, "secret": secrets.token_hex(32)}

    def clear_up(self, keep_disk=False):
        """Also ends what an interrupted run left behind."""
        work = self.args.work
        for pid_file in [*work.glob("*/pid"), *work.glob("agents/*/pid")]:
            Daemon(pid_file.parent).kill()
            pid_file.unlink()
        self.network.remove()
        for folder in [
            self.args.memory,
            *([] if keep_disk else [work / "agents", work / "storage", work / "etcd"]),
        ]:
            erase(folder)

    def abandon(self):
        for agent in self.agents.values():
            agent.power_off(keep_disk=False)
        self.clear_up()
        os._exit(130)

    def play_phase(self, phase):
        loads = [(load, self.agents[load.node]) for load in phase.loads if load.node in self.agents]
        for load, agent in loads:
            if load.restart and not self.args.resume:
                agent.power_off(keep_disk=load.keep_disk)
        for agent in self.agents.values():
            agent.begin_phase()
        gauges = [meters.AgentUsage(agent) for agent in self.agents.values()]
        gauges += [meters.Usage(self.etcd)] if self.etcd else []
        first_read = len(self.storage.requests("reads")) if self.storage else 0
        yardstick = self.args.yardstick and yardsticks.KINDS[self.args.yardstick](self, phase)
        loader = Loader(self, phase, loads, yardstick)
        pool = ready_pool(len(loads) + len(phase.faults) + len(phase.status_at) + 2)
        start = self.meetings.attend(f"{phase.name}.start", PATIENCE, self.choose_start)["start"]
        log = record.Record(self.record_path, phase.name, start)
        gauges += [meters.Traffic(self.layout, self.network)] if self.agents else []
        if self.args.resume:
            log.add("resumed", nodes=[node.name for node in self.agents])

        is_over, loader.record = threading.Event(), log
        with pool:
            chores = [pool.submit(self.strike, fault, log, is_over) for fault in phase.faults]
            chores.append(pool.submit(loader.end_in_time, is_over))
            jobs = [pool.submit(loader.play, load, agent) for load, agent in loads]
            if self.plan.nodes[0] in self.agents and not self.args.yardstick:
                jobs += [pool.submit(self.time_status, moment, log) for moment in phase.status_at]
            log.sleep_until(0)
            gauges.append(meters.Processor(self.busy_before))
            chores.append(pool.submit(sample, gauges, log, is_over))
            try:
                for job in jobs:
                    job.result()
                # A machine that has finished still feeds others, and that counts.
                self.meetings.attend(f"{phase.name}.end", loader.time_left() + 30)
            finally:
                is_over.set()
            for chore in chores:
                chore.result()
        for node in {node for fault in phase.faults if fault.do == "dark" for node in fault.nodes} & {
            *self.agents
        }:
            wait_for(self.agents[node].is_ready, f"{node.name} is back")
        if yardstick:
            yardstick.close()
        if self.storage:
            self.describe(phase, log, first_read)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda gauge: gauge.finish(log, self.args.results), gauges[:-1]))
        # The processor's line says that the record is full.
        gauges[-1].finish(log, self.args.results)

    def choose_start(self):
        if self.args.wait_for_go:
            go = self.args.work / GO
            go.unlink(missing_ok=True)
            print("Every machine is ready, and waits for `go`.", file=sys.stderr, flush=True)
            wait_for(go.exists, "`go` is run", 2 * PATIENCE)
        notice = 1 + len(self.agents) / 250 if self.layout.kind == Kind.FLEET else NOTICE
        return {"start": max(self.args.start, time.time() + notice)}

    def strike(self, fault, log, is_over):
        agents = [agent for node, agent in self.agents.items() if node in fault.nodes]
        if not is_over.wait(max(0, fault.at - log.now())):
            if fault.is_for_planner:
                agents = [agent for agent in self.agents.values() if agent.plans_for_fleet()]
                log.add("struck", nodes=[agent.node.name for agent in agents])
            with faults.KINDS[fault.do](fault, agents, self):
                is_over.wait(None if fault.lasts is None else max(0, fault.at + fault.lasts - log.now()))

    def time_status(self, moment, log):
        log.sleep_until(moment)
        command = [self.args.binary, "status", f"--socket={self.agents[self.plan.nodes[0]].socket}"]
        began, status = log.now(), subprocess.run(command, capture_output=True, text=True, check=False)
        log.add("status", took=log.now() - began, code=status.returncode, said=status.stdout + status.stderr)

    def wants(self, load):
        for name in load.models:
            facts, part = self.models[name], self.plan.part(load, name)
            shared, own = facts["shared_bytes"], facts["parts"][part]["bytes"] - facts["shared_bytes"]
            for piece, size in ((name, shared), (f"{name} {part}", own)):
                yield floors.Want(load.node.name, load.node.domain, piece, size, load.at)

    def describe(self, phase, log, first_read):
        """What the summary needs to know of the scenario, and storage's own count."""
        wants = {load: list(self.wants(load)) for load in phase.loads}
        wanted = [want for its in wants.values() for want in its]
        struck = {node for fault in phase.faults for node in fault.nodes}
        healthy = [want for load, its in wants.items() if load.node not in struck for want in its]
        fleet = self.plan.fleet
        rates = floors.Rates(fleet.nic, fleet.uplink, fleet.storage)
        reads = "".join(" ".join(it) + "\n" for it in self.storage.requests("reads")[first_read:])
        (self.args.results / f"{phase.name}.storage.log.gz").write_bytes(gzip.compress(reads.encode()))
        log.add(
            "phase",
            name=":".join(filter(None, [self.plan.name, self.args.yardstick])),
            about=self.plan.about,
            seed=self.plan.seed,
            has_engine=any(load.engine for load in phase.loads),
            machines=self.layout.machines,
            start=(start := time.time() - log.now()),
            served=self.storage.bytes_by_second(first_read, start),
            loads=sum(len(load.models) for load in phase.loads),
            asked_bytes=sum(want.size for want in wanted),
            model_bytes=sum({want.piece: want.size for want in wanted}.values()),
            floors=phase.by_server and [floors.slowest(healthy, rates), floors.median(healthy, rates)],
            must_strike=any(fault.is_for_planner for fault in phase.faults),
            limits={} if self.args.yardstick else phase.limits,
            unlimited_uplink=self.plan.fleet.uplink if self.layout.kind == Kind.NODE else None,
            storage=None if self.args.yardstick else self.storage.count_reads(first_read),
        )


def ready_pool(size):
    """On a busy machine, to start thousands of threads takes seconds."""
    pool, everyone = ThreadPoolExecutor(size), threading.Barrier(size)
    list(pool.map(lambda _: everyone.wait(), range(size)))
    return pool


def sample(gauges, log, is_over):
    while not is_over.wait(1 - log.now() % 1):
        for gauge in gauges:
            gauge.sample(log)
