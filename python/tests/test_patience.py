"""Under `run --early`, no Python code takes a file that is late for one that the model lacks."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
import venv

import numpy
import pytest
from conftest import BINARY, known_bug
from held_store import HeldStore
from safetensors.numpy import save

SHARD, DEEP = "w.safetensors", "dense/d.safetensors"
WEIGHTS = save({"w": numpy.ones(1000)})
FILES = {"config.json": b"{}", SHARD: WEIGHTS, DEEP: WEIGHTS}
PRELUDE = f"""
import glob, io, os, pickle, pkgutil, posix, shutil, sys, tarfile
from pathlib import Path
folder, mine = map(Path, sys.argv[1:3])
shard, size = folder / "{SHARD}", {len(WEIGHTS)}
os.symlink(shard, mine / "link"); os.symlink("link", mine / "chain"); os.symlink(folder, mine / "folder")
os.symlink("nowhere", mine / "dangling")
# As native code resolves it.
beside = Path(posix.readlink(f"/proc/self/fd/{{os.open(folder / 'config.json', os.O_RDONLY)}}")).parent
fd = os.open(folder, os.O_RDONLY)
def entry(folder, name):
    with os.scandir(folder) as entries:
        return next(it for it in entries if it.name == name)
"""
# All are true of a whole version, and none may wait.
QUESTIONS = [
    "shard.is_file() and shard.exists() and os.path.isfile(bytes(shard))",
    "shard.stat().st_size == size and shard.stat().st_mtime_ns > 0",
    f"os.path.getsize(folder / '{DEEP}') == size",
    "(mine / 'link').is_file() and (mine / 'chain').is_file()",
    "(mine / 'folder' / shard.name).is_file() and (mine / 'folder/dense/..' / shard.name).is_file()",
    "os.access(shard, os.R_OK) and os.access(mine / 'link', mode=os.F_OK) and not os.access(shard, os.X_OK)",
    "os.stat(shard.name, dir_fd=fd).st_size == size and os.access(shard.name, os.R_OK, dir_fd=fd)",
    "entry(folder, shard.name).is_file() and entry(fd, shard.name).stat().st_size == size",
    "entry(mine, 'link').is_file() and not entry(mine, 'link').is_file(follow_symlinks=False)",
    "shard.resolve().is_file() and shard.resolve(strict=True).is_file()",
    "shard.resolve() == (mine / 'chain').resolve() == folder.resolve() / shard.name",
    "(beside / shard.name).resolve() == beside / shard.name and (mine / 'link').is_symlink()",
    "not any(it.is_symlink() for it in [shard, entry(fd, shard.name), entry(folder, 'config.json')])",
    "entry(folder, shard.name).is_file(follow_symlinks=False) and entry(mine, 'link').is_symlink()",
    "(beside / shard.name).is_file() and (beside / shard.name).resolve().is_file()",
    "list(folder.glob(shard.name)) == [shard] and glob.glob(f'{folder}/*/*')",
    "not (folder / 'other.safetensors').exists() and not os.access(beside / 'other', os.F_OK)",
    "not (mine / 'dangling').exists() and not entry(mine, 'dangling').is_file()",
    "pickle.loads(pickle.dumps([open, os.stat])) == [open, os.stat]",
    "isinstance(open(os.devnull, 'rb', 0), io.FileIO) and isinstance(io.FileIO(os.devnull), io.RawIOBase)",
    "isinstance(entry(folder, shard.name), os.DirEntry) and isinstance(entry(mine, 'dangling'), os.DirEntry)",
    "'file' in open.__doc__ and pickle.loads(pickle.dumps(io.FileIO)) is io.FileIO",
]
# All are true of a whole version, and all must wait.
READS = [
    "len(shard.read_bytes()) == size",
    "len(open(mine / 'chain', 'rb').read()) == size",
    "len(io.FileIO(shard).read()) == size",
    "len(type('Own', (io.FileIO, os.PathLike), dict(__fspath__=None))(shard).read()) == size",
    "os.fstat(os.open(shard.name, os.O_RDONLY, dir_fd=fd)).st_size == size",
    "len(shard.resolve().read_bytes()) == size",
    "len((beside / shard.name).read_bytes()) == size",
    "len((beside / shard.name).resolve().read_bytes()) == size",
    "shard.name in os.listdir(beside)",
    f"list(beside.glob('dense/*')) == [beside / '{DEEP}']",
    "os.path.getsize(Path(shutil.copytree(folder, mine / 'copy'), shard.name)) == size",
    "os.lstat(Path(shutil.copytree(folder, mine / 'copy', symlinks=True), shard.name)).st_size == size",
    "tarfile.open(shutil.make_archive(mine / 'a', 'tar', folder)).getmember(f'./{shard.name}').size == size",
    "len(pkgutil.__loader__.get_data(str(shard))) == size",
    "os.fstat(os.open(shard.resolve(), os.O_RDONLY | os.O_NOFOLLOW)).st_size == size",
    "not os.link(shard, beside.parent / 'hard') and posix.lstat(beside.parent / 'hard').st_size == size",
    "len(io.open_code(str(shard)).read()) == size",
]


@pytest.fixture(scope="module")
def bare(tmp_path_factory):
    """A Python that lacks our package."""
    home = tmp_path_factory.mktemp("bare")
    venv.create(home, symlinks=True)
    return home / "bin/python"


@pytest.fixture
def agent(cluster, held):
    return cluster.add_agent(store=held.url)


@pytest.fixture
def start(cluster, agent, tmp_path):
    def start(*command, env=None, **kwargs):
        env = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"} | (env or {})
        ref = cluster.publish("m", FILES)
        return agent.spawn("run", ref, "--early", "--", *command, "{}", tmp_path, env=env, **kwargs)

    return start


def test_every_way_of_asking_sees_a_late_file_without_our_package(start, bare):
    engine = start(bare, "-c", PRELUDE + f"print([it for it in {QUESTIONS} if not eval(it)])")
    assert (engine.stdout.read(), engine.wait()) == ("[]\n", 0)


@pytest.mark.parametrize("read", READS)
def test_every_way_of_reading_waits_without_our_package(start, bare, held, read):
    # The weights come only once the engine has asked the agent for something, or has ended.
    tell = "sys.addaudithook(lambda event, _: event == 'socket.connect' and print(flush=True))\n"
    engine = start(bare, "-c", PRELUDE + tell + f"assert {read}")
    assert engine.stdout.readline() == "\n"
    held.release_all()
    assert engine.wait() == 0


def test_a_late_file_in_the_other_memory_tier_can_be_resolved(cluster, held, bare):
    files = {"config.json": b"{}"} | {f"{n}.safetensors": bytes(1_000_000) for n in range(4)}
    tiers = {"accel_dir": cluster.dir / "accel", "accel_size": "3MB", "ram_size": "3MB"}
    script = """
import os, posix
from pathlib import Path
beside = Path(posix.readlink(f"/proc/self/fd/{os.open('{}/config.json', os.O_RDONLY)}")).parent
print([it.resolve().is_file() for it in (beside / f"{n}.safetensors" for n in range(4))])
"""
    agent, ref = cluster.add_agent(store=held.url, **tiers), cluster.publish("m", files)
    assert agent.command("run", ref, "--early", "--", bare, "-c", script).stdout == f"{[True] * 4}\n"


def test_late_files_are_beside_one_that_lies_in_the_accelerator(cluster, held, bare):
    files = {"config.json": bytes(2_000_000)} | {f"{n}.safetensors": bytes(500_000) for n in range(4)}
    tiers = {"accel_dir": cluster.dir / "accel", "accel_size": "2300kB", "ram_size": "2300kB"}
    script = """
from pathlib import Path
beside = Path('{}/config.json').resolve().parent
print([(beside / f"{n}.safetensors").resolve().is_file() for n in range(4)])
"""
    agent, ref = cluster.add_agent(store=held.url, **tiers), cluster.publish("m", files)
    engine = agent.command("run", ref, "--early", "--", bare, "-c", script)
    assert engine.stdout == f"{[True] * 4}\n"


def test_safetensors_waits_though_it_is_imported_late(start, held):
    script = """
sys.addaudithook(lambda event, _: event == 'socket.connect' and print(flush=True))
from safetensors import safe_open
file: safe_open | None = safe_open(mine / "link", framework="numpy")
assert isinstance(file, safe_open) and file.keys() == ["w"]
"""
    engine = start(sys.executable, "-c", PRELUDE + script)
    assert engine.stdout.readline() == "\n"
    held.release_all()
    assert engine.wait() == 0


def test_a_file_is_no_link_before_or_after_the_version_is_whole(start, bare, held):
    script = """
import stat, time
listed = entry(folder, shard.name)
try: sys.exit(os.readlink(shard))
except OSError as error: assert error.errno == 22
print(stat.S_ISLNK(posix.lstat(shard).st_mode), flush=True)
while stat.S_ISLNK(posix.lstat(shard).st_mode):
    assert not shard.is_symlink() and not listed.is_symlink()
    time.sleep(0.01)
assert not shard.is_symlink() and not listed.is_symlink() and os.path.samefile(listed, shard)
"""
    engine = start(bare, "-c", PRELUDE + script)
    assert engine.stdout.readline() == "True\n"
    held.release_all()
    assert engine.wait() == 0


def test_the_commands_own_sitecustomize_and_path_still_count(start, bare, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("mark = 'theirs'")
    script = PRELUDE + "import sitecustomize; print(sitecustomize.mark, shard.is_file(), sys.path[1])"
    engine = start(bare, "-c", script, env={"PYTHONPATH": str(tmp_path)})
    assert engine.stdout.read() == f"theirs True {tmp_path}\n"


def test_a_sitecustomize_that_is_put_before_ours_does_not_hide_it(start, bare, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("print('theirs')")
    launcher = ["sh", "-c", 'PYTHONPATH=$0:$PYTHONPATH exec "$@"', tmp_path]
    engine = start(*launcher, bare, "-c", PRELUDE + "print(shard.is_file())")
    assert engine.stdout.read() == "theirs\nTrue\n"


def test_a_worker_whose_path_is_its_parents_sees_a_late_file(start, bare):
    launcher = """
import os, sys
os.environ["PYTHONPATH"] = ":".join(sys.path)
os.execl(sys.executable, sys.executable, "-c", *sys.argv[1:])
"""
    engine = start(bare, "-c", launcher, PRELUDE + "print(shard.is_file())")
    assert engine.stdout.read() == "True\n"


def test_a_python_without_site_sees_a_late_file_and_runs_nothing_else(start, bare, tmp_path):
    (tmp_path / "path").mkdir()
    for name in "path/sitecustomize.py", "json.py":
        (tmp_path / name).write_text(f"print('{name}')")
    script = PRELUDE + f"print([it for it in {QUESTIONS} if not eval(it)], sys.getprofile())"
    engine = start(bare, "-Sc", script, env={"PYTHONPATH": f"{tmp_path}/path"}, cwd=tmp_path)
    assert engine.stdout.read() == "[] None\n"


def test_a_tool_that_searches_the_path_finds_the_real_encodings(start, bare):
    script = "import modulefinder; print(modulefinder.ModuleFinder().import_hook('encodings.ascii').__name__)"
    assert start(bare, "-c", script).stdout.read() == "encodings\n"


def test_our_encodings_gives_way_though_its_folder_is_named_by_a_relative_path(start, bare):
    """As Python starts before 3.11. Later ones make the entries of PYTHONPATH absolute first."""
    script = """
import os, sys
sys.path.insert(0, "." + os.environ["PYTHONPATH"])
del sys.modules["encodings"]
print(__import__("encodings").normalize_encoding("utf-8"))
"""
    assert start(bare, "-Ec", script, cwd="/").stdout.read() == "utf_8\n"


def test_an_engine_that_swallows_errors_is_ended_before_it_can_go_on_without_a_file(
    cluster, start, bare, held
):
    script = """
import contextlib, signal
signal.signal(signal.SIGTERM, signal.SIG_IGN)
print("started", flush=True)
with contextlib.suppress(Exception):
    shard.read_bytes()
print("serving", flush=True)
"""
    engine = start(bare, "-c", PRELUDE + script)
    assert engine.stdout.readline() == "started\n"
    (cluster.store / "m" / SHARD).write_bytes(bytes(len(WEIGHTS)))
    held.release_all()
    assert (engine.stdout.read(), engine.wait()) == ("", 65)


@pytest.mark.parametrize("flags", [[], ["--early"]], ids=["plain", "early"])
def test_a_nested_run_does_not_hide_what_is_still_arriving(cluster, agent, start, bare, flags):
    adapter = cluster.publish("adapter", {"a": b"a"})
    agent.command("run", adapter, "--", "true", check=True)
    script = "import os, sys; print(os.path.isfile(os.environ['OUTER']), os.environ['CHAINLOAD_ARRIVING'])"
    inner = [BINARY, "run", adapter, "--socket", agent.socket, *flags, "--", bare, "-c", script]
    engine = start("env", f"OUTER={{}}/{SHARD}", *inner)
    is_seen, listed = engine.stdout.read().split(" ", 1)
    names = [it["model"].split("@")[0] for it in json.loads(listed)]
    assert (is_seen, names) == ("True", ["adapter"] * len(flags) + ["m"])


def test_a_native_engine_sees_a_late_file(start):
    engine = start("sh", "-c", f'test -f "$0/{SHARD}" && echo whole || echo guessed')
    with known_bug("W2a", "guessed"):
        assert engine.stdout.read() == "whole\n"


def test_a_native_copy_of_a_resolved_file_is_no_link(start, bare):
    script = """
import subprocess
subprocess.run(["cp", "-a", (folder / "config.json").resolve(), mine / "copy"], check=True)
print("a link" if (mine / "copy").is_symlink() else "a file")
"""
    said = start(bare, "-c", PRELUDE + script).stdout.read()
    with known_bug("W2s", "it is a link"):
        assert said == "a file\n", f"it is {said}"


OPENS_EARLY = f"""
import chainload, contextlib, os, subprocess, sys
from io import FileIO
from os import stat as look
class Derived(FileIO):
    def __init__(self, path):
        FileIO.__init__(self, path)
class Inheriting(FileIO):
    pass
model = chainload.open(sys.argv[1], socket=sys.argv[2], early=True)
shard = model.path / "{SHARD}"
"""


@pytest.fixture
def open_early(cluster, agent):
    def open_early(script):
        argv = [sys.executable, "-uc", OPENS_EARLY + script, cluster.publish("m", FILES), agent.socket]
        agent.children.append(subprocess.Popen(argv, stdout=subprocess.PIPE, text=True))
        return agent.children[-1]

    return open_early


def test_a_process_that_opens_a_version_early_waits_for_its_files_and_so_do_its_workers(open_early, held):
    engine = open_early("""
worker = [sys.executable, "-c", "import os, sys; sys.exit(not os.path.isfile(sys.argv[1]))", shard]
print(shard.is_file(), subprocess.call(worker), model.has_arrived(shard.name), chainload.inherited())
print(len(shard.read_bytes()))
model.close()
print([it for it in os.environ.values() if model.ref in it])
""")
    assert engine.stdout.readline() == "True 0 False []\n"
    held.release_all()
    assert engine.stdout.read() == f"{len(WEIGHTS)}\n[]\n"


def test_what_was_imported_by_name_before_opening_early_sees_a_late_file_too(open_early):
    engine = open_early("import io; print(look(shard).st_size, FileIO is io.FileIO)")
    assert engine.stdout.read() == f"{len(WEIGHTS)} True\n"


def test_a_class_that_was_derived_from_a_file_before_opening_early_still_opens(open_early):
    engine = open_early("print(Derived(os.devnull).read())")
    assert engine.stdout.read() == "b''\n"


def test_such_a_class_waits_for_a_late_file(open_early, held):
    engine = open_early("""
sys.addaudithook(lambda event, _: event == 'socket.connect' and print())
assert Inheriting(shard).read()
""")
    assert engine.stdout.readline() == "\n"
    held.release_all()
    assert engine.wait() == 0


def test_a_file_class_may_have_an_abstract_metaclass_of_its_own(open_early):
    engine = open_early("""
import abc
class Own(FileIO, metaclass=type("Meta", (abc.ABCMeta,), {})):
    pass
print(isinstance(Own(os.devnull), FileIO), isinstance(FileIO(os.devnull), Own))
""")
    assert engine.stdout.read() == "True False\n"


def test_an_engine_that_opened_early_cannot_swallow_the_failure_of_its_load(cluster, open_early, held):
    engine = open_early("""
print("started")
with contextlib.suppress(Exception):
    shard.read_bytes()
print("serving")
""")
    assert engine.stdout.readline() == "started\n"
    (cluster.store / "m" / SHARD).write_bytes(bytes(len(WEIGHTS)))
    held.release_all()
    assert (engine.stdout.read(), engine.wait()) == ("", 1)


def test_opening_a_file_fails_though_its_load_takes_long_to_fail(cluster):
    ref = cluster.publish("m", FILES)
    (cluster.store / "m" / SHARD).write_bytes(bytes(len(WEIGHTS)))

    class Slow(threading.Event):
        def wait(self):
            time.sleep(2.5)

    script = OPENS_EARLY + "try: shard.read_bytes()\nexcept chainload.WeightsLost: print('lost')"
    with contextlib.closing(HeldStore(cluster.store, Slow)) as store:
        argv = [sys.executable, "-c", script, ref, cluster.add_agent(store=store.url).socket]
        assert subprocess.run(argv, capture_output=True, text=True, timeout=90).stdout == "lost\n"
