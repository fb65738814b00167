"""The agent that `run` starts: which store it serves, whose settings it has, and how a job ends."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from checks import checkpoint, read_folder, size
from conftest import Cluster, known_bug, require, wait_until
from hub import Hub
from test_first_run import FINGERPRINT, URL, Machine, fingerprint, hold_downloads, home_of, output_of, sent
from test_first_run import machine as machine
from test_hub import hub as hub

SERVE = ["sh", "-c", "echo {}; cat"]
# Root's files would be immutable, unlike a user's.
AS_A_USER = [] if os.geteuid() else ["setpriv", "--bounding-set=-linux_immutable"]


def container(script: str) -> list[str]:
    """What it leaves is killed. The script is given the words of `run`."""
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    return ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", script, "-"]


def folder_of(run: subprocess.Popen[str]) -> str:
    assert run.stdout
    return run.stdout.readline().strip()


def log_out(home: Path) -> None:
    subprocess.run(["find", home, "-depth", "-exec", "chmod", "-f", "u+w", "{}", "+", "-false"])
    subprocess.run(["find", home, "-depth", "-delete"])


def test_containers_with_a_store_each_at_one_path_get_their_own_models(hub: Hub, machine: Machine) -> None:
    runs = []
    for name in "one", "two":
        hub.push("org/llama", files := checkpoint())
        (machine.home / name).mkdir()
        (machine.home / ".cache").mkdir(exist_ok=True)
        launcher = container(f'mount --bind ~/{name} ~/.cache && "$@"; exit')
        runs.append(machine.start(URL, "--job=1", "--", *SERVE, launcher=launcher))
        assert read_folder(Path(folder_of(runs[-1]))) == files
    assert [*map(output_of, runs)] == ["", ""]


def test_an_agent_whose_store_was_replaced_gives_way(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    (other := machine.home / "other").mkdir()
    script = f'"$@" && mount --bind {other} {machine.store} && echo ready && cat'
    first = machine.start(URL, "--", "true", launcher=container(script))
    assert folder_of(first) == "ready"
    hub.withheld = 500
    assert machine.run(URL, "--timeout=30", "--", *FINGERPRINT) == fingerprint(files)
    output_of(first)


@pytest.mark.parametrize("is_in_use", [False, True])
def test_an_idle_agent_gives_its_memory_to_a_job(hub: Hub, machine: Machine, is_in_use: bool) -> None:
    hub.push("org/llama", files := checkpoint(20_000_000))
    job = f'"$1" run {URL} --job=1 -- true; echo $?'
    script = f"""mount -t tmpfs -o size={size(files) * 3 // 2} small /dev/shm
        "$@" sh -c '{f"{job}; test -e {{}}/config.json" if is_in_use else "true"}' - "$1" || exit
        {"" if is_in_use else job}"""
    assert machine.run(URL, "--", launcher=container(script)) == ("1" if is_in_use else "0")


@pytest.mark.parametrize("has_an_idle_agent", [True, False])
def test_so_it_does_when_no_byte_is_free_and_else_the_job_says_why_it_fails(
    hub: Hub, machine: Machine, has_an_idle_agent: bool
) -> None:
    hub.push("org/llama", files := checkpoint(20_000_000))
    script = f"""mount -t tmpfs -o size={size(files) * 2} small /dev/shm
        {'"$@" || exit' if has_an_idle_agent else ""}
        cat /dev/zero >/dev/shm/fill
        "$1" run {URL} --job=1 --timeout=60 -- echo ran 2>&1 | tail -1"""
    said = machine.run(URL, "--", "true", launcher=container(script))
    assert said.endswith("ran" if has_an_idle_agent else "/dev/shm is full")


def test_so_it_does_to_one_that_queues_beside_its_own_server(hub: Hub, machine: Machine) -> None:
    for name in "llama", "served", "third":
        hub.push(f"org/{name}", files := checkpoint(20_000_000))
    script = f"""mount -t tmpfs -o size={size(files) * 5 // 2} small /dev/shm
        "$@" && "$1" run hf://org/served --job=1 -- "$1" run hf://org/third --job=1 --timeout=60 -- true"""
    machine.run(URL, "--", "true", launcher=container(script))


def test_a_task_in_another_container_stops_the_agent_and_nobody_else(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    first = machine.start(URL, "--job=1", "--", *SERVE, launcher=container('"$@"; echo ended; sleep 100'))
    home = home_of(folder_of(first))
    script = 'for _ in {1..100}; do sleep 100 & done; "$@"; sleep 0.5; jobs -r | wc -l'
    second = machine.start(URL, "--job=1", "--", *SERVE, launcher=container(script))
    assert first.stdin and folder_of(second)
    first.stdin.close()
    first.stdin = None
    assert folder_of(first) == "ended"
    assert output_of(second) == "100" and not home.exists()


def test_a_run_gets_the_size_that_it_asks_for_and_harms_no_reader(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint(30_000_000))
    hub.push("org/small", small := checkpoint())
    reader = machine.start("hf://org/small", "--", *SERVE, CHAINLOAD_RAM_SIZE="20MB")
    folder = Path(folder_of(reader))
    refused = machine.start(URL, "--", "true", CHAINLOAD_RAM_SIZE="20MB")
    assert "CHAINLOAD_RAM_SIZE" in refused.communicate()[1] and refused.returncode == 73
    for given in "100MB", "20MB":
        assert machine.run(URL, "--", *FINGERPRINT, CHAINLOAD_RAM_SIZE=given) == fingerprint(files)
    assert read_folder(folder) == small and len(machine.agents()) == 1
    output_of(reader)
    assert machine.start(URL, "--", "true", CHAINLOAD_RAM_SIZE="20MB").wait() == 73


def test_a_crowd_with_many_sizes_settles_on_an_agent(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    for least in range(10, 100, 12):
        sizes = [f"{least + it}MB" for it in range(12)]
        runs = [machine.start(URL, "--timeout=19", "--", *FINGERPRINT, CHAINLOAD_RAM_SIZE=it) for it in sizes]
        assert {*map(output_of, runs)} == {fingerprint(files)}


def test_a_later_run_says_how_long_the_agent_stays(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    first = machine.start(URL, "--keep-warm=0", "--", *SERVE)
    home = home_of(folder_of(first))
    machine.run(URL, "--keep-warm=1h", "--", "true")
    output_of(first)
    time.sleep(2)
    assert home.exists()
    machine.run(URL, "--keep-warm=0", "--", "true")
    wait_until(lambda: not home.exists())


def test_a_frozen_agent_is_waited_for_aloud_and_only_until_the_timeout(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true")
    machine.kill(machine.agents(), signal.SIGSTOP)
    run = machine.start(URL, "--timeout=2", "--", "true")
    errors = run.communicate()[1]
    machine.kill(machine.agents(), signal.SIGCONT)
    assert run.returncode == 124 and "waiting for an agent" in errors


def test_a_job_whose_child_outlives_the_command_leaves_nothing(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    words = ["--job=1", "--", "sh", "-c", "echo {}; sleep 1 &"]
    assert not home_of(machine.run(URL, *words, launcher=container('"$@"; exit'))).exists()


@pytest.mark.parametrize("is_for_all", [False, True])
@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT])
def test_a_job_that_is_cancelled_while_it_loads_leaves_nothing(
    hub: Hub, machine: Machine, cluster: Cluster, how: int, is_for_all: bool
) -> None:
    hub.push("org/llama", checkpoint(30_000_000))
    ref = cluster.index(URL)
    asked, go = hold_downloads(hub)
    run = machine.start(ref, "--store", cluster.store, "--job=1", "--", "true")
    asked.wait()
    (words,) = (it for it in machine.processes().values() if it[1:2] == ["agent"])
    machine.kill(machine.processes() if is_for_all else [run.pid], how)
    assert run.wait() == -how
    is_left = Path(words[words.index("--socket") + 1]).parent.exists()
    go.set()
    assert not is_left and not any(machine.store.with_name("jobs").iterdir())


def test_a_logout_ends_no_job_that_has_read_its_model(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    script = "cat {}/model.* >/dev/null; echo {}; read -r _; sleep 3"
    run = machine.start(URL, "--job=1", "--", "sh", "-c", script, launcher=AS_A_USER)
    log_out(home_of(folder_of(run)))
    run.communicate()
    with known_bug("E161", "was stopped"):
        assert run.returncode == 0, "it was stopped"


@pytest.mark.parametrize("first", ["true", "sleep 3", "cat {}/model.* >/dev/null"])
@pytest.mark.parametrize("last", ["true", "sleep 100"])
def test_a_job_that_a_logout_may_have_left_with_no_weights_fails(
    hub: Hub, machine: Machine, first: str, last: str
) -> None:
    """In 3 s, the agent has opened the weights."""
    hub.push("org/llama", checkpoint())
    script = f"{first}; echo {{}}; read -r _; ls {{}}/ | grep -c safetensors; {last}"
    run = machine.start(URL, "--job=1", "--", "sh", "-c", script, launcher=AS_A_USER)
    log_out(home_of(folder_of(run)))
    errors = run.communicate(timeout=60)[1]
    assert run.returncode == 65 and "RemoveIPC" in errors and "loginctl enable-linger" in errors


def test_an_agent_whose_store_was_deleted_gives_up_its_memory(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    for _ in range(2):
        machine.run(URL, "--", "true")
        shutil.rmtree(machine.store.parent)
    wait_until(lambda: len(machine.agents()) == 1)


def test_a_job_that_follows_a_tag_ends_though_its_agent_was_restarted(
    machine: Machine, cluster: Cluster
) -> None:
    cluster.command("tag", cluster.publish("m", {"weights": b"1"}), "prod", "--store", cluster.store)
    words = ["--store", cluster.store, "--job=1", "--follow", "--", *SERVE, "vllm", "serve"]
    run = machine.start("m:prod", *words)
    home, killed = home_of(folder_of(run)), machine.agents()
    machine.kill(killed)
    wait_until(lambda: machine.agents() not in ([], killed))
    output_of(run)
    assert not home.exists()


def test_a_job_that_loses_one_file_is_still_stopped(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    run = machine.start(URL, "--job=1", "--", *SERVE, launcher=AS_A_USER)
    folder = Path(folder_of(run))
    folder.chmod(0o700)
    (folder / "config.json").unlink()
    assert run.wait() == 65


def test_a_job_follows_its_tag_after_its_agent_was_killed(machine: Machine, cluster: Cluster) -> None:
    def release(content: bytes) -> None:
        ref = cluster.publish("m", {"weights": content}) if content == b"1" else cluster.upload("m", newer)
        assert cluster.command("tag", ref, "prod", "--store", cluster.store).returncode == 0

    (newer := machine.home / "newer").mkdir()
    (newer / "weights").write_bytes(b"2")
    release(b"1")
    taken = machine.home / "taken"
    flags = [
        "--store",
        cluster.store,
        "--job=1",
        "--poll-interval=100ms",
        f"--on-change=cp {{}}/weights {taken}",
    ]
    run = machine.start("m:prod", *flags, "--", *SERVE)
    home = home_of(folder_of(run))
    machine.kill(machine.agents())
    release(b"2")
    wait_until(taken.exists)
    output_of(run)
    assert not home.exists()


def test_a_job_shares_its_load_where_the_home_has_no_locks(
    hub: Hub, machine: Machine, cluster: Cluster
) -> None:
    hub.push("org/llama", files := checkpoint(30_000_000))
    ref, before, library = cluster.index(URL), sent(hub), machine.home / "no_locks.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("no_locks.c")], check=True
    )
    words = [ref, "--store", cluster.store, "--job=1", "--timeout=25", "--", *SERVE]
    variables = {"CHAINLOAD_LISTEN": "127.0.0.1:0", "LD_PRELOAD": str(library)}
    runs = [machine.start(*words, CHAINLOAD_NODE=node, **variables) for node in "abc"]
    assert all(folder_of(it) for it in runs) and sent(hub) - before == size(files)
    assert [*map(output_of, runs)] == [""] * 3


def test_a_job_with_no_default_route_does_not_listen_on_a_containers_bridge(
    machine: Machine, cluster: Cluster
) -> None:
    require("root", os.geteuid() == 0)
    ref, script = cluster.publish("m", {"weights": b"1"}), "hostname localhost && ip link set lo up"
    for name, address in ("docker0", "172.17.0.1/16"), ("eth0", "192.0.2.2/24"):
        script += f" && ip link add {name} up type bridge && ip address add {address} dev {name}"
    launcher = ["unshare", "--net", "--uts", "sh", "-c", script + ' && exec "$@"', "-"]
    assert "192.0.2.2:" in machine.run(
        ref, "--store", cluster.store, "--job=1", "--", "ss", "-ltn", launcher=launcher
    )


def test_a_hung_home_keeps_no_run(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    machine.run(URL, "--", "true")
    (hook,) = machine.home.glob(".cache/chainload-by-name/*/sitecustomize.py")
    hook.unlink()
    os.mkfifo(hook)
    assert machine.run(URL, "--", *FINGERPRINT, TMPDIR=str(machine.home)) == fingerprint(files)
