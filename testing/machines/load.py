"""One machine's part in a timed run.

It appends events to ADDRESS.jsonl as they happen. After a power loss, run the same command again:
waits still count from --at, and the summary joins the two records.
"""

import gzip
import json
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import agents
import links
import model
import services

# The shell reports at once, so that the wait leaves out Python's start. Checking yields to relaying.
READER = ["sh", "-c", 'echo ready; exec nice -n 19 "$@"', "reader", sys.executable, model.__file__]


class Record:
    """Times are seconds from the start, by a clock that setting the date does not move."""

    def __init__(self, path, start):
        self.origin = time.monotonic() + start - time.time()
        self.path, self.lock = path, threading.Lock()

    def now(self):
        return time.monotonic() - self.origin

    def sleep_until(self, moment):
        time.sleep(max(0, moment - self.now()))

    def add(self, event, **fields):
        with self.lock, open(self.path, "a") as file:
            print(json.dumps({"event": event, "at": round(self.now(), 3), **fields}), file=file)


def run(fleet, args):
    """On every machine: load a model at a set time, check every byte, and record what it cost."""
    args.results.mkdir(parents=True, exist_ok=True)
    record = Record(args.results / f"{fleet.me.address}.jsonl", args.at)
    {"agents": load_model, "etcd": watch_etcd, "storage": watch_storage}[fleet.me.role](fleet, args, record)


def watch_etcd(fleet, args, record):
    etcd = services.service(fleet, args)
    for second in range(int(args.record) + 1):
        record.sleep_until(second)
        cpu, memory = etcd.usage()
        record.add("etcd", cpu=cpu, memory=memory)


def watch_storage(fleet, args, record):
    home = services.service(fleet, args).home
    size = json.loads((home / f"store/{args.name}.json").read_text())["bytes"]
    with open(home / "reads") as log:
        log.read()
        record.sleep_until(args.record)
        lines = log.readlines()
        while record.now() < args.timeout and (time.sleep(3) or (more := log.readlines())):
            lines += more
    record.add("storage", model_bytes=size, **services.count_reads(fleet, lines, args.name))
    (args.results / "reads.gz").write_bytes(gzip.compress("".join(lines).encode()))


def load_model(fleet, args, record):
    here = agents.all_here(fleet, args)
    loaders = here[: args.agents]
    with urllib.request.urlopen(f"{fleet.storage_url}/{args.name}.json", timeout=60) as reply:
        facts = json.load(reply)
    meters = [Meter(agent) for agent in here]
    is_struck = bool(args.struck or args.slow or args.freeze)
    record.add("begun", loaders=[agent.address for agent in loaders], struck=is_struck)

    record.sleep_until(0)
    received, ticks = links.received(fleet), cpu_ticks()
    for meter in meters:
        meter.begin()
    for agent in loaders:
        agent.ensure_running()
    with ThreadPoolExecutor(len(loaders) + 2) as pool:
        jobs = [pool.submit(read, agent, facts, args.timeout, record) for agent in loaders]
        if args.slow:
            jobs.append(pool.submit(slow, fleet, args, record))
        if args.freeze:
            jobs.append(pool.submit(freeze, here, args, record))
        # A machine that has finished still feeds others, and that traffic counts.
        while record.now() < args.record or not all(job.done() for job in jobs):
            record.sleep_until(int(record.now()) + 1)
            before, received = received, links.received(fleet)
            record.add("received", senders=received - before)
            for meter in meters:
                meter.sample()
    for job in jobs:
        job.result()
    ticks = cpu_ticks() - ticks
    record.add("machine", busy=round(1 - ticks["idle"] / ticks["all"], 3))
    for meter in meters:
        meter.finish(record, args.results)


def read(agent, facts, timeout, record):
    seconds = max(1, round(timeout - record.now()))
    command = [
        "chainload",
        "run",
        facts["ref"],
        f"--socket={agent.socket}",
        f"--timeout={seconds}",
        "--",
        *READER,
    ]
    with (
        open(agent.log, "ab") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as reader,
    ):
        was_served = reader.stdout.readline() == b"ready\n"
        wait = record.now()
        is_right = reader.stdout.read().decode().strip() == facts["sha256"]
    outcome = "right" if is_right else "wrong" if was_served else f"exit {reader.returncode}"
    record.add("load", agent=agent.address, wait=round(wait, 3), outcome=outcome)


def slow(fleet, args, record):
    begin, end, mb_s = args.slow
    record.sleep_until(begin)
    links.change_rate(fleet, mb_s)
    record.sleep_until(end)
    links.change_rate(fleet, args.uplink if fleet.me.is_rack else args.link)


def freeze(here, args, record):
    for moment, number in zip(args.freeze, (signal.SIGSTOP, signal.SIGCONT), strict=True):
        record.sleep_until(moment)
        for agent in here:
            agent.send(number)


def cpu_ticks():
    """The whole machine's CPU time, to tell when it is the limit and not the link."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return Counter(all=sum(ticks), idle=ticks[3] + ticks[4])


class Meter:
    """What one agent uses and logs during the run."""

    def __init__(self, agent):
        self.agent, self.counters = agent, agent.counters()
        self.log_offset = agent.log.stat().st_size if agent.log.exists() else 0
        self.first_cpu = self.cpu = self.memory = 0

    def begin(self):
        self.first_cpu, _ = self.agent.usage()

    def sample(self):
        cpu, memory = self.agent.usage()
        self.cpu, self.memory = max(self.cpu, cpu - self.first_cpu), max(self.memory, memory)

    def finish(self, record, results):
        log = self.agent.log.read_bytes()[self.log_offset :]
        (results / f"{self.agent.address}.log.gz").write_bytes(gzip.compress(log))
        followed = re.findall(r'following a planner.* scope="(\w+)" planner=(\S+)', log.decode())
        record.add(
            "agent",
            agent=self.agent.address,
            cpu=round(self.cpu, 2),
            memory=self.memory,
            planners=dict(followed),
            counters={
                name: value - self.counters.get(name, 0) for name, value in self.agent.counters().items()
            },
        )
