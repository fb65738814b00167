"""In a directory, a command that is paused after its last look heeds what came meanwhile."""

import json
import os
import subprocess
from pathlib import Path

from checks import assert_fails, load, read_folder
from conftest import BINARY, Cluster
from test_tags import resolve, tag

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


def test_a_load_just_before_the_first_deletion_keeps_its_version(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", FILES), cluster.add_agent(registry_dir=None)
    meanwhile = f"$CL run {ref} --socket={agent.socket} -- true"
    gc = run_paused(
        cluster, *retire(cluster, ref), "--socket", agent.socket, at="/m/config", meanwhile=meanwhile
    )
    assert read_folder(cluster.store / "m") == FILES
    assert gc.returncode == 0 and "restored: in use" in gc.stdout


def test_a_deletion_that_is_hours_late_undoes_no_publish(cluster: Cluster) -> None:
    ref = cluster.publish("m", FILES)
    meanwhile = "cd $CHAINLOAD_STORE; mv .chainload/sweeps/* .chainload/sweeps/1-old; $CL publish m --name=m"
    run_paused(
        cluster, *retire(cluster, ref), "--without-fleet", at="/m/config", meanwhile=meanwhile, seconds=7200
    )
    assert load(cluster.add_agent(), ref) == FILES


def test_the_last_write_of_a_tag_leaves_a_later_rollback_by_hand(cluster: Cluster) -> None:
    old = cluster.publish("m", FILES)
    cluster.publish("next", {"weights": b"newer"})
    new, head = cluster.index("next"), cluster.store / ".chainload/tags/m@prod"
    tag(cluster, old, cluster.store)
    meanwhile = f"[ $($CL resolve m:prod) = {new} ]; echo {old[2:]} >{head}"
    assert_fails(run_paused(cluster, "tag", new, "prod", at="m@prod#", meanwhile=meanwhile), 0)
    assert resolve(cluster, cluster.store) == old
    assert not list(cluster.store.rglob("*#*"))
