"""`run --on-change` and `--release-when-ready`, which begin and end leases under a running command."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import Agent, Cluster, known_bug, make_mutable, require, wait_until

import chainload

BYTES = 3_000_000
# Says where its model is. It is ready once it has read a line, and then does as each further line says.
ENGINE = """
import http.server, mmap, os, socket, sys, threading
path = sys.argv[1] + "/weights"
print(path, flush=True)
exec(input())
server = http.server.HTTPServer(("", 0), http.server.SimpleHTTPRequestHandler, bind_and_activate=False)
server.socket = socket.socket(fileno=int(sys.argv[2]))
threading.Thread(target=server.serve_forever, daemon=True).start()
for line in sys.stdin:
    exec(line)
"""


def leased(agent: Agent) -> set[str]:
    versions = json.loads(agent.command("ls", "--json", check=True).stdout)
    return {it["model"] for it in versions if it["leased"]}


class Follower:
    """Its command notes each call, and fails for a version that has a file named `bad`."""

    def __init__(self, cluster: Cluster, *command: str, then: str = "true", **flags: object) -> None:
        self.cluster, self.agent, self.log = (
            cluster,
            cluster.add_agent(**flags),
            cluster.dir / "log",
        )
        self.log.touch()
        self.first = self.publish()
        self.tag(self.first)
        hook = f'test -s {{}}/weights && echo "$CHAINLOAD_MODEL" >> {self.log} && test ! -e {{}}/bad'
        words = ["m:prod", "--on-change", f"{hook} && {then}", "--poll-interval=100ms", "--"]
        self.run = self.agent.spawn(
            "run", *words, *(command or ["sh", "-c", "echo; cat"]), stderr=subprocess.PIPE
        )
        self.said = self.run.stdout.readline()

    def publish(self, *others: str) -> str:
        (folder := self.cluster.store / os.urandom(4).hex()).mkdir()
        for name, size in [("weights", BYTES), *((it, 1) for it in others)]:
            (folder / name).write_bytes(os.urandom(size))
        return self.cluster.index(folder)

    def tag(self, ref: str) -> None:
        self.cluster.command("tag", ref, "prod", "--store", self.cluster.store, check=True)

    def calls(self) -> list[str]:
        return self.log.read_text().split()

    def move_to(self, ref: str) -> None:
        self.tag(ref)
        wait_until(lambda: self.calls()[-1:] == [ref] and leased(self.agent) == {ref})


def test_a_tag_and_its_rollback_are_followed_through_a_restart_of_the_agent(cluster: Cluster) -> None:
    follower = Follower(cluster)
    follower.move_to(second := follower.publish())
    follower.agent.kill()
    follower.agent.start()
    follower.move_to(follower.first)
    assert follower.calls() == [second, follower.first]
    follower.run.stdin.close()
    assert follower.run.wait() == 0 and not leased(follower.agent)


def test_after_a_failure_both_versions_stay_and_room_for_two_is_enough(cluster: Cluster) -> None:
    follower = Follower(cluster, ram_size="8MB")
    follower.tag(bad := follower.publish("bad"))
    wait_until(lambda: len(follower.calls()) >= 2)
    assert leased(follower.agent) == {follower.first, bad}
    follower.move_to(good := follower.publish())
    assert follower.calls()[-3:] == [bad, follower.first, good]


@pytest.mark.usefixtures("gates")
def test_a_version_that_needs_a_gate_is_not_followed(cluster: Cluster) -> None:
    follower = Follower(cluster, ram_size="10MB", accel_size="10MB", accel_dir=cluster.dir / "accel")
    follower.tag(cluster.publish("m", {f"{it}.bin": os.urandom(1_500_000) for it in "abcdefgh"}))
    assert "lies in two memory tiers" in next(it for it in follower.run.stderr if "warning" in it)
    assert not follower.calls()


@pytest.mark.usefixtures("gates")
@pytest.mark.parametrize("is_evicted", [True, False])
def test_a_spread_version_is_followed_once_one_tier_has_room(cluster: Cluster, is_evicted: bool) -> None:
    follower = Follower(cluster, ram_size="7MB", accel_size="7MB", accel_dir=cluster.dir / "accel")
    agent, other = follower.agent, cluster.publish("other", {"weights": os.urandom(5_000_000)})
    second = cluster.publish("m", {"weights": os.urandom(BYTES), "more": os.urandom(1_500_000)})
    with chainload.open(other, socket=agent.socket):
        follower.tag(second)
        assert "lies in two memory tiers" in next(it for it in follower.run.stderr if "warning" in it)
    wait_until(lambda: agent.command("evict", other).returncode == 0)
    if is_evicted:
        wait_until(lambda: follower.calls() or agent.command("evict", second).returncode == 0)
        return wait_until(lambda: follower.calls() == [second])
    # Six more tries take 6 s, so the last of them begins after the room was made.
    said = (it for it in follower.run.stderr if "warning" in it or "has taken" in it)
    with known_bug("D44", "lies in two memory tiers"):
        for _ in range(6):
            if "has taken" in (last := next(said)):
                break
        assert follower.calls() == [second], last


def test_a_later_version_is_kept_for_what_outlives_run(cluster: Cluster) -> None:
    follower = Follower(cluster, "sh", "-c", "exec 3<&0; echo; cat <&3 & exit")
    follower.move_to(second := follower.publish())
    follower.run.kill()
    follower.run.wait()
    assert follower.agent.command("evict", second).returncode == 76
    follower.run.stdin.close()
    wait_until(lambda: not leased(follower.agent))


def test_a_tag_that_moves_during_every_load_is_followed(cluster: Cluster) -> None:
    follower = Follower(cluster, max_storage_rate="1MB", ram_size="100MB")
    versions = [follower.publish() for _ in range(20)]
    for ref in versions:
        follower.tag(ref)
        time.sleep(1)
        if follower.calls():
            break
    assert follower.calls(), "every load was given up"
    wait_until(lambda: follower.calls()[-1] == ref)


def test_a_rollback_to_a_cached_version_waits_for_no_load(cluster: Cluster) -> None:
    follower = Follower(cluster, max_storage_rate="1MB")
    follower.move_to(second := follower.publish())
    for _ in range(2):
        follower.tag(slow := cluster.publish("m", {"weights": os.urandom(10 * BYTES)}))
        wait_until(lambda ref=slow: ref in follower.agent.command("status", "--json").stdout)
    follower.move_to(follower.first)
    assert follower.calls() == [second, follower.first]


def test_a_change_may_wait_for_its_own_orphan(cluster: Cluster) -> None:
    wait = "pid=$(sleep .5 >/dev/null & echo $!) && while kill -0 $pid; do sleep .1; done"
    follower = Follower(cluster, then=wait)
    follower.move_to(follower.publish())


@pytest.mark.parametrize("change", ["sleep 60 | cat", "timeout 60 sleep 60", "(setsid sleep 60 &); sleep 60"])
@pytest.mark.parametrize("end", [0, 1, -signal.SIGTERM, -signal.SIGKILL])
def test_a_change_that_is_under_way_ends_with_the_engine(cluster: Cluster, end: int, change: str) -> None:
    follower = Follower(cluster, "sh", "-c", f"echo; read line; exit {end}", then=change)
    follower.tag(follower.publish())
    wait_until(follower.calls)
    if change != "sleep 60 | cat":
        time.sleep(0.2)  # Or it would be killed before it has left its process group.
    if end < 0:
        follower.run.send_signal(-end)
        follower.run.wait()
    # Every process of the change has this pipe for its standard error.
    follower.run.communicate(timeout=30)
    assert follower.run.returncode == end
    wait_until(lambda: not leased(follower.agent))


@pytest.mark.parametrize("moves", [0, 2])
def test_a_worker_keeps_just_its_version_if_run_and_its_keeper_are_killed(
    cluster: Cluster, moves: int
) -> None:
    follower = Follower(cluster, "sh", "-c", "exec 3<&0; cat <&3 & echo $PPID; wait")
    ref, keeper = follower.first, int(follower.said)
    for _ in range(moves):
        follower.move_to(ref := follower.publish())
    for blow in signal.SIGSTOP, signal.SIGKILL:
        for pid in keeper, follower.run.pid:
            os.kill(pid, blow)
    follower.run.wait()
    assert follower.agent.command("evict", ref).returncode == 76 and leased(follower.agent) == {ref}
    follower.run.stdin.close()
    wait_until(lambda: not leased(follower.agent))


def test_a_later_version_that_is_changed_ends_the_command(cluster: Cluster) -> None:
    follower = Follower(cluster, "sh", "-c", "dirname {}; cat")
    follower.move_to(second := follower.publish())
    spoil(Path(follower.said.strip(), second.split("@")[1], "weights"))
    assert follower.run.wait() == 65


def spoil(file: Path) -> None:
    make_mutable(file.parent)
    file.chmod(0o644)
    with file.open("r+b") as opened:
        opened.write(b"another model")


def start_engine(agent: Agent, ref: str) -> tuple[subprocess.Popen[str], Path]:
    with socket.create_server(("127.0.0.1", 0)) as port:
        flags = [f"--ready-url=http://127.0.0.1:{port.getsockname()[1]}/", "--release-when-ready", "--"]
        words = [sys.executable, "-c", ENGINE, "{}", str(port.fileno())]
        run = agent.spawn("run", ref, *flags, *words, pass_fds=[port.fileno()], stderr=subprocess.PIPE)
    return run, Path(run.stdout.readline().strip())


def tell(run: subprocess.Popen[str], code: str) -> None:
    print(code, file=run.stdin, flush=True)


@pytest.mark.parametrize(
    ("use", "end"),
    [
        ("file = open(path)", "file.close()"),
        ("os.chdir(sys.argv[1])", "os.chdir('/')"),
        (
            "import ctypes as c; libc = c.CDLL(None); libc.mmap.restype = c.c_void_p; file = open(path);"
            "at = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0); file.close()",
            "libc.munmap(c.c_void_p(at), 4096)",
        ),
    ],
    ids=["open", "inside", "mapped"],
)
def test_the_lease_ends_once_the_engine_is_ready_and_uses_no_file(
    cluster: Cluster, use: str, end: str
) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {"weights": os.urandom(BYTES)})
    run, file = start_engine(agent, ref)
    time.sleep(0.5)
    assert leased(agent) == {ref}, "it is not ready"
    tell(run, use)
    assert any("keeps its lease while process" in line for line in run.stderr)
    assert leased(agent) == {ref}
    tell(run, end)
    wait_until(lambda: agent.command("evict", ref).returncode == 0)
    wait_until(lambda: not file.exists())
    time.sleep(0.5)
    run.stdin.close()
    assert run.wait() == 0


def test_the_lease_stays_while_an_engine_whose_first_thread_has_ended_uses_a_file(cluster: Cluster) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {"weights": os.urandom(BYTES)})
    run, _ = start_engine(agent, ref)
    tell(
        run,
        "import ctypes, time; file = open(path); threading.Thread(target=lambda: ("
        "list(iter(lambda: time.sleep(0.01) or ') Z ' in open('/proc/self/stat').read(), True)),"
        "http.server.SimpleHTTPRequestHandler(*socket.socket(fileno=int(sys.argv[2])).accept(), None),"
        "input(), file.close(), input(), os._exit(0))).start(); ctypes.CDLL(None).pthread_exit(0)",
    )
    assert "keeps its lease while process" in next(it for it in run.stderr if "is ready" in it)
    tell(run, "close it")
    wait_until(lambda: not leased(agent))
    tell(run, "end")
    assert run.wait() == 0


@pytest.mark.parametrize(
    ("limit", "flags"),
    [("200", ["--on-change=true"]), ("200", ["--release-when-ready", "--ready-url=http://127.0.0.1:1"])],
)
def test_a_users_servers_may_have_more_leases_between_them_than_each_has_descriptors(
    cluster: Cluster, limit: str, flags: list[str]
) -> None:
    """The kernel exempts root, and counts by user. So these have one that no other test has."""
    require("root", os.geteuid() == 0)
    cluster.dir.chmod(0o755)
    agent, ref = cluster.add_agent(socket_mode=666), cluster.publish("m", {"w": b"weights"})
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    others = [f"--with=l{it}={cluster.publish(f'l{it}', {'w': bytes([it])})}" for it in range(31)]
    user = 3_000_000 + os.getpid()
    launcher = [
        "prlimit",
        f"--nofile={limit}",
        "setpriv",
        f"--reuid={user}",
        f"--regid={user}",
        "--clear-groups",
        "--inh-caps=+dac_override",  # The binary may lie in a private folder.
        "--ambient-caps=+dac_override",
    ]
    for _ in range(9):
        run = agent.spawn(
            "run", "m:prod", *others, *flags, "--", "sh", "-c", "ulimit -n; cat", launcher=launcher
        )
        assert run.stdout.readline() == "200\n"


def test_gc_keeps_the_version_of_an_engine_that_has_released_it(cluster: Cluster) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {"weights": os.urandom(BYTES)})

    def would_keep() -> bool:
        words = ["--keep=0", "--grace=0s", "--single-agent", "--dry-run", "--json", "--store", cluster.store]
        return "in_use" in agent.command("gc", *words, check=True).stdout

    run, _ = start_engine(agent, ref)
    tell(run, "pass")
    wait_until(lambda: agent.command("evict", ref).returncode == 0)
    assert would_keep()
    run.send_signal(signal.SIGSTOP)
    agent.kill()
    agent.start()
    is_kept = would_keep()
    run.send_signal(signal.SIGCONT)
    assert is_kept
    run.stdin.close()
    assert run.wait() == 0
    wait_until(lambda: not would_keep())


def test_a_released_version_is_not_evicted_while_a_file_of_it_is_mapped(cluster: Cluster) -> None:
    agent = cluster.add_agent(ram_size=BYTES * 3 // 2)
    ref, other = (cluster.publish(name, {"weights": os.urandom(BYTES)}) for name in ("m", "other"))
    run, file = start_engine(agent, ref)
    tell(run, "pass")
    wait_until(lambda: not leased(agent))
    tell(
        run,
        "f = open(path); it = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ); f.close(); print(flush=True)",
    )
    run.stdout.readline()
    assert agent.command("run", other, "--no-wait", "--", "true").returncode == 75
    assert agent.command("evict", ref).returncode == 76 and file.exists()
    tell(run, "it.close()")
    agent.command("run", other, "--", "true", check=True)
    run.stdin.close()
    assert run.wait() == 0


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["m:prod", "--release-when-ready"], "needs --ready-url"),
        (["m:prod", "--on-change= "], "is empty"),
        (["m@" + "a" * 64, "--on-change=true"], "as NAME:TAG"),
        (["m:prod", "--on-change=true", "--follow"], "only one of"),
    ],
)
def test_flags_that_cannot_work_are_refused(cluster: Cluster, words: list[str], cause: str) -> None:
    run = cluster.command("run", *words, "--", "true")
    assert run.returncode == 2 and cause in run.stderr
