"""This machine's agents. Any flag not given here can be set by its CHAINLOAD_* variable."""

import shutil
import urllib.request

import rack
from process import Daemon

METRICS_PORT = 8400


class Agent(Daemon):
    def __init__(self, fleet, args, number):
        super().__init__(args.work / f"agent-{number}")
        self.fleet, self.memory = fleet, args.memory / f"agent-{number}"
        own, port = rack.address(number) if fleet.me.is_rack else fleet.me.address, rack.FIRST_PORT + number
        self.prefix = rack.inside(number) if fleet.me.is_rack else []
        self.address, self.listen = f"{fleet.me.address}:{port}", f"{own}:{port}"
        self.metrics_address = f"{own}:{METRICS_PORT}"
        self.socket, self.disk = self.memory / "agent.sock", self.home / "disk"

    def ensure_running(self):
        if self.pid:
            return
        self.memory.mkdir(parents=True, exist_ok=True)
        flags = {
            "node": self.address.replace(".", "-").replace(":", "-"),
            "domain": self.fleet.me.domain,
            "listen": self.listen,
            "advertise": self.address,
            "metrics-listen": self.metrics_address,
            "socket": self.socket,
            "store": self.fleet.storage_url,
            "etcd": self.fleet.etcd_urls,
            "ram-dir": self.memory / "ram",
            "accel-dir": self.memory / "accel",
            "disk-dir": self.disk,
        }
        self.start(
            [*self.prefix, "chainload", "agent", *(f"--{flag}={value}" for flag, value in flags.items())]
        )

    def counters(self):
        """Nothing, if the agent is not up."""
        try:
            with urllib.request.urlopen(f"http://{self.metrics_address}/metrics", timeout=5) as reply:
                rows = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if line[0] != "#"]
        except OSError:
            return {}
        return {name.removeprefix("chainload_"): float(value) for name, value in rows if "_total" in name}


def all_here(fleet, args):
    return [Agent(fleet, args, number) for number in range(fleet.me.agents)]


def start(fleet, args):
    """Start this machine's agents. `load` starts those that are down, in the same second as their loads."""
    for agent in all_here(fleet, args):
        agent.ensure_running()


def crash(fleet, args):
    """Kill this machine's agents, and wipe their tiers."""
    for agent in all_here(fleet, args)[: args.agents]:
        agent.kill()
        for folder in [agent.memory] if args.keep_disk else [agent.memory, agent.disk]:
            if folder.exists():
                shutil.rmtree(folder)
