"""What a phase costs on this machine: traffic, processor time, memory, and what the agents count and log."""

import gzip
import os
import re
from collections import Counter
from pathlib import Path

from checks import processor
from layout import Kind
from names import FOLLOWING, FOLLOWING_FIELDS


class Traffic:
    """Bytes that reach the nodes, and that enter or leave racks and sites."""

    def __init__(self, layout, network):
        self.layout, self.network = layout, network
        self.nodes = {place.address: place.node for place in layout.places}
        self.last = self.read()

    def sample(self, record):
        if self.layout.kind != Kind.FLEET:
            self.add(record)

    def finish(self, record, _results):
        self.add(record)

    def read(self):
        return Counter(
            self.network.carried_inward() if self.layout.kind == Kind.FLEET else self.network.received()
        )

    def add(self, record):
        before, self.last = self.last, self.read()
        counts, into, out_of = self.last - before, Counter(), Counter()
        if self.layout.kind == Kind.FLEET:
            into.update({name: count for name, count in counts.items() if not name.startswith("node")})
            return record.add("traffic", to_nodes=counts.total() - into.total(), into=into, out_of=out_of)
        here = self.layout.here[0].node
        for address, count in counts.items():
            sender = self.nodes.get(address)
            if not sender or sender.rack != here.rack:
                into[here.domain] += count
                out_of.update({sender.domain: count} if sender else {})
            if here.site_name and (not sender or sender.site != here.site):
                into[here.site_name] += count
        # What a rack's nodes send each other never leaves their machine.
        to_nodes = counts.total() if self.layout.kind == Kind.NODE else None
        record.add("traffic", to_nodes=to_nodes, into=into, out_of=out_of)


class Processor:
    """The whole machine's, to tell when it is the limit and not the link."""

    def __init__(self, busy_before):
        self.first, self.busy_before = self.ticks(), busy_before

    def sample(self, record):
        pass

    def finish(self, record, _results):
        ticks = self.ticks() - self.first
        busy, cores = round(1 - ticks["idle"] / max(1, ticks["all"]), 3), len(os.sched_getaffinity(0))
        record.add("machine", busy=busy, busy_before=self.busy_before, cores=cores, processor=processor())

    @staticmethod
    def ticks():
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        return Counter(all=sum(ticks), idle=ticks[3] + ticks[4])


class Usage:
    """One program's processor time and memory."""

    def __init__(self, daemon):
        self.daemon, (self.last_cpu, self.memory) = daemon, daemon.usage()
        self.cpu = 0

    def sample(self, _record):
        cpu, memory = self.daemon.usage()
        # A restarted program's clock starts again.
        used, self.last_cpu = cpu - self.last_cpu if cpu >= self.last_cpu else cpu, cpu
        self.cpu, self.memory = self.cpu + used, max(self.memory, memory)

    def finish(self, record, _results):
        record.add("etcd", cpu=self.cpu, memory=self.memory)


class AgentUsage(Usage):
    def __init__(self, agent):
        super().__init__(agent)
        self.pid, self.counters = agent.pid, Counter(agent.counters())
        self.log_offset = agent.log.stat().st_size if agent.log.exists() else 0

    def finish(self, record, results):
        agent = self.daemon
        log = agent.log.read_bytes()[self.log_offset :] if agent.log.exists() else b""
        (results / f"{record.phase}.{agent.node.name}.log.gz").write_bytes(gzip.compress(log))
        followed = re.findall(FOLLOWING + FOLLOWING_FIELDS, log.decode(errors="replace"))
        record.add(
            "agent",
            address=f"{agent.place.address}:{agent.place.port}",
            has_died=agent.pid_file.exists() and not agent.pid,
            cpu=self.cpu,
            memory=self.memory,
            planners=dict(followed),
            counters=Counter(agent.counters()) - (self.counters if agent.pid == self.pid else Counter()),
        )
