"""The folder that `run --early` puts on `PYTHONPATH` reaches its command, and no other user can take it."""

import os
import shutil
import subprocess

import pytest
from conftest import BINARY, known_bug, require

# One that every user can run.
PYTHON = "/usr/bin/python3"
SEES = f"{PYTHON} -c 'import os; print(os.path.isfile(\"{{}}/w.safetensors\"))'"
# A `/run`, a `/dev` and a `$TMPDIR` that no other test has used, and no other place to write.
AFRESH = """
binary=$1; shift
mount -t tmpfs -o mode=755 run /run; mkdir /run/tmp /run/dev /run/home; mount -t tmpfs tmp /run/tmp
mount -t tmpfs -o mode=700,uid=1234 home /run/home
mount -t tmpfs -o mode=755 dev /run/dev; mkdir /run/dev/shm; mount --rbind /dev/shm /run/dev/shm
for it in null urandom; do touch /run/dev/$it; mount --bind /dev/$it /run/dev/$it; done
mount --rbind /run/dev /dev
touch /run/chainload; mount --bind "$binary" /run/chainload
for it in /tmp /dev/shm $READ_ONLY; do mount --rbind $it $it; mount -o remount,ro,bind $it; done
TMPDIR=/run/tmp exec env -u PYTHONPATH -u PYTHONDONTWRITEBYTECODE "$@"
"""


def become(user, powers=""):
    kept = [f"--inh-caps={powers}", f"--ambient-caps={powers}"] if powers else []
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", *kept]


@pytest.fixture
def start(cluster, held):
    require("root", os.geteuid() == 0)
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    cluster.dir.chmod(0o755)
    agent = cluster.add_agent(store=held.url, socket_mode=666)
    ref = cluster.publish("m", {"config.json": b"{}", "w.safetensors": b"w"})

    def start(script, user=0, home="/nowhere", read_only="", around=(), powers="", **kwargs):
        afresh = ["env", f"READ_ONLY={read_only}", "unshare", "--mount", "sh", "-ec", AFRESH, "sh"]
        run = ["/run/chainload", "run", ref, "--socket", agent.socket, "--early", "--", "sh", "-c", script]
        argv = [*afresh, shutil.which(BINARY), f"HOME={home}", *around, *become(user, powers), *run]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        agent.children.append(subprocess.Popen(argv, text=True, cwd="/", **pipes | kwargs))
        return agent.children[-1]

    return start


PLACES = {
    "root": {},
    "read-only root": {"read_only": "/run"},
    "at home": {"user": 1234, "home": "/run/home"},
    "no home": {"user": 1234},
    "home in tmp": {"user": 1234, "home": "/run/tmp/home"},
}
everywhere = pytest.mark.parametrize("place", PLACES.values(), ids=PLACES)


@everywhere
def test_it_reaches_a_worker_that_inherits_no_descriptor(start, place):
    worker = f"{PYTHON} -c 'import subprocess, sys; subprocess.run(sys.argv[1:])' {SEES}"
    assert start(worker, **place).stdout.read() == "True\n"


@everywhere
def test_no_umask_lets_another_user_plant_compiled_code(start, place):
    script = f"""
{PYTHON} -c pass
find "$PYTHONPATH/" -name '*.pyc' -printf 'compiled\\n' -quit
find "$PYTHONPATH/" -perm /022
"""
    assert start(script, umask=0, **place).stdout.read() == "compiled\n"


@pytest.mark.parametrize("limit", [0, 512])
def test_a_python_with_a_limit_on_its_files_starts_and_so_does_the_next(start, held, limit):
    # Or it would cut any cache that the machine's own Python lacks.
    engine = start(f"prlimit --fsize={limit} {PYTHON} -c 'print(0)'; {SEES}", read_only="/usr")
    assert engine.stdout.readline() == "0\n"
    held.release_all()
    assert engine.stdout.read() == "True\n"


@everywhere
def test_a_user_who_knows_its_path_cannot_make_it_anew_once_it_is_deleted(start, place):
    engine = start(f'echo "$PYTHONPATH"; realpath "$PYTHONPATH"; read _; {PYTHON} -c "print(0)"', **place)
    path, real = (engine.stdout.readline().strip() for _ in range(2))
    inside = ["nsenter", "--mount", f"--target={engine.pid}"]
    subprocess.run(
        [*inside, "sh", "-c", "rm -rf /run/chainload-* /dev/chainload-* /run/tmp/* /run/home/.cache"]
    )
    plant = 'for it; do mkdir -p "$it" && echo "print(1)" >"$it/sitecustomize.py"; done'
    subprocess.run([*inside, *become(65534), "sh", "-c", plant, "sh", path, real])
    assert engine.communicate("\n")[0] == "0\n"


def test_a_stranger_who_has_runs_pid_later_cannot_stand_in_for_it(start):
    script = f"""
path=$("$@"); echo $path; set -- $(echo $path | tr / ' ')
mkdir /run/tmp/theirs; echo 'print(1)' >/run/tmp/theirs/sitecustomize.py
echo $(($2 - 1)) >/proc/sys/kernel/ns_last_pid
{" ".join(become(65534))} bash -c "exec $4</run/tmp/theirs; exec sleep 600" &
until test -e $path/sitecustomize.py || test $! != $2; do sleep 0.01; done
cat $path/sitecustomize.py
PYTHONPATH=$path {" ".join(become(1234))} {PYTHON} -c 'print(0)'
"""
    around = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", script, "sh"]
    path, *said = start("echo $PYTHONPATH", user=1234, around=around).stdout.read().split()
    assert path.startswith("/proc/") and said == ["print(1)", "0"]


def test_one_users_runs_share_a_folder(start):
    around = ["sh", "-c", '"$@" && "$@"', "sh"]
    first, second = start("realpath $PYTHONPATH", user=1234, around=around).stdout
    assert first == second


@pytest.mark.parametrize("read_only", ["", "/run"])
def test_it_reaches_a_command_that_changes_its_user(start, read_only):
    engine = start(f"{' '.join(become(65534))} {SEES}", umask=0o77, read_only=read_only)
    assert engine.stdout.read() == "True\n"


def test_from_a_home_it_reaches_a_command_in_a_user_namespace(start):
    script = 'unshare --user test -r "$PYTHONPATH/sitecustomize.py"'
    assert start(script, **PLACES["at home"]).wait() == 0


@pytest.mark.parametrize(
    ("place", "powers", "launcher"),
    [
        ("at home", "+setuid,+setgid", " ".join(become(65534))),
        ("no home", "+setuid,+setgid", " ".join(become(65534))),
        ("no home", "+ipc_lock", "setpriv --inh-caps=-all --ambient-caps=-all"),
    ],
    ids=["user at home", "user", "capability"],
)
def test_a_command_may_give_up_what_run_has_without_being_root(start, held, place, powers, launcher):
    script = f"{launcher} {SEES}; echo ended >&2"
    engine = start(script, powers=powers, stderr=subprocess.PIPE, **PLACES[place])
    assert any("waiting for all the weights" in line or "ended" in line for line in engine.stderr)
    held.release_all()
    assert engine.stdout.read() == "True\n"


def test_without_a_home_it_reaches_a_command_in_a_user_namespace(start):
    said = start(f"unshare --user {SEES}", **PLACES["no home"]).stdout.read()
    with known_bug("W2a", "it said False"):
        assert said == "True\n", f"it said {said}"


def test_a_python_that_may_list_the_folder_but_not_read_its_files_starts(start):
    engine = start(f"chmod 600 $PYTHONPATH/*.py; {' '.join(become(65534))} {PYTHON} -c 'print(0)' 2>&1")
    said = engine.stdout.read()
    with known_bug("W2o", "PermissionError"):
        assert "0" in said.splitlines(), said


@pytest.mark.parametrize("place", [{"read_only": "/run /dev"}, {"user": 1234, "read_only": "/run/tmp"}])
def test_with_nowhere_to_write_run_waits_for_the_weights_itself(start, held, place):
    engine = start("test -f {}/w.safetensors", stderr=subprocess.PIPE, **place)
    assert any("waiting for all the weights" in line for line in engine.stderr)
    held.release_all()
    assert engine.wait() == 0
