"""What goes wrong around `run` does not hold up a model that is ready."""

import mmap
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from conftest import BINARY, make_mutable, require, wait_until
from traffic import leased

# Runs a command as another user, whose home is a FUSE mount that never answers. If it is told to, the
# mount's server first takes a request, which the kernel then lets no signal withdraw.
WITH_A_HUNG_HOME = """
import ctypes, os, struct, subprocess, sys, threading
home, takes_requests, binary, *words = sys.argv[1:]
fuse, mount = os.open("/dev/fuse", os.O_RDWR), ctypes.CDLL(None).mount
assert mount(b"x", home.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=1234,group_id=1234" % fuse) == 0
def serve():
    request = os.read(fuse, 1 << 20)
    os.write(fuse, struct.pack("<Ii8sII56x", 80, 0, request[8:16], 7, 31))
    os.read(fuse, 1 << 20)
if takes_requests:
    threading.Thread(target=serve, daemon=True).start()
program, user = os.open(binary, os.O_RDONLY), {"user": 1234, "group": 1234, "extra_groups": []}
assert mount(b"x", b"/tmp", b"tmpfs", 0, None) == 0
run = subprocess.Popen([f"/proc/self/fd/{program}", *words], pass_fds=[program], env={"HOME": home}, **user)
try:
    print(run.wait(20 if takes_requests else 90))
except subprocess.TimeoutExpired:
    print("it hangs")
    run.kill()
"""


def run_with_a_hung_home(cluster, flag, takes_requests=""):
    require("root", os.geteuid() == 0)
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    require("fuse", subprocess.run(["sh", "-c", ": <>/dev/fuse"]).returncode == 0)
    cluster.dir.chmod(0o755)
    (home := cluster.dir / "home").mkdir()
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent(socket_mode=666)
    agent.command("run", ref, "--", "true", check=True)
    words = [
        "run",
        ref,
        "--socket",
        agent.socket,
        flag.format(ref),
        "--compile-cache-wait=1",
        "--",
        "/bin/true",
    ]
    script = [sys.executable, "-c", WITH_A_HUNG_HOME, home, takes_requests, shutil.which(BINARY)]
    return subprocess.check_output(["unshare", "--mount", *script, *words], text=True).strip()


@pytest.mark.parametrize("flag", ["--early", "--compile-cache={}"])
def test_a_home_that_hangs_is_left_behind(cluster, flag):
    assert run_with_a_hung_home(cluster, flag) == "0"


def test_so_is_one_whose_server_has_taken_the_request(cluster):
    assert run_with_a_hung_home(cluster, "--compile-cache={}", takes_requests="yes") == "0"


def test_a_cache_is_copied_to_a_folder_that_is_named_by_a_descriptor(cluster, tmp_path):
    ref, cache = cluster.publish("m", {"w": b"weights"}), cluster.publish("c", {"k": b"kernel"})
    folder = os.open(tmp_path, os.O_RDONLY)
    try:
        flag = f"--compile-cache={cache}=/dev/fd/{folder}/cache"
        cluster.add_agent().command(
            "run", ref, flag, "--compile-cache-wait=60", "--", "true", pass_fds=[folder], check=True
        )
    finally:
        os.close(folder)
    assert (tmp_path / "cache/k").read_bytes() == b"kernel"


@pytest.mark.parametrize(("flags", "code"), [([], 0), (["--timeout=2"], 124)])
def test_a_log_that_nobody_reads_holds_up_neither_the_command_nor_the_exit(cluster, held, flags, code):
    ref, (reader, writer) = cluster.publish("m", {"w.safetensors": b"w"}), os.pipe()
    run = cluster.add_agent(store=held.url).spawn("run", ref, *flags, "--", "true", stderr=writer)
    os.read(reader, 1)
    with open(f"/proc/self/fd/{writer}", "wb", buffering=0) as filler:
        os.set_blocking(filler.fileno(), False)
        while filler.write(b"x"):
            pass
    if not code:
        held.release_all()
    assert run.wait(60) == code
    os.close(reader)
    os.close(writer)


@pytest.fixture
def waiting(cluster, held):
    """An agent, a run that has leased its model and waits for its compile cache, and the model's file."""
    ref, cache = cluster.publish("m", {"w": b"weights"}), cluster.publish("k", {"k.safetensors": b"k"})
    agent = cluster.add_agent(store=held.url)
    file = agent.command("run", ref, "--", "echo", "{}/w", check=True).stdout.strip()
    flags = ["--compile-cache", cache, "--compile-cache-wait=15", "--compile-cache-dir", cluster.dir / "copy"]
    run = agent.spawn("run", ref, *flags, "--", "cat", "{}/w", stderr=subprocess.PIPE)
    # A model that is cached already reports no stage, so its cache is asked for only once it is leased.
    wait_until(lambda: cache in agent.command("ls").stdout or run.poll() is not None)
    return agent, run, file


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_model_that_is_leased_starts_though_the_agent_fails_while_its_cache_is_awaited(waiting, fault):
    agent, run, _ = waiting
    agent.process.send_signal(fault)
    assert (run.wait(), run.stdout.read()) == (0, "weights")


@pytest.mark.parametrize("flag", ["--early", "--only=w"])
def test_so_does_one_that_is_still_arriving_or_only_a_part(gates, cluster, held, flag):
    ref = cluster.publish("m", {"w": b"weights", "late.safetensors": b"late"})
    cache, agent = cluster.publish("k", {"k.safetensors": b"k"}), cluster.add_agent(store=held.url)
    flags = [flag, f"--compile-cache={cache}={cluster.dir}/copy", "--compile-cache-wait=5"]
    run = agent.spawn("run", ref, *flags, "--", "cat", "{}/w")
    wait_until(lambda: (leased(agent) and cache in agent.command("ls").stdout) or run.poll() is not None)
    agent.kill()
    assert run.stdout.read(7) == "weights"


@pytest.mark.parametrize("is_mapped", [False, True])
def test_it_waits_for_the_agent_if_a_file_has_been_written_meanwhile(waiting, is_mapped):
    require("root", not is_mapped or os.geteuid() == 0)
    agent, run, file = waiting
    agent.kill()
    make_mutable(file)
    if is_mapped:
        # In tmpfs, a write to a page that has been read changes none of the file's times.
        with open(file, "r+b") as spoilt, mmap.mmap(spoilt.fileno(), 0) as mapping:
            mapping[:6] = mapping[:6].upper()
    else:
        os.chmod(file, 0o644)
        with open(file, "r+b") as spoilt:
            spoilt.write(b"spoilt")
    # On a crowded machine the command may have begun by now, and nothing can be asked of that.
    was_in_time = not select.select([run.stderr], [], [], 0)[0]
    run.stderr.readline()
    with suppress(subprocess.TimeoutExpired):
        run.wait(1)
    agent.start()
    assert run.communicate(timeout=60)[0] == "weights" or not was_in_time


def install(cluster, place, launcher=()):
    """Copies a compile cache there, and returns its version."""
    ref, agent = cluster.publish("k", {"graphs/key/a.py": b"code"}), cluster.add_agent()
    flags = ["--compile-cache", ref, "--compile-cache-wait=60", "--compile-cache-dir", place]
    run = agent.spawn("run", ref, *flags, "--", "cat", place / "graphs/key/a.py", launcher=launcher)
    assert run.communicate()[0] == "code"
    return ref


def test_a_stopped_runs_draft_is_never_published_and_goes_once_it_is_old(cluster):
    place = cluster.dir / "place"
    old, young = (place / f".chainload-{digit * 32}" for digit in "ab")
    for draft in [old, young]:
        (draft / "graphs/key").mkdir(parents=True)
        (draft / "graphs/key/a.py").write_bytes(b"co")
    os.utime(old, (0, 0))
    ref = install(cluster, place)
    assert not old.exists() and young.exists()
    assert cluster.index(place, "--upload", name="k") == ref


def test_a_compile_cache_reaches_a_volume_below_its_place(cluster):
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    (volume := cluster.dir / "place/graphs").mkdir(parents=True)
    script = 'mount -t tmpfs volume "$0" && exec "$@"'
    install(cluster, volume.parent, launcher=["unshare", "--mount", "sh", "-c", script, volume])


# As on a slow mount.
SLOW_CLOSE = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int fd) {
    if ((fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY) usleep(200000);
    return syscall(SYS_close, fd);
}
"""


def with_slow_writes(cluster):
    library = cluster.dir / "close.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_CLOSE.encode(), check=True
    )
    return os.environ | {"LD_PRELOAD": str(library)}


def test_a_copy_that_is_late_follows_the_command_and_replaces_nothing(cluster):
    files = {f"graphs/{it:02}.py": b"code" for it in range(99)}
    ref, agent, place = cluster.publish("k", files), cluster.add_agent(), cluster.dir / "place"
    files |= {f"more/{it:03}.py": b"code" for it in range(300)}
    cache = cluster.publish("more", files)
    agent.command("run", cache, "--", "true", check=True)
    script = "cd $0 && mkdir graphs && printf own >graphs/07.py && "
    script += "until [ -e more ] && [ ! -e .chainload-* ]; do sleep 0.1; done"
    flags = [f"--compile-cache={cache}={place}", "--compile-cache-wait=5"]
    agent.command(
        "run", ref, *flags, "--", "sh", "-c", script, place, env=with_slow_writes(cluster), check=True
    )
    assert {name: (place / name).read_bytes() for name in files} == files | {"graphs/07.py": b"own"}


@pytest.mark.parametrize(("count", "timeout", "is_copied"), [(40, 100, True), (400, 15, False)])
def test_a_slow_copy_of_a_compile_cache_is_whole_or_absent_and_holds_nothing_up(
    cluster, count, timeout, is_copied
):
    files = {f"{it}.py": b"code" for it in range(count)} | {"large": os.urandom((2 << 20) + 1)}
    ref, agent, place = cluster.publish("k", files), cluster.add_agent(), cluster.dir / "place"
    agent.command("run", ref, "--", "true", check=True)
    flags = [
        "--compile-cache",
        ref,
        "--compile-cache-wait=5",
        "--compile-cache-dir",
        place,
        f"--timeout={timeout}",
    ]
    began = time.monotonic()
    agent.command("run", ref, *flags, "--", "true", env=with_slow_writes(cluster), check=True)
    assert {it.name: it.read_bytes() for it in place.iterdir() if it.is_file()} == (
        files if is_copied else {}
    )
    assert time.monotonic() - began < (6 if is_copied else 9), "the model is held up"
