"""Kills each of our processes at each step of an early start, while readers check all that they can open.

The steps here are the messages on the socket and the landing of each file. The cache's own tests kill the
agent between every two changes to a tier.
"""

import json
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import wait_until

from chainload._gate import opens_at_once

SHARDS = [f"deep/model-{n}.safetensors" for n in range(3)]
FILES = {"config.json": b"{}"} | {name: os.urandom(300_000) for name in SHARDS}
MESSAGES = ["load", "ready", "leased", "done", "wait"]
CASES = [(victim, step) for victim in ["agent", "run"] for step in MESSAGES + SHARDS]


def check(folder, truth, seen, may_wait=False):
    """Adds the files that open to `seen`, and fails on a wrong byte, a wrong listing or a file that went."""

    def listing(root):
        return sorted(
            os.path.relpath(f"{at}/{name}", root) for at, _, names in os.walk(root) for name in names
        )

    assert listing(folder) == listing(truth)
    for name in listing(truth):
        assert Path(folder, name).stat().st_size == Path(truth, name).stat().st_size
        if may_wait or opens_at_once(Path(folder, name)):
            assert Path(folder, name).read_bytes() == Path(truth, name).read_bytes()
            seen.add(name)
        else:
            assert name not in seen and name in SHARDS


class Proxy:
    """Stands between clients and the agent, and calls `on_step` before it passes on each message."""

    def __init__(self, path, agent, on_step):
        self.agent, self.on_step, self.pids = agent, on_step, {}
        # A client that tries again must not have the agent restarted twice at once.
        self.one_step = threading.Lock()
        self.listener = socket.create_server(str(path), family=socket.AF_UNIX)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client, agent = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            pid = struct.unpack("3i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            agent.connect_ex(str(self.agent.socket))
            for ends in [(client, agent), (agent, client)]:
                threading.Thread(target=self.pump, args=[*ends, pid], daemon=True).start()

    def pump(self, source, target, pid):
        with suppress(OSError):
            for line in source.makefile("rb"):
                message = json.loads(line)
                step = message.get("op") or message["event"]
                self.pids[step] = pid
                with self.one_step:
                    self.on_step(step)
                target.sendall(line)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(("victim", "fatal_step"), CASES)
def test_a_kill_costs_only_time(cluster, held, gates, victim, fatal_step):
    ref, truth = cluster.publish("llama", FILES), cluster.store / "llama"
    agent, killed = cluster.add_agent(store=held.url), threading.Event()
    folder = agent.dir / "ram/chainload-ram/names/llama" / ref.split("@")[1]

    def on_step(step):
        if step != fatal_step or killed.is_set():
            return
        if victim == "agent":
            agent.kill()
            agent.start()
        else:
            pid = proxy.pids["load"]
            os.kill(pid, signal.SIGKILL)
            with suppress(ChildProcessError):  # `has_landed` may have reaped it.
                os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        killed.set()

    def start():
        argv = ["run", ref, "--early", "--", sys.executable, __file__, "{}", truth]
        return agent.spawn(*argv, socket=cluster.dir / "proxy")

    def has_landed(name):
        """Reads from outside, so it also sees what a killed `run` has left, and then starts another."""
        nonlocal engine
        is_doomed = (victim, fatal_step) == ("run", "wait") and not killed.is_set()
        if engine.poll() == -signal.SIGKILL and victim == "run":
            engine = start()
        # A glob would follow the version's link, and so wait at the gate's entrance.
        root = folder.parents[2]
        leases = [it for name in os.listdir(root) if "." in name and (it := root / name / "lease").exists()]
        if not leases:
            return False
        # The gate takes whoever has this open for a reader. With no lock on it, it keeps nothing.
        with leases[0].open():
            return look(name, is_leased=proxy.pids.get("wait") == engine.pid and not is_doomed)

    def look(name, is_leased):
        if is_leased:
            check(folder, truth, seen)
            return name in seen
        # With no lease the gate may end at any time. What opens must still be right.
        for file, content in FILES.items():
            with suppress(OSError):
                if opens_at_once(folder / file):
                    assert (folder / file).read_bytes() == content
                    seen.add(file)
        return name in seen

    proxy, seen = Proxy(cluster.dir / "proxy", agent, on_step), set()
    engine = start()
    wait_until(lambda: has_landed("config.json") and "wait" in proxy.pids)
    wait_until(lambda: has_landed("config.json") and (killed.is_set() or fatal_step in SHARDS))
    for shard in SHARDS:
        held.release(shard)
        wait_until(lambda shard=shard: has_landed(shard))
        on_step(shard)
    assert has_landed(SHARDS[-1])
    assert killed.is_set()
    assert engine.stdout.readline() == f"whole {folder}\n"
    wait_until(lambda: agent.command("ls").returncode == 0)
    assert "leased" in agent.command("evict", ref, stderr=subprocess.PIPE).stderr
    engine.stdin.close()
    assert engine.wait() == 0


if __name__ == "__main__":
    seen = set()
    check(*sys.argv[1:], seen, may_wait=True)
    print("whole", sys.argv[1], flush=True)
    sys.stdin.read()
    check(*sys.argv[1:], seen)
