"""A lease's keeper: what it holds, when it lets go, and whom it ends."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, Agent, Cluster, make_mutable, require, wait_until

import chainload

NOT_HELD, IN_USE = 66, 76
PRELUDE = """
import chainload, os, signal, sys
model = chainload.open(sys.argv[1], socket=sys.argv[2])
"""


@pytest.fixture
def node(cluster):
    return cluster.publish("m", {"w": b"weights"}), cluster.add_agent()


def start(node, script, launcher=()):
    ref, agent = node
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    argv = [*launcher, sys.executable, "-uc", PRELUDE + script, ref, agent.socket]
    agent.children.append(subprocess.Popen(argv, text=True, **pipes))
    return agent.children[-1]


def spoil(folder):
    def attempt():
        make_mutable(folder)
        Path(folder, "w").chmod(0o644)
        Path(folder, "w").write_bytes(b"WEIGHTS")

    # The agent sets the flag once, and may do so in between.
    try:
        attempt()
    except PermissionError:
        attempt()


@pytest.mark.parametrize(
    ("handler", "code"),
    [
        ("signal.SIG_DFL", -signal.SIGTERM),
        ("lambda *_: sys.exit(model.close())", 65),
        ("signal.SIG_IGN", -signal.SIGKILL),
    ],
)
def test_a_reader_whose_file_is_spoilt_is_ended_and_never_succeeds(node, handler, code):
    reader = start(node, f"signal.signal(signal.SIGTERM, {handler}); print(model.path); input()")
    spoil(reader.stdout.readline().strip())
    assert reader.wait() == code
    assert "spoilt while in use: w was written" in reader.stderr.read()


@pytest.mark.parametrize("ending", ["pass", "model.close(); signal.pause()"])
@pytest.mark.parametrize("has_agent", [True, False])
def test_so_is_one_that_has_done_before_the_agent_has_noticed(node, ending, has_agent):
    haste = "pass" if has_agent else "chainload._last_look.PATIENCE_SECONDS = 0.1"
    reader = start(node, f"{haste}; print(model.path); sys.stdin.read(); {ending}")
    folder = reader.stdout.readline().strip()
    if not has_agent:
        node[1].kill()
    spoil(folder)
    reader.stdin.close()
    assert reader.wait(60) in (65, -signal.SIGTERM)
    assert ("spoilt" if has_agent else "no agent could verify it") in reader.stderr.read()


@pytest.mark.parametrize("change", [None, b"WEIGHTS", b""])
def test_a_later_change_does_not_reach_a_reader_of_ranges(node, change):
    again = "model = chainload.open(sys.argv[1], socket=sys.argv[2], ranges={'w': [(1, 3)]})"
    look = "sys.stdin.read(); assert model.read('w', 1, 3) == b'ei'"
    reader = start(
        node,
        f"print(os.path.realpath(model.path)); model.close(); {again}; print(); {look}",
    )
    file = Path(reader.stdout.readline().strip(), "w")
    assert reader.stdout.readline(), reader.stderr.read()
    node[1].kill()
    if change is not None:
        make_mutable(file)
        file.chmod(0o644)
        file.write_bytes(change)
    reader.stdin.close()
    assert reader.wait(60) == 0


def test_so_is_a_program_that_embeds_python(node):
    again = "model = chainload.open(sys.argv[1], socket=sys.argv[2])"
    reader = start(node, f"model.close(); sys.executable = '/bin/uwsgi'; {again}; print(model.path); input()")
    spoil(reader.stdout.readline().strip())
    assert reader.wait(60) == -signal.SIGTERM


def test_so_is_a_daemon_that_it_has_forked(node):
    reader = start(
        node, "os.fork() and os._exit(0); os.closerange(3, 999); print(model.path); signal.pause()"
    )
    assert reader.wait() == 0
    spoil(reader.stdout.readline().strip())
    assert reader.stdout.read() == ""


def test_so_is_a_reader_that_is_process_1(node):
    require("root", os.geteuid() == 0)
    container = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    require("mount", subprocess.run([*container, "true"]).returncode == 0)
    # It has adopted its keeper, so the wait ends when that has done all that it can.
    reader = start(node, "print(model.path); os.wait(); print('alive')", container)
    spoil(reader.stdout.readline().strip() or pytest.fail(reader.stderr.read()))
    assert reader.stdout.read() == "", "it lives on"


def test_so_is_a_worker_that_ends_with_its_model_open(node):
    script = """
import multiprocessing
model.close()
chainload._last_look.PATIENCE_SECONDS = 0.1
told = os.dup(0)
def work():
    global model
    model = chainload.open(sys.argv[1], socket=sys.argv[2])
    print(model.path)
    os.read(told, 1)
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
print(worker.exitcode)
"""
    reader = start(node, script)
    folder = reader.stdout.readline().strip() or pytest.fail(reader.stderr.read())
    node[1].kill()
    spoil(folder)
    reader.stdin.close()
    assert int(reader.stdout.readline()) != 0, "it succeeded"


def test_so_is_a_server_that_it_has_started(node):
    server = "['sh', '-c', 'exec 2>&-; echo $0; read _; echo alive', model.path]"
    reader = start(node, f"import subprocess; subprocess.run({server}, pass_fds=[model.fileno()])")
    spoil(reader.stdout.readline().strip() or pytest.fail(reader.stderr.read()))
    # This ends when the launcher and its keeper have.
    assert "spoilt while in use" in reader.stderr.read()
    reader.stdin.close()
    assert reader.stdout.read() == "", "it lives on"


@pytest.mark.parametrize(
    "launch",
    [
        "subprocess.Popen(server, env={}, start_new_session=True, pass_fds=lease)",
        "subprocess.run(['setsid', '-f', *server], pass_fds=lease); os._exit(0)",
        "os.wait() if os.fork() else os._exit(subprocess.call(['setsid', '-f', *server], pass_fds=lease))",
        "import ctypes; ctypes.PyDLL(None).fork() or os.execv(server[0], server)",
    ],
)
@pytest.mark.parametrize("is_spoilt", [False, True])
def test_a_server_that_outlives_its_launcher_with_the_descriptor_keeps_the_lease_and_is_watched(
    node: tuple[str, Agent], launch: str, is_spoilt: bool
) -> None:
    ref, agent = node
    server = "['/bin/sh', '-c', 'echo $0; read _', model.path]"
    reader = start(node, f"import subprocess; server, lease = {server}, [model.fileno()]; {launch}")
    folder = reader.stdout.readline().strip()
    assert reader.wait() == 0
    assert agent.command("evict", ref).returncode == IN_USE
    if is_spoilt:
        spoil(folder)
    else:
        reader.stdin.close()
    assert reader.stdout.read() == ""
    # The agent removes a spoilt version by itself, once nobody has it.
    wait_until(lambda: agent.command("evict", ref).returncode in ((0, NOT_HELD) if is_spoilt else (0,)))
    wait_until(lambda: not os.path.lexists(folder))


@pytest.mark.parametrize("is_given_it", [False, True])
def test_a_killed_launchers_server_has_the_lease_only_by_its_descriptor(
    node: tuple[str, Agent], is_given_it: bool
) -> None:
    ref, agent = node
    launch = f"subprocess.Popen(['/bin/cat'], env={{}}, pass_fds=[model.fileno()] * {is_given_it})"
    reader = start(node, f"import subprocess; {launch}; print(); signal.pause()")
    with reader.stdin:
        reader.stdout.readline()
        reader.kill()
        reader.wait()
        assert agent.command("evict", ref).returncode == (IN_USE if is_given_it else 0)
    wait_until(lambda: agent.command("evict", ref).returncode != IN_USE)


SERVER = """
import chainload, subprocess, sys
socket, ours, *rest = sys.argv[1:]
model = chainload.open(ours, socket=socket)
if rest:
    subprocess.Popen([sys.executable, "-u", __file__, socket, *rest])
else:
    subprocess.run(["sh", "-c", "echo up; read _"])
"""


def test_a_successor_lets_go_of_its_dead_launchers_lease(cluster: Cluster, node: tuple[str, Agent]) -> None:
    (ref, agent), other = node, cluster.publish("next", {"w": b"others"})
    (program := cluster.dir / "server.py").write_text(SERVER)
    argv = [sys.executable, program, agent.socket, ref, other]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
        assert (first.stdout.readline(), first.wait()) == ("up\n", 0)
        assert [agent.command("evict", it).returncode for it in (ref, other)] == [0, IN_USE]


def test_a_part_that_only_an_inherited_lease_keeps_out_is_refused(cluster: Cluster) -> None:
    ref = cluster.publish("m", {name: os.urandom(2_000_000) for name in "ab"})
    agent = cluster.add_agent(ram_size="3MB")
    script = (
        f"import chainload; chainload.open({ref!r}, socket='{agent.socket}', only=['b'], wait_for_room=False)"
    )
    run = agent.command("run", ref, "--only=a", "--", sys.executable, "-c", script, stderr=subprocess.STDOUT)
    assert "TooLarge" in run.stdout


def test_a_daemon_ends_the_lease_by_closing_the_model_that_it_has_inherited(node: tuple[str, Agent]) -> None:
    ref, agent = node
    reader = start(node, "os.fork() and sys.exit(); input(); model.close(); print(); sys.stdin.read()")
    with reader.stdin:
        assert (reader.wait(), agent.command("evict", ref).returncode) == (0, IN_USE)
        print(file=reader.stdin, flush=True)
        assert reader.stdout.readline()
        wait_until(lambda: agent.command("evict", ref).returncode == 0)


def test_a_reader_that_leaves_by_os_exit_does_not_succeed_on_changed_bytes(node: tuple[str, Agent]) -> None:
    reader = start(
        node, "print(model.path); sys.stdin.read(); print((model.path / 'w').read_text()); os._exit(0)"
    )
    folder = reader.stdout.readline().strip()
    # This draws out the moment before an agent notices.
    node[1].kill()
    spoil(folder)
    reader.stdin.close()
    assert (reader.stdout.readline(), reader.wait()) != ("WEIGHTS\n", 0), "it succeeded"


@pytest.mark.parametrize("code", [0, 7])
def test_os_exit_keeps_its_code_if_nothing_has_changed(node: tuple[str, Agent], code: int) -> None:
    assert start(node, f"os._exit({code})").wait() == code


def test_a_launchers_caller_does_not_wait_for_its_server(node: tuple[str, Agent]) -> None:
    reader = start(
        node, "import subprocess; subprocess.Popen(['cat'], stderr=subprocess.DEVNULL, close_fds=False)"
    )
    with reader.stdin:
        assert reader.stderr.read() == ""


def test_a_forks_keeper_ends_with_the_fork(node: tuple[str, Agent]) -> None:
    script = """
ours, theirs = os.pipe()
if not os.fork():
    os.dup2(theirs, 2)
    os.execlp("true", "true")
os.close(theirs)
print(os.read(ours, 1))
"""
    assert start(node, script).stdout.readline() == "b''\n"


def test_closing_ends_the_lease_whatever_the_reader_has_started(node: tuple[str, Agent]) -> None:
    reader = start(node, "import subprocess; subprocess.Popen(['cat']); model.close()")
    with reader.stdin:
        assert reader.wait() == 0
        assert node[1].command("evict", node[0]).returncode == 0


@pytest.mark.parametrize("ending", ["pass", "signal.pause()"])
@pytest.mark.parametrize("harm", ["os.symlink('/', path)", "os.mkdir(path)", "pass"])
def test_a_reader_whose_path_is_replaced_never_succeeds(
    node: tuple[str, Agent], harm: str, ending: str
) -> None:
    reader = start(node, f"path = model.path; os.remove(path); {harm}; {ending}")
    assert reader.wait(60) in (65, -signal.SIGTERM)
    assert "its path was deleted, or replaced" in reader.stderr.read()


@pytest.mark.parametrize("ending", ["pass", "signal.pause()"])
@pytest.mark.parametrize("harm", ["os.symlink('/', link)", "pass"])
def test_nor_does_one_whose_link_to_the_other_tier_is(cluster: Cluster, harm: str, ending: str) -> None:
    agent = cluster.add_agent(accel_dir=cluster.dir / "accel", accel_size="400KB")
    node = cluster.publish("m", {"w": bytes(2_000_000)}), agent
    reader = start(node, f"[link] = model.path.parents[2].glob('tier-*'); link.unlink(); {harm}; {ending}")
    assert reader.wait(60) in (65, -signal.SIGTERM)
    assert "its path was deleted, or replaced" in reader.stderr.read()


@pytest.mark.parametrize(("data", "code"), [(b"weights", 0), (b"WEIGHTS", 65)])
def test_with_no_agent_the_bytes_decide_and_not_the_times(
    node: tuple[str, Agent], data: bytes, code: int
) -> None:
    reader = start(
        node, f"chainload._last_look.find_binary = lambda: {BINARY!r}; print(model.path); sys.stdin.read()"
    )
    file = Path(reader.stdout.readline().strip(), "w")
    node[1].kill()
    time = file.stat().st_mtime if code else 1
    spoil(file.parent)
    file.write_bytes(data)
    os.utime(file, (time, time))
    reader.stdin.close()
    assert reader.wait(60) == code


def test_a_reader_of_ranges_maps_nothing_of_the_tier(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", {"w": os.urandom(32 << 20)}), cluster.add_agent()
    with chainload.open(ref, socket=agent.socket, ranges={"w": [(0, 1000)]}):
        ours = [it for it in Path("/proc/self/maps").read_text().splitlines() if str(agent.dir) in it]
        assert [it for it in ours if "/lease-" not in it] == []


def test_a_reader_of_immutable_files_makes_no_check_at_exit(node: tuple[str, Agent], gates: None) -> None:
    reader = start(node, "chainload._last_look.LastLook._ask_a_running_agent = print; model.close()")
    assert (reader.stdout.read(), reader.wait()) == ("", 0)


def test_a_reader_may_check_for_itself_instead(node):
    ref, agent = node
    with chainload.open(ref, socket=agent.socket, end_if_spoilt=False) as model:
        model.check()
        spoil(model.path)
        with chainload.open(ref, socket=agent.socket) as again:
            assert (again.path / "w").read_bytes() == b"weights"
            again.check()
        with pytest.raises(chainload.Spoilt, match="w was written"):
            model.check()


def test_a_fork_that_execs_keeps_the_lease_after_its_parent_has_gone(node):
    ref, agent = node
    engine = "import os; os.closerange(3, 999); print(); input()"
    reader = start(node, f"os.fork() or os.execl(sys.executable, sys.executable, '-uc', {engine!r})")
    assert (reader.stdout.readline(), reader.wait()) == ("\n", 0)
    assert agent.command("evict", ref).returncode == IN_USE
    reader.stdin.close()
    wait_until(lambda: agent.command("evict", ref).returncode == 0)


@pytest.mark.parametrize("before", ["pass", "os.closerange(3, 999)"])
def test_closing_needs_no_agent_and_ends_the_lease_at_once(node, before):
    ref, agent = node
    reader = start(node, f"print(); input(); {before}; model.close(); print(); input()")
    reader.stdout.readline()
    agent.kill()
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "\n"
    agent.start()
    wait_until(lambda: agent.command("ls").returncode == 0)
    assert agent.command("evict", ref).returncode == 0


def test_a_reader_gets_no_thread_and_no_child(node):
    reader = start(node, "print(); input()")
    reader.stdout.readline()
    assert os.listdir(f"/proc/{reader.pid}/task") == [str(reader.pid)]
    assert Path(f"/proc/{reader.pid}/task/{reader.pid}/children").read_text() == ""
