"""In a directory, a command that is paused after its last look heeds what came meanwhile."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from checks import assert_fails, load, read_folder
from conftest import BINARY, Cluster, wait_until
from test_tags import tag

FILES = {"config": b"small", "weights": b"the largest"}

# Runs $MEANWHILE before a file whose path has $PAUSED_AT is renamed or, if it is a draft, closed.
# If that succeeds, $PAUSE seconds have passed.
PAUSE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static _Atomic int is_over;
__attribute__((constructor)) static void name_process(void) {
    char pid[16];
    snprintf(pid, sizeof pid, "%d", getpid());
    setenv("PAUSED", pid, 0);
}
static void pause_at(const char *path) {
    if (!is_over && strstr(path, getenv("PAUSED_AT")))
        is_over = !system("LD_PRELOAD= sh -ec \"$MEANWHILE\" >&2");
}
int rename(const char *from, const char *to) {
    pause_at(from);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
int close(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strchr(path, '#')) pause_at(path);
    return syscall(SYS_close, fd);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (is_over && clock == CLOCK_REALTIME) now->tv_sec += atoi(getenv("PAUSE"));
    return outcome;
}
"""


def run_paused(
    cluster: Cluster, *argv: str | Path, at: str, meanwhile: str, seconds: int = 0
) -> subprocess.CompletedProcess[str]:
    library = cluster.dir / "pause.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=PAUSE.encode(), check=True)
    env = {
        "LD_PRELOAD": library,
        "PAUSED_AT": at,
        "MEANWHILE": f"{meanwhile}; echo resumed",
        "PAUSE": seconds,
    }
    env |= {"CL": BINARY, "CHAINLOAD_STORE": cluster.store}
    outcome = cluster.command(*argv, env=os.environ | {name: str(it) for name, it in env.items()})
    assert "resumed" in outcome.stderr, outcome
    return outcome


def retire(cluster: Cluster, ref: str) -> list[str]:
    """Gives the command that frees it."""
    record = cluster.store / ".chainload/versions" / ref
    record.write_text(json.dumps(json.loads(record.read_text()) | {"retired_unix_seconds": 1}))
    return ["gc", "--keep=0", "--delete-files"]


def move_config_aside(folder: Path) -> None:
    """As 0.3.0's `gc` left it when killed. The name has the start of the BLAKE3 hash of `config`."""
    (folder / "config").rename(folder / f".chainload-b756e64ea90c4036{0:016}")


def test_the_last_write_of_a_tag_hides_no_rollback_by_hand(cluster: Cluster) -> None:
    old = cluster.publish("m", FILES)
    cluster.publish("next", {"weights": b"newer"})
    new, head = cluster.index("next"), cluster.store / ".chainload/tags/m@prod"
    tag(cluster, old, cluster.store)
    meanwhile = f"[ $($CL resolve m:prod) = {new} ]; echo {old[2:]} >{head}"
    assert_fails(run_paused(cluster, "tag", new, "prod", at="m@prod@moves#", meanwhile=meanwhile), 0)
    assert_fails(cluster.command("resolve", "m:prod", "--store", cluster.store), 2, "in doubt")
    assert not list(cluster.store.rglob("*#*"))


@pytest.mark.parametrize("by_hand", [False, True])
def test_a_restore_puts_back_what_an_ended_gc_had_moved_aside(cluster: Cluster, by_hand: bool) -> None:
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    gc = [*retire(cluster, ref), "--socket", agent.socket, "--store", cluster.store]
    agent.command("run", ref, "--", "true", check=True)
    move_config_aside(cluster.store / "m")
    assert_fails(cluster.command(*gc, *["--restore", ref] * by_hand), 0)
    assert read_folder(cluster.store / "m") == FILES


@pytest.mark.parametrize("mark", [".closed-", ".freed-"])
@pytest.mark.parametrize("command", ["run {} --socket {} -- true", "tag {} prod"])
def test_a_load_or_a_tag_just_before_a_mark_keeps_its_version(
    cluster: Cluster, mark: str, command: str
) -> None:
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    gc = [*retire(cluster, ref), "--grace=0s", "--socket", agent.socket]
    said = run_paused(cluster, *gc, at=mark, meanwhile="$CL " + command.format(ref, agent.socket)).stdout
    assert ("kept: tagged" if "tag" in command else "restored: in use") in said
    assert load(cluster.add_agent(), ref) == FILES


@pytest.mark.parametrize("mark", [".closed-", ".freed-"])
def test_a_mark_that_is_hours_late_undoes_no_publish(cluster: Cluster, mark: str) -> None:
    ref = cluster.publish("m", FILES)
    gc = [*retire(cluster, ref), "--without-fleet"]
    meanwhile = f"$CL publish m --name m --chunk-size 256KiB | grep {ref}"
    run_paused(cluster, *gc, at=mark, meanwhile=meanwhile, seconds=7200)
    assert load(cluster.add_agent(), ref) == FILES


def test_gc_does_not_wait_at_each_folder_for_a_node_that_is_excused(cluster: Cluster) -> None:
    agent, frozen = cluster.add_agent(), cluster.add_agent()
    wait_until(lambda: agent.command("status").stdout.startswith("2 nodes"))
    for step in range(20):
        gc = retire(cluster, cluster.publish(f"m{step}", {"weights": bytes([step])}))
    frozen.process.send_signal(signal.SIGSTOP)
    assert (
        agent.command(*gc, "--grace=0s", "--at-least=50%", "--store", cluster.store, timeout=100).returncode
        == 0
    )
    assert "@" not in cluster.command("versions", "--store", cluster.store, check=True).stdout


def test_the_grace_goes_by_the_stores_clock(cluster: Cluster) -> None:
    ref, gc = cluster.publish("m", FILES), ["gc", "--keep=0", "--without-fleet", "--json"]
    for days, fate in [(-8, "retire"), (0, "wait"), (8, "wait")]:
        outcome = run_paused(cluster, *gc, at="", meanwhile="true", seconds=days * 86_400)
        assert [(it["model"], it["fate"]) for it in json.loads(outcome.stdout)] == [(ref, fate)]


def test_a_slow_clock_frees_nothing_before_its_own_time(cluster: Cluster) -> None:
    """That is all that a dry run can go by."""
    cluster.publish("m", FILES)
    gc = ["gc", "--keep=0", "--grace=0s", "--without-fleet", "--json"]
    for fate in "retire", "wait":
        outcome = run_paused(cluster, *gc, at="", meanwhile="true", seconds=-600)
        assert [it["fate"] for it in json.loads(outcome.stdout)] == [fate]
