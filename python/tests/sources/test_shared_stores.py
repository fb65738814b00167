"""Users who share a directory store, and cannot read each other's files."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import BINARY, require

FIRST, SECOND, THIRD = 4001, 4002, 4003
DENIED = 77


@pytest.fixture
def store() -> Iterator[Path]:
    require("root", os.geteuid() == 0)
    with tempfile.TemporaryDirectory(dir="/tmp") as top:
        Path(top).chmod(0o755)
        shutil.copy(BINARY, Path(top, "chainload"))
        Path(top, "store").mkdir()
        Path(top, "store").chmod(0o777)
        yield Path(top, "store")


def run(store: Path, user: int, *args: str, groups: tuple[int, ...] = ()) -> subprocess.CompletedProcess[str]:
    command = [store.parent / "chainload", *args, "--store", store]
    return subprocess.run(
        command,
        user=user,
        group=user,
        extra_groups=groups,
        umask=0,
        cwd=store,
        capture_output=True,
        text=True,
    )


def save(store: Path, name: str, folder: tuple[int, int], file: tuple[int, int], text: str = "w") -> None:
    (store / name).mkdir()
    (store / name / "w").write_text(text)
    for path, mode, owners in (store / name, 0o750, folder), (store / name / "w", 0o640, file):
        path.chmod(mode)
        os.chown(path, *owners)


def publish_own(store: Path, user: int, folder: str, name: str, text: str = "w") -> str:
    save(store, folder, (user, user), (user, user), text)
    published = run(store, user, "publish", folder, "--name", name)
    assert (published.returncode, "cannot load" in published.stderr) == (0, False), published.stderr
    return published.stdout.strip()


def can_read(path: Path, user: int, group: int) -> bool:
    return subprocess.run(["test", "-r", path], user=user, group=group, extra_groups=[]).returncode == 0


@pytest.mark.parametrize(
    ("file", "who"),
    [((0, 100), None), ((FIRST, 100), None), ((0, 200), "group 200"), ((FIRST, 0), "user 4001")],
)
def test_a_reader_of_the_files_can_use_the_version_or_publish_says_who_cannot(
    store: Path, file: tuple[int, int], who: str | None
) -> None:
    save(store, "m", (0, 100), file)
    published = run(store, 0, "publish", "m", "--name=m")
    tag = ["tag", published.stdout.strip(), "prod"]
    tagged = run(store, FIRST, *tag, groups=(100, 200))
    assert (published.returncode, tagged.returncode) == (0, DENIED if who else 0), tagged.stderr
    assert ("cannot load" in published.stderr) == bool(who)
    if who:
        assert who in published.stderr and "publishes again" in tagged.stderr
        assert run(store, 0, "publish", "m", "--name=m", "--manifests-guarded").returncode == 0
        assert run(store, FIRST, *tag, groups=(100, 200)).returncode == 0


def test_each_user_publishes_a_private_copy_of_one_model(store: Path) -> None:
    refs = {user: publish_own(store, user, f"p{user}", f"m{user}") for user in (FIRST, SECOND)}
    assert [run(store, user, "tag", ref, "prod").returncode for user, ref in refs.items()] == [0, 0]
    (manifest,) = (store / ".chainload/manifests").iterdir()
    os.chown(store / f"p{FIRST}", FIRST, 100)
    os.chown(store / f"p{FIRST}/w", FIRST, 100)
    assert run(store, FIRST, "publish", f"p{FIRST}", f"--name=m{FIRST}", groups=(100,)).returncode == 0
    readers = [(FIRST, 1), (SECOND, 1), (THIRD, SECOND), (THIRD, 100), (THIRD, THIRD)]
    assert [can_read(manifest, *it) for it in readers] == [True, True, True, True, False]


def test_anothers_private_version_stops_no_gc_and_keeps_all_that_it_may_need(store: Path) -> None:
    theirs = publish_own(store, FIRST, "theirs", "one", "secret")
    assert run(store, FIRST, "tag", theirs, "prod").returncode == 0
    publish_own(store, SECOND, "mine", "two")
    gc = ["--keep=0", "--grace=0s", "--without-fleet", "--delete-files", "--json"]
    assert run(store, SECOND, "gc", "one", *gc).returncode == DENIED
    outcomes = [run(store, SECOND, "gc", "two", *gc) for _ in range(2)]
    assert [(it.returncode, "leaving out 1" in it.stderr) for it in outcomes] == [(0, True)] * 2
    assert '"free"' in outcomes[1].stdout and "unneeded_folders" not in outcomes[1].stdout
    assert theirs in run(store, FIRST, "versions").stdout

    save(store.parent, "outside", (SECOND, SECOND), (SECOND, SECOND), "upload")
    assert (
        run(store, SECOND, "publish", str(store.parent / "outside"), "--name=two", "--upload").returncode == 0
    )
    assert [run(store, SECOND, "gc", "two", *gc).returncode for _ in range(2)] == [0, DENIED]
    assert list(store.glob("chainload-uploads/**/w"))
