"""Engines read more of a folder than its files' bytes: their times and modes, and the path itself."""

import os
import shutil
from pathlib import Path
from subprocess import PIPE

import pytest

import chainload

TIMES = {
    "k.c": 1_700_000_000_123_456_789,
    "out/k.o": 1_700_000_001_000_000_001,
    "out/tool": 1_600_000_000 * 10**9,
}


def build(folder, content):
    (folder / "out").mkdir(parents=True)
    for name, nanos in TIMES.items():
        (folder / name).write_text(content + name)
        os.utime(folder / name, ns=(nanos, nanos))
    (folder / "out/tool").chmod(0o755)
    return folder


def looks(folder):
    found = {name: (folder / name).stat() for name in TIMES}
    return {
        name: ((folder / name).read_text(), it.st_mtime_ns, it.st_mode & 0o700) for name, it in found.items()
    }


@pytest.mark.parametrize("flags", [[], ["--early"]])
def test_several_compile_caches_arrive_with_their_times_and_modes(cluster, flags):
    local, stored = build(cluster.dir / "built", "one"), build(cluster.store / "built", "two")
    one, two = cluster.index(local, "--upload", name="one"), cluster.index("built", name="two")
    caches = [f"--compile-cache={one}", f"--compile-cache={two}=~/second"]
    agent, ref = cluster.add_agent(), cluster.publish("m", {"w": b"w"})
    env = os.environ | {"HOME": str(cluster.dir), "VLLM_CACHE_ROOT": str(cluster.dir / "first")}
    agent.command("run", ref, *flags, *caches, "--compile-cache-wait=60", "--", "true", env=env, check=True)
    assert (looks(cluster.dir / "first"), looks(cluster.dir / "second")) == (looks(local), looks(stored))


def test_times_are_no_part_of_a_version_and_a_cache_does_without_them(cluster):
    folder = build(cluster.store / "built", "one")
    ref, agent = cluster.index("built"), cluster.add_agent()
    os.utime(folder / "k.c")
    assert cluster.index("built") == ref
    kept = cluster.store / ".chainload/attributes" / ref.split("@")[1]
    assert kept.is_file()
    for harm, is_said in [(lambda: kept.write_text("{"), True), (kept.unlink, False)]:
        harm()
        flags = [f"--compile-cache={ref}={cluster.dir}/copy", "--compile-cache-wait=60"]
        run = agent.command("run", ref, *flags, "--", "cat", cluster.dir / "copy/k.c", stderr=PIPE)
        assert (run.stdout, "get new times" in run.stderr) == ("onek.c", is_said)
        shutil.rmtree(cluster.dir / "copy")


def test_a_readers_path_has_the_name_that_it_asked_for_and_goes_with_the_version(cluster):
    draft, same = (cluster.publish(name, {"w": b"w"}) for name in ["org/tiny-eagle3", "other"])
    cluster.publish("next", {"w": b"newer"})
    newer, agent = cluster.index("next", name="org/tiny-eagle3"), cluster.add_agent()
    root, digest = agent.dir / "ram/chainload-ram", draft.split("@")[1]
    path = Path(agent.command("run", draft, "--", "echo", "{}", check=True).stdout.strip())
    assert path == root / "names/org+tiny-eagle3" / digest and path.samefile(root / digest)
    with chainload.open(same, socket=agent.socket) as model:
        assert model.path == root / "names/other" / digest
    with chainload.open(newer, socket=agent.socket) as model:
        agent.command("evict", draft, check=True)
        assert (model.path / "w").read_bytes() == b"newer"
        assert list(root.glob("names/*/*")) == [model.path]
    agent.command("evict", newer, check=True)
    assert not (root / "names").exists()


@pytest.mark.parametrize("flags", [[], ["--upload"]])
def test_publish_names_the_empty_folders_that_it_leaves_out(cluster, flags):
    folder = build(cluster.store / "built", "one")
    for empty in ["pipeline/1", "unwanted/1"]:
        (folder / empty).mkdir(parents=True)
    said = cluster.try_index(folder, "--exclude=unwanted", *flags).stderr
    assert "left out pipeline/1, since" in said and "unwanted" not in said
