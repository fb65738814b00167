"""Code that is given `model.path` after `open(early=True)` never goes on without a late file, or hangs."""

import glob
import json
import os
import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import numpy
import pytest
from conftest import BINARY, wait_until
from safetensors.numpy import save

import chainload

SHARD = "unet/w.safetensors"
WEIGHTS = save({"w": numpy.arange(8)})
FILES = {"config.json": b"{}", "tokenizer/words": b"words", SHARD: WEIGHTS}
CONTAINER = ["unshare", "--pid", "--kill-child", "--mount-proc", "--propagation=slave"]
FILTERED = [sys.executable, Path(__file__).parents[2] / "crates/cli/tests/cluster/local/gates/forbid.py"]
# It may still read this Python and the cluster's folder, which may be closed to other users.
STRANGER = ["setpriv", "--reuid=61004", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]


@pytest.fixture
def ref(cluster):
    return cluster.publish("m", FILES)


@pytest.fixture
def ungated(cluster, held, ref):
    agent = cluster.add_agent(store=held.url, gate="off")
    with chainload.open(ref, socket=agent.socket, early=True) as model:
        yield model


def open_early(agent, ref, script, launcher=(), timeout=None):
    prelude = f"""
import chainload, multiprocessing, os, subprocess, sys, safetensors
earlier = multiprocessing.get_context("fork").Pool(1)
model = chainload.open("{ref}", socket="{agent.socket}", early=True, timeout={timeout})
shard = model.path / "{SHARD}"
print("opened")
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    reader = subprocess.Popen([*launcher, sys.executable, "-uc", prelude + script], text=True, **pipes)
    agent.children.append(reader)
    return reader


@pytest.fixture(params=["auto", "binds"])
def start(request, cluster, held, ref, gates):
    """Starts a Python that has opened the model early, through a gate, as `model`."""
    agent = cluster.add_agent(store=held.url, gate=request.param, socket_mode="666")

    def start(script, launcher=(), timeout=None):
        reader = open_early(agent, ref, script, launcher, timeout)
        assert reader.stdout.readline() == "opened\n"
        return reader

    return start


def fail_the_load(cluster, held):
    (cluster.store / "m" / SHARD).write_bytes(bytes(len(WEIGHTS)))
    held.release_all()


READS = {
    "joined": lambda path: (path / SHARD).read_bytes(),
    "opened": lambda path: open(path.joinpath("unet", "..", SHARD), "rb").read(),
    "as text": lambda path: Path(f"{path}/{SHARD}").read_bytes(),
    "copied": lambda path: Path(path, SHARD).read_bytes(),
    "pickled": lambda path: (pickle.loads(pickle.dumps(path)) / SHARD).read_bytes(),
    "resolved": lambda path: (path.resolve() / SHARD).read_bytes(),
    "globbed": lambda path: next(path.rglob("*.safetensors")).read_bytes(),
    "by a pattern": lambda path: Path(*glob.glob(str(path / "*/*.safetensors"))).read_bytes(),
    "by a template": lambda path: Path(str(path / "unet/{}.safetensors").format("w")).read_bytes(),
    "by a prefix": lambda path: Path(f"{path / 'unet/w'}.safetensors").read_bytes(),
    "beside another": lambda path: ((path / "config.json").parent / SHARD).read_bytes(),
    "beside its text": lambda path: Path(os.path.dirname(path / "config.json"), SHARD).read_bytes(),
    "above a folder": lambda path: Path(f"{path / 'tokenizer'}/../{SHARD}").read_bytes(),
    "natively": lambda path: subprocess.check_output(["cat", "w.safetensors"], cwd=path / "unet"),
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_with_no_gate_every_use_of_the_path_waits(ungated, held, read):
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(read, ungated.path)
        had_ended = wait([reading], timeout=0.2).done
        held.release_all()
        assert reading.result() == WEIGHTS and not had_ended


def test_with_no_gate_a_paths_own_methods_wait_only_for_what_lies_under_it(ungated):
    for model in ungated, pickle.loads(pickle.dumps(ungated)):
        assert isinstance(model.path, Path) and model.path / SHARD in {ungated.path / SHARD}
        assert (
            (model.path / "config.json").read_bytes() == model.wait_for("config.json").read_bytes() == b"{}"
        )
        assert (model.path / "tokenizer").is_dir()
        assert not (model.path / "other.json").exists()
        assert model.ref in repr(model) and not model.has_arrived(SHARD)


@pytest.mark.parametrize("folder_of", [os.path.dirname, lambda it: it.parent], ids=["text", "parent"])
def test_with_no_gate_nothing_looks_absent_beside_a_file_that_was_waited_for(ungated, held, folder_of):
    settings = ungated.wait_for("config.json")
    with ThreadPoolExecutor() as pool:
        looking = pool.submit(lambda: os.path.isfile(f"{folder_of(settings)}/{SHARD}"))
        wait([looking], timeout=0.2)
        held.release_all()
        assert looking.result()


def test_with_no_gate_a_failed_load_cannot_be_swallowed(cluster, ungated, held):
    fail_the_load(cluster, held)
    with pytest.raises(chainload.WeightsLost, match=SHARD), suppress(Exception):
        os.path.isfile(ungated.path / SHARD)


def test_a_reader_that_cannot_see_the_gate_waits_too(start, held):
    reader = start("print(os.path.isfile(shard))", launcher=["unshare", "--mount"])
    with pytest.raises(subprocess.TimeoutExpired):
        reader.wait(0.5)
    held.release_all()
    assert reader.stdout.read() == "True\n"


def test_through_a_gate_any_worker_sees_a_late_file_and_waits_for_it(start, held):
    reader = start("""
print(earlier.apply(os.path.getsize, [shard]), subprocess.call(["test", "-f", shard]))
print(safetensors.safe_open(shard, "numpy").keys())
""")
    assert reader.stdout.readline() == f"{len(WEIGHTS)} 0\n"
    held.release_all()
    assert (reader.stdout.read(), reader.wait()) == ("['w']\n", 0)


def test_a_reader_that_has_heard_of_a_failed_load_is_left_alone(cluster, start, held):
    reader = start("""
try:
    shard.read_bytes()
except chainload.WeightsLost as error:
    print(error)
subprocess.run(["sleep", "4"])
""")
    # A load may take long to fail.
    with pytest.raises(subprocess.TimeoutExpired):
        reader.wait(2.5)
    fail_the_load(cluster, held)
    assert SHARD in reader.stdout.read() and reader.wait() == 0


def test_so_is_one_that_waits_in_the_gate_for_a_second_attempt(cluster, start, held):
    reader = start(f"""
try:
    shard.read_bytes()
except chainload.WeightsLost:
    print("lost")
input()
chainload.open(model.ref, socket="{cluster.agents[0].socket}", early=True)
print(safetensors.safe_open(shard, "numpy").keys())
""")
    fail_the_load(cluster, held)
    assert reader.stdout.readline() == "lost\n"
    held.hold_again()
    (cluster.store / "m" / SHARD).write_bytes(WEIGHTS)
    print(file=reader.stdin, flush=True)
    with suppress(subprocess.TimeoutExpired):
        reader.wait(4)  # Twice what it takes to count as stuck.
    held.release_all()
    assert (reader.stdout.read(), reader.wait()) == ("['w']\n", 0)


STUCK = {
    "natively": "safetensors.safe_open(shard, 'numpy')",
    "in a worker": "earlier.apply(shard.read_bytes)",
    "later": "try: model.wait()\nexcept chainload.Error: os.system(f'sleep 1; cat {shard}')",
}


@pytest.mark.parametrize("read", STUCK.values(), ids=STUCK)
def test_one_that_waits_in_the_gate_for_a_failed_load_is_ended(cluster, start, held, read):
    reader = start(read)
    fail_the_load(cluster, held)
    said = reader.stdout.read()
    assert "will not come" in said and SHARD in said and reader.wait() == -signal.SIGKILL


@pytest.mark.parametrize("parent", ["os._exit(0)", "model.close(); os.wait(); os._exit(0)"])
def test_so_is_a_fork_whose_parent_has_done_with_the_model(cluster, start, held, parent):
    reader = start(f"""
earlier.terminate()
if os.fork():
    {parent}
os.closerange(3, 1000)
print()
{STUCK["natively"]}
""")
    assert reader.stdout.readline() == "\n"
    fail_the_load(cluster, held)
    assert "will not come" in reader.stdout.read() and reader.wait() == 0


@pytest.mark.parametrize("read", ["shard.read_bytes()", "model.wait()", STUCK["natively"]])
@pytest.mark.parametrize("start", ["auto"], indirect=True)
def test_the_timeout_of_an_early_open_bounds_the_whole_load(start, read):
    reader = start(read, timeout=20)
    assert "was not ready after" in reader.stdout.read() and reader.wait() != 0


def test_so_is_a_containers_first_process(cluster, held, ref, gates):
    """It opens early since the gate is in its container too."""
    gate = cluster.dir / "gate.sock"
    agent = cluster.add_agent(store=held.url, gate_socket=gate)
    first = f'{BINARY} gate --gate-socket=$0 --user=0 & until [ -S $0 ]; do sleep 0.01; done; exec "$@"'
    reader = open_early(agent, ref, STUCK["natively"], [*CONTAINER, "sh", "-c", first, gate])
    assert reader.stdout.readline() == "opened\n"
    fail_the_load(cluster, held)
    assert "will not come" in reader.stdout.read() and reader.wait() != 0


@pytest.mark.parametrize("launcher", [[*FILTERED, "refuse"], [*FILTERED, "kill"]])
def test_one_that_cannot_hold_the_gates_device_says_so_and_waits(cluster, held, ref, gates, launcher):
    reader = open_early(
        cluster.add_agent(store=held.url), ref, f"print(model.has_arrived({SHARD!r}))", launcher
    )
    assert "late files would look absent" in reader.stdout.readline()
    held.release_all()
    assert (reader.stdout.read(), reader.wait()) == ("opened\nTrue\n", 0)


def gate_processes(cluster):
    """Those that have both FUSE and something of this cluster's open."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            files = []
            for link in (process / "fd").iterdir():
                # A busy server opens and closes files all the time.
                with suppress(OSError):
                    files.append(os.readlink(link))
            if "/dev/fuse" in files and any(it.startswith(f"{cluster.dir}/") for it in files):
                found.append(int(process.name))
    return found


@pytest.mark.parametrize("is_whole", [False, True])
def test_so_is_one_whose_gate_dies(cluster, start, held, is_whole):
    reader = start(f"{is_whole} and os.chdir(model.path); os.listdir(); print(); sys.stdin.read()")
    assert reader.stdout.readline() == "\n"
    if is_whole:
        held.release_all()
        [fifo] = cluster.dir.glob("*/ram/chainload-ram/*.*/gate-alive")
        wait_until(lambda: os.access(fifo, os.X_OK))
        with pytest.raises(subprocess.TimeoutExpired):
            reader.wait(0.5)
    processes = gate_processes(cluster)
    assert len(processes) == 2
    for blow in signal.SIGSTOP, signal.SIGKILL:
        for pid in processes:
            with suppress(ProcessLookupError):
                os.kill(pid, blow)
    assert "is gone" in reader.stdout.read() and reader.wait() == -signal.SIGKILL


def test_a_fork_that_has_closed_its_descriptors_still_enters_early(start):
    daemonize = "os.fork() and os._exit(0); os.closerange(3, 1024); signal.alarm(30); time.sleep(0.5)"
    reader = start(f"import signal, time; {daemonize}\nprint(sorted(os.listdir(model.path)))")
    assert reader.stdout.readline() == "['config.json', 'tokenizer', 'unet']\n"


OUTSIDERS = {
    "a shell": ["sh", "-c", 'cd "$0" && echo entered || echo refused'],
    "a container": [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount --bind "$0" /mnt && echo entered || echo refused',
    ],
}


@pytest.mark.parametrize("kind", OUTSIDERS)
def test_it_is_ended_before_a_call_fails_and_an_outsider_is_neither_let_in_nor_ended(cluster, start, kind):
    reader = start("print(model.path)\nwhile os.listdir(model.path): pass")
    path = reader.stdout.readline().strip()
    outsider = subprocess.Popen([*OUTSIDERS[kind], path], stdout=subprocess.PIPE, text=True)
    cluster.agents[0].children.append(outsider)
    with pytest.raises(subprocess.TimeoutExpired):
        outsider.wait(1)
    processes = gate_processes(cluster)
    cluster.agents[0].kill()
    for blow in signal.SIGSTOP, signal.SIGKILL:
        for pid in processes:
            with suppress(ProcessLookupError):
                os.kill(pid, blow)
    said = reader.stdout.read()
    assert "is gone" in said and "Error" not in said and reader.wait() == -signal.SIGKILL
    assert (outsider.stdout.read(), outsider.wait()) == ("refused\n", 0)


@pytest.mark.parametrize("launcher", [[], [*FILTERED, "allow", *STRANGER]])
def test_no_call_fails_though_its_watcher_and_the_agent_are_killed_with_the_gate(cluster, start, launcher):
    reader = start("print()\nwhile os.path.isfile(shard): pass\nprint('absent')", launcher)
    assert reader.stdout.readline() == "\n"
    children = Path(f"/proc/{reader.pid}/task/{reader.pid}/children").read_text().split()
    [watcher] = [int(it) for it in children if b"watcher" in Path(f"/proc/{it}/cmdline").read_bytes()]
    processes = [watcher, *gate_processes(cluster)]
    cluster.agents[0].kill()
    for blow in signal.SIGSTOP, signal.SIGKILL:
        for pid in processes:
            with suppress(ProcessLookupError):
                os.kill(pid, blow)
    cluster.agents[0].start()
    assert (reader.stdout.readline(), reader.wait()) == ("", -signal.SIGKILL)
    # The agent may be starting another gate, which would be mounted after the clean-up has unmounted.
    (agent := cluster.agents[0].process).send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, agent.pid, os.WSTOPPED)
    helpers = " ".join(it.read_text() for it in Path(f"/proc/{agent.pid}/task").glob("*/children")).split()
    cluster.agents[0].kill()
    wait_until(lambda: not any(os.path.exists(f"/proc/{it}/exe") for it in helpers))


def test_one_that_cannot_hold_the_device_is_refused_a_spread_version(cluster, gates):
    ref = cluster.publish("spread", {f"{it}.bin": os.urandom(4 << 20) for it in range(4)})
    agent = cluster.add_agent(
        ram_size="13MB", accel_dir=cluster.dir / "accel", accel_size="13MB", socket_mode="666"
    )
    argv = [sys.executable, "-c", f"import chainload; chainload.open('{ref}', socket='{agent.socket}')"]
    for launcher in [], STRANGER:
        subprocess.run([*launcher, *argv], check=True)
    said = subprocess.run([*FILTERED, "refuse", *argv], capture_output=True, text=True)
    assert said.returncode == 1 and "raise --ram-size" in said.stderr


def test_and_one_whose_gate_is_unmounted(cluster, start):
    reader = start("os.chdir(model.path); print(); sys.stdin.read()")
    assert reader.stdout.readline() == "\n"
    [mount] = cluster.dir.glob("*/ram/chainload-ram/gates/*")
    subprocess.run(["umount", "--lazy", mount], check=True)
    assert "is gone" in reader.stdout.read() and reader.wait() == -signal.SIGKILL


def test_nothing_watches_a_reader_whose_version_is_whole(start, held):
    def watchers():
        children = Path(f"/proc/{reader.pid}/task/{reader.pid}/children").read_text().split()
        return [it for it in children if b"watcher" in Path(f"/proc/{it}/cmdline").read_bytes()]

    reader = start("sys.stdin.read()")
    wait_until(watchers)
    held.release_all()
    wait_until(lambda: not watchers())
    assert (reader.communicate()[0], reader.returncode) == ("", 0)


def test_open_keeps_its_timeout_beside_a_frozen_gate(cluster, held, ref, gates):
    agent = cluster.add_agent(store=held.url)
    script = f"""
import chainload, signal
signal.alarm(4)
chainload.open("{ref}", socket="{agent.socket}", early=True, timeout=1)
"""
    with chainload.open(ref, socket=agent.socket, early=True):
        processes = gate_processes(cluster)
        assert len(processes) == 2
        try:
            for pid in processes:
                os.kill(pid, signal.SIGSTOP)
            late = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=20)
        finally:
            for pid in processes:
                os.kill(pid, signal.SIGCONT)
    assert "TimedOut" in late.stderr


def test_every_wait_keeps_its_timeout_beside_a_frozen_gate(cluster, held, ref, gates):
    agent = cluster.add_agent(store=held.url)
    with chainload.open(ref, socket=agent.socket, early=True):
        processes = gate_processes(cluster)
        script = f"""
import chainload, os, signal
model = chainload.open("{ref}", socket="{agent.socket}", early=True)
for pid in {list(processes)}:
    os.kill(pid, signal.SIGSTOP)
    while not all(") T " in open(f"{{it.path}}/stat").read() for it in os.scandir(f"/proc/{{pid}}/task")):
        pass
named = [lambda t, wait=wait: wait("{SHARD}", t) for wait in (model.wait_for, model.size, model.header)]
for wait in [*named, model.wait, lambda t: next(model.files(t))]:
    signal.alarm(4)
    try:
        wait(0.2)
    except chainload.TimedOut as cause:
        print(cause)
"""
        try:
            late = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=30)
        finally:
            for pid in processes:
                os.kill(pid, signal.SIGCONT)
    assert (late.stdout.count("the gate does not answer"), late.returncode) == (5, 0), late.stderr


def test_a_version_in_two_tiers_opens_only_for_a_reader_that_sees_the_gate(cluster, gates):
    files = {name: os.urandom(6_000_000) for name in "ab"}
    ref, tiers = cluster.publish("m", files), {"accel_size": "10MB", "ram_size": "10MB"}
    agent = cluster.add_agent(accel_dir=cluster.dir / "accel", **tiers)
    script = f"import chainload; chainload.open('{ref}', socket='{agent.socket}')"
    blind = subprocess.run(
        ["unshare", "--mount", sys.executable, "-c", script], capture_output=True, text=True
    )
    assert blind.returncode == 1 and "HostToContainer" in blind.stderr
    with chainload.open(ref, socket=agent.socket) as model:
        assert {it.name: it.read_bytes() for it in model.path.iterdir() if not it.is_symlink()} == files


@pytest.mark.parametrize("flags", [[], ["--early"]], ids=["plain", "early"])
def test_a_nested_run_does_not_hide_what_is_still_arriving(cluster, held, ref, gates, flags):
    agent, adapter = cluster.add_agent(store=held.url), cluster.publish("adapter", {"a": b"a"})
    script = 'test -f "$OUTER" && echo "$CHAINLOAD_ARRIVING"'
    inner = [BINARY, "run", adapter, "--socket", agent.socket, *flags, "--", "sh", "-c", script]
    engine = agent.spawn("run", ref, "--early", "--", "env", f"OUTER={{}}/{SHARD}", *inner)
    names = [it["model"].split("@")[0] for it in json.loads(engine.stdout.read())]
    assert names == ["adapter"] * len(flags) + ["m"]
