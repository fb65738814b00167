"""Real agents in racks, a real etcd, and the store."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time

from rig import etcd
from rig.models import MIB, Models
from rig.network import ETCD, Network
from rig.record import wait_until
from rig.store import Store

ETCD_URL = f"http://{ETCD}:2379"
MOST_AGENTS = 12
TIERS = ("accel", "ram", "disk")
# MiB in each tier, for versions of 6 MiB: room for one or two in memory, whole or spread.
SHAPES = [(0, 15, 0), (8, 8, 26), (0, 8, 30), (4, 12, 14), (15, 0, 20), (4, 5, 0), (0, 15, 30)]
ROOMY = (0, 2048, 2048)  # Nothing need be evicted.


class Cluster:
    def __init__(self, binary, next_binary, work, logs, record, rng, most_agents=MOST_AGENTS, shape=None):
        self.binary, self.next_binary, self.work, self.logs, self.record = binary, next_binary, work, logs, record
        self.network = Network()
        self.store = Store(work / "store", record)
        self.models = Models(binary, work / "store", record, rng)
        self.loads = []
        self.guests = []
        (work / "secret").write_text(rng.randbytes(32).hex())
        (work / "secret").chmod(0o600)
        self.start_etcd()
        count = rng.randint(2, 4)
        racks = [rng.randint(2, most_agents // count) for _ in range(count)]
        places = [(rack, slot) for rack, size in enumerate(racks) for slot in range(size)]
        shapes = SHAPES[:3] + [rng.choice(SHAPES) for _ in places[3:]]
        rng.shuffle(shapes)
        self.nodes = [Node(self, *place, shape or drawn) for place, drawn in zip(places, shapes)]
        threading.Thread(target=self.watch, daemon=True).start()

    def start_etcd(self):
        urls = ["--listen-client-urls", ETCD_URL, "--advertise-client-urls", ETCD_URL]
        is_new = not (self.work / "etcd").exists()
        with open(self.logs / "etcd.log", "a") as log:
            self.etcd = subprocess.Popen(["etcd", "--data-dir", self.work / "etcd", *urls], stdout=log, stderr=log)
        # One that is killed before it has elected itself for the first time never starts again.
        if is_new and not wait_until(lambda: etcd.is_healthy(ETCD_URL), 60):
            raise TimeoutError("a new etcd has not elected itself within a minute")

    @contextlib.contextmanager
    def guest(self, shape=(0, 32, 0), rack=9, user=0, **flags):
        """A new agent for one case. Its flags replace the usual ones, and None leaves one out."""
        gate = None
        if user:
            socket = flags["gate_socket"] = self.work / f"gate-{len(self.guests)}.sock"
            gate = subprocess.Popen([self.binary, "gate", f"--user={user}", f"--gate-socket={socket}"])
            wait_until(socket.exists, 60)
        node = Node(self, rack, 20 + len(self.guests), shape, flags, user)
        self.guests.append(node)
        node.wait_until_up()
        yield node
        node.kill_readers()
        node.stop(signal.SIGTERM)
        if gate:
            gate.kill()
            gate.wait()
        etcd.dismiss(ETCD_URL, node)  # It may have been killed, or unable to tell etcd.

    def wait_until_whole(self, nodes=None):
        """Waits until every node answers the fleet's status, which also names those that are stopped."""
        nodes = nodes or self.nodes

        def whole():
            status = nodes[0].ask("status", "--json").stdout
            answered = {it["member"]["node"] for it in json.loads(status)["nodes"]} if status else set()
            return all(node.name in answered for node in nodes)

        self.record.add("expect", what="every agent joins the fleet", wanted=True, got=wait_until(whole, 90))

    def watch(self):
        """Samples the tiers, notices agents that die unasked, and notes when the machine itself stalls."""
        while True:
            for node in self.nodes + [guest for guest in self.guests if guest.agent]:
                before = time.monotonic()
                time.sleep(0.04)
                if (late := time.monotonic() - before - 0.04) > 0.25:
                    self.record.add("stall", seconds=round(late, 2))
                node.inspect()


class Node:
    def __init__(self, cluster, rack, slot, shape, flags=None, user=0):
        self.cluster, self.record, self.flags = cluster, cluster.record, flags or {}
        self.name, self.rack, self.ip = f"r{rack}n{slot}", f"rack{rack}", f"10.201.{rack}.{slot + 1}"
        self.caps = {tier: int(size * MIB) for tier, size in zip(TIERS, shape)}
        self.home = cluster.work / self.name
        self.socket = self.home / "agent.sock"
        self.agent, self.user, self.binary = None, user, cluster.binary
        self.struck = False  # A fault has this node to itself.
        self.takes_loads = True
        self.noticing, self.log_offset = threading.Lock(), 0
        self.peaks = dict.fromkeys(TIERS, 0)
        for tier in TIERS:
            (self.home / tier).mkdir(parents=True)
        for folder in (self.home, *self.home.iterdir()):
            os.chown(folder, user, user)
        cluster.network.plug(self)
        self.record.add("node", name=self.name, rack=self.rack, ip=self.ip, caps=self.caps, home=str(self.home))
        self.start()

    def restart_with(self, **flags):
        self.stop(signal.SIGTERM)
        self.flags = flags
        self.start()

    def command(self, **overrides):
        cluster = self.cluster
        flags = {"node": self.name, "domain": self.rack, "listen": f"{self.ip}:7400", "socket": self.socket}
        flags |= {"store": cluster.store.url, "etcd": ETCD_URL, "secret_file": cluster.work / "secret"}
        flags |= {"socket_mode": "666"}
        for tier, cap in self.caps.items():
            flags |= {f"{tier}_dir": self.home / tier, f"{tier}_size": cap}
        flags |= self.flags | overrides
        flags = {f"--{flag.replace('_', '-')}": value for flag, value in flags.items() if value is not None}
        words = [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]
        identity = [f"--setuid={self.user}", f"--setgid={self.user}"] if self.user else []
        return ["nsenter", f"--net=/run/netns/{self.name}", *identity, self.binary, "agent", *words]

    def start(self, env=None):
        with open(self.cluster.logs / f"{self.name}.log", "a", buffering=1) as log:
            log.write(f"--- started at t={self.record.now()}\n")
            env = os.environ | {"CHAINLOAD_ALLOW_VOLATILE_PINS": "true"} | (env or {})  # Its disk is a scratch folder.
            self.agent = subprocess.Popen(self.command(), stdout=log, stderr=log, env=env)

    def wait_until_up(self):
        wait_until(lambda: self.ask("ls").returncode == 0, 60)

    def stop(self, how=signal.SIGKILL):
        agent, self.agent = self.agent, None
        if agent:
            agent.send_signal(how)
            ended = wait_until(lambda: agent.poll() is not None, 60)
            self.record.add("expect", what=f"{self.name} exits on {how.name}", wanted=True, got=ended)
            agent.kill()

    def signal(self, number):
        if agent := self.agent:
            agent.send_signal(number)

    def power_off(self):
        self.takes_loads = False
        self.kill_readers()
        self.stop()
        self.wipe("accel")
        self.wipe("ram")

    def power_on(self):
        self.start()
        self.takes_loads = True

    def kill_readers(self):
        for load in self.cluster.loads:
            if load.node is self:
                load.kill()

    def gates(self):
        with open("/proc/mounts") as mounts:
            points = [line.split()[1] for line in mounts if " fuse.chainload " in line]
        return [point for point in points if point.startswith(f"{self.home}/")]

    def wipe(self, tier):
        for point in self.gates():
            if point.startswith(f"{self.home / tier}/"):
                subprocess.run(["umount", "--lazy", "--no-canonicalize", "--quiet", point])
        subprocess.run(["chattr", "-Rf", "-i", self.home / tier])
        shutil.rmtree(self.home / tier)
        (self.home / tier).mkdir()

    def ask(self, *words, seconds=20, **identity):
        command = ["timeout", str(seconds), self.cluster.binary, *words, "--socket", self.socket]
        return subprocess.run(command, capture_output=True, text=True, **identity)

    def begin(self, *words):
        command = [self.cluster.binary, *words, "--socket", self.socket]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def versions(self):
        listed = json.loads(self.ask("ls", "--json").stdout or "[]")
        return {entry["model"]: entry for entry in listed}

    def has(self, version):
        return self.versions().get(version.ref, {}).get("ready", False)

    def bytes_held(self, version, tier="ram"):
        return self.versions().get(version.ref, {"tiers": {}})["tiers"].get(tier, 0)

    def describe(self):
        self.record.add("evidence", node=self.name, ls=self.ask("ls").stdout, status=self.ask("status").stdout)

    def evict(self, ref):
        since = self.record.now()
        code = self.ask("evict", ref).returncode
        self.record.add("evict", since=since, node=self.name, ref=ref, code=code)
        return code

    def files(self, tier):
        paths = (os.path.join(folder, name) for folder, _, names in os.walk(self.home / tier) for name in names)
        return sorted(
            path for path in paths if "/gates/" not in path and os.path.isfile(path) and not os.path.islink(path)
        )

    def notice_trouble(self):
        """Records a death that nobody asked for, and any panic since the last look."""
        with self.noticing, open(self.cluster.logs / f"{self.name}.log", "rb") as log:
            agent = self.agent
            if agent and agent.poll() is not None and agent is self.agent:
                self.record.add("agent_died", node=self.name, code=agent.returncode)
                self.agent = None
            log.seek(self.log_offset)
            lines = log.read().rpartition(b"\n")[0]
            self.log_offset += len(lines)
            for line in lines.decode(errors="replace").splitlines():
                if "panicked" in line:
                    self.record.add("panic", node=self.name, line=line)

    def inspect(self):
        self.notice_trouble()
        for tier in TIERS:
            # Only what is there on both of two passes was certainly there all at once.
            first, second = blocks(self.files(tier)), blocks(self.files(tier))
            used = sum(min(size, second.get(inode, 0)) for inode, size in first.items())
            if used > self.peaks[tier]:
                self.peaks[tier] = used
                self.record.add("usage", node=self.name, tier=tier, bytes=used)


def blocks(paths):
    sizes = {}
    for path in paths:
        try:
            stat = os.lstat(path)
        except FileNotFoundError:
            continue
        sizes[stat.st_ino] = stat.st_blocks * 512
    return sizes
