"""What a phase costs on this machine: traffic, processor time, memory, and what the agents count and log."""

import gzip
import os
from collections import Counter
from pathlib import Path

from checks import processor
from layout import Kind

# A program's need for cores is taken over its busiest stretch of this length.
BUSIEST_SECONDS = 5


class Traffic:
    """Bytes that reach the nodes, and that enter or leave racks and sites."""

    def __init__(self, layout, network):
        self.layout, self.network = layout, network
        self.nodes = {place.address: place.node for place in layout.places}
        self.last = self.read()

    def sample(self, record):
        if self.layout.kind == Kind.NODE:
            self.add(record)

    def finish(self, record, _results):
        self.add(record)

    def read(self):
        return Counter(
            self.network.received() if self.layout.kind == Kind.NODE else self.network.carried_inward()
        )

    def add(self, record):
        before, self.last = self.last, self.read()
        counts, into, out_of = self.last - before, Counter(), Counter()
        if self.layout.kind != Kind.NODE:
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
        record.add("traffic", to_nodes=counts.total(), into=into, out_of=out_of)


class Processor:
    """The whole machine's, to tell when it is the limit and not the link."""

    def __init__(self, busy_before):
        self.first, self.busy_before = self.ticks(), busy_before
        self.last, self.samples = self.first, []

    def sample(self, record):
        before, self.last = self.last, self.ticks()
        self.samples.append([round(record.now()) - 1, self.busy(self.last - before)])

    def finish(self, record, _results):
        record.add(
            "machine",
            busy=self.busy(self.ticks() - self.first),
            samples=self.samples,
            busy_before=self.busy_before,
            cores=len(os.sched_getaffinity(0)),
            processor=processor(),
        )

    @staticmethod
    def busy(ticks):
        return round(1 - ticks["idle"] / max(1, ticks["all"]), 3)

    @staticmethod
    def ticks():
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        return Counter(all=sum(ticks), idle=ticks[3] + ticks[4])


class Usage:
    """One program's processor time and memory."""

    def __init__(self, daemon):
        self.daemon, (self.last_cpu, self.memory) = daemon, daemon.usage()
        # Each sample is a time, and the CPU seconds until then.
        self.cpu, self.samples = 0, [(0, 0)]

    def sample(self, record):
        cpu, memory = self.daemon.usage()
        # A restarted program's clock starts again.
        used, self.last_cpu = cpu - self.last_cpu if cpu >= self.last_cpu else cpu, cpu
        self.cpu, self.memory = self.cpu + used, max(self.memory, memory)
        self.samples.append((record.now(), self.cpu))

    def totals(self):
        spans = zip(self.samples, self.samples[BUSIEST_SECONDS:] or self.samples[1:][-1:], strict=False)
        cores = max(((cpu - before) / (end - start) for (start, before), (end, cpu) in spans), default=0)
        return {"cpu": self.cpu, "cores": cores, "memory": self.memory}

    def finish(self, record, _results):
        record.add("etcd", **self.totals())


class AgentUsage(Usage):
    def __init__(self, agent):
        super().__init__(agent)
        self.pid, self.counters = agent.pid, Counter(agent.counters())

    def finish(self, record, results):
        agent = self.daemon
        (results / f"{record.phase}.{agent.node.name}.log.gz").write_bytes(gzip.compress(agent.phase_log()))
        record.add(
            "agent",
            address=f"{agent.place.address}:{agent.place.port}",
            has_died=agent.pid_file.exists() and not agent.pid,
            node=agent.node.name,
            **self.totals(),
            planners=agent.planners(),
            counters=Counter(agent.counters()) - (self.counters if agent.pid == self.pid else Counter()),
        )
