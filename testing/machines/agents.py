"""One node's agent and its readers. Any flag not given here can be set by its CHAINLOAD_* variable."""

import re
import shutil
import subprocess
import threading

from layout import METRICS_PORT
from names import FOLLOWING, FOLLOWING_FIELDS, METRIC_PREFIX
from network import inside
from process import HELD, Daemon, kill_group, release
from services import get


class Agent(Daemon):
    def __init__(self, place, plan, layout, args):
        super().__init__(args.work / "agents" / place.node.name)
        self.place, self.node, self.memory = place, place.node, args.memory / place.node.name
        self.socket, self.disk = self.memory / "agent.sock", self.home / "disk"
        self.metrics_url = f"http://{place.listen}:{METRICS_PORT}"
        self.readers, self.is_powered, self.lock = [], threading.Event(), threading.Lock()
        self.is_powered.set()
        flags = {
            "node": self.node.name,
            "domain": self.node.domain,
            "listen": f"{place.listen}:{place.port}",
            "advertise": f"{place.address}:{place.port}",
            "metrics-listen": f"{place.listen}:{METRICS_PORT}",
            "socket": self.socket,
            "store": layout.storage_url,
            "etcd": ",".join(layout.etcd_urls),
            "secret-file": args.work / "secret",
            "state-dir": self.disk / "state",
            "accel-dir": self.memory / "accel",
            "ram-dir": self.memory / "ram",
            "disk-dir": self.disk / "tier",
            **{f"{tier}-size": size for tier, size in plan.tiers.items()},
        }
        words = [f"--{flag}={value}" for flag, value in flags.items()]
        self.command = [*inside(place.namespace), args.binary, "agent", *words, *plan.fleet.agent_flags]

    def prepare(self):
        if not self.pid:
            self.memory.mkdir(parents=True, exist_ok=True)
            self.start([*HELD, *self.command], subprocess.PIPE)

    def ensure_running(self):
        with self.lock:
            if self.child and self.child.stdin and self.child.poll() is None:
                release(self.child)
            elif not self.pid:
                self.memory.mkdir(parents=True, exist_ok=True)
                self.start(self.command)

    def power_off(self, keep_disk):
        self.kill()
        for reader in self.readers:
            kill_group(reader)
        for folder in [self.memory] if keep_disk else [self.memory, self.disk]:
            erase(folder)

    def is_ready(self):
        if not self.pid:
            raise RuntimeError(f"the agent of {self.node.name} has ended:\n{self.log.read_text()[-2000:]}")
        return get(f"{self.metrics_url}/readyz")[0] == 200

    def begin_phase(self) -> None:
        self.log_offset = self.log.stat().st_size if self.log.exists() else 0

    def phase_log(self) -> bytes:
        return self.log.read_bytes()[self.log_offset :] if self.log.exists() else b""

    def planners(self) -> dict[str, str]:
        """By scope, whom it has last followed in this phase."""
        return dict(re.findall(FOLLOWING + FOLLOWING_FIELDS, self.phase_log().decode(errors="replace")))

    def plans_for_fleet(self) -> bool:
        return self.planners().get("fleet") == f"{self.place.address}:{self.place.port}"

    def counters(self):
        """Nothing, if the agent is not up."""
        lines = get(f"{self.metrics_url}/metrics")[1].decode().splitlines() if self.pid else []
        rows = [line.rsplit(" ", 1) for line in lines if "_total" in line and not line.startswith("#")]
        return {name.removeprefix(METRIC_PREFIX): float(value) for name, value in rows}


def erase(folder):
    """With any gates that are mounted there, which then end."""
    with open("/proc/mounts") as mounts:
        for point in [line.split()[1] for line in mounts if " fuse.chainload " in line]:
            if point.startswith(f"{folder}/"):
                subprocess.run(["umount", "--lazy", "--no-canonicalize", "--quiet", point])
    subprocess.run(["chattr", "-Rf", "-i", folder])
    shutil.rmtree(folder, ignore_errors=True)
