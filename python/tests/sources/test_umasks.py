"""A publisher's umask keeps new entries private, and takes no reader from those that it replaces."""

import os
import shutil
import stat
import struct
import subprocess

import pytest
from conftest import BINARY, Cluster, require

OTHER = 61_007
ACL = "system.posix_acl_access"
POWERLESS = ["setpriv", "--inh-caps=-chown", "--bounding-set=-chown"]


@pytest.fixture(params=[True, False], ids=["a move", "a repeat"])
def is_move(request: pytest.FixtureRequest) -> bool:
    """Whether the second `tag` names another version. Only then does it add a file."""
    return request.param


def publish_another(cluster: Cluster) -> str:
    (cluster.store / "another").mkdir()
    (cluster.store / "another/w").write_bytes(b"other weights")
    words = ["publish", "another", "--name=m", "--store", cluster.store]
    return cluster.command(*words, umask=0o022, check=True).stdout.strip()


def publish(cluster, folder, umask, is_move=False):
    """Publishes and tags it. Returns the manifest, the record and the tag, and then any second move."""
    (cluster.store / folder).mkdir()
    (cluster.store / folder / "w").write_bytes(b"weights")
    store = ["--store", cluster.store]
    ref = cluster.command("publish", folder, "--name=m", *store, umask=umask, check=True).stdout.strip()
    cluster.command(
        "tag", publish_another(cluster) if is_move else ref, "prod", *store, umask=umask, check=True
    )
    names = [f"manifests/{ref[2:]}", f"versions/{ref}", "tags/m@prod@moves"] + [
        "tags/m@prod@moves@2"
    ] * is_move
    return [cluster.store / ".chainload" / name for name in names]


@pytest.mark.parametrize(
    ("first", "second", "mode"),
    [(0o022, 0o077, 0o644), (0o027, 0o077, 0o640), (0o077, 0o077, 0o600), (0o077, 0o022, 0o644)],
)
def test_a_second_publish_or_tag_keeps_the_readers_of_the_first(cluster, first, second, mode, is_move):
    assert {stat.S_IMODE(it.stat().st_mode) for it in publish(cluster, "a", first)} == {0o666 & ~first}
    assert {stat.S_IMODE(it.stat().st_mode) for it in publish(cluster, "b", second, is_move)} == {mode}


def test_it_keeps_a_private_files_owner_and_group(cluster, is_move):
    require("root", os.geteuid() == 0)
    for path in publish(cluster, "a", 0o027):
        shutil.chown(path, OTHER, OTHER)
    found = [it.stat() for it in publish(cluster, "b", 0o077, is_move)]
    assert {(it.st_uid, it.st_gid, stat.S_IMODE(it.st_mode)) for it in found} == {(OTHER, OTHER, 0o640)}


def test_it_keeps_an_acl_and_does_not_take_its_mask_for_the_groups_right(cluster, is_move):
    # The owner, one more user, the group, the mask, and others.
    rights = [(0x01, 6, -1), (0x02, 4, os.getuid()), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in rights)
    for path in publish(cluster, "a", 0o077):
        os.setxattr(path, ACL, acl)
    assert {os.getxattr(it, ACL) for it in publish(cluster, "b", 0o077, is_move)} == {acl}


def tag_again(cluster, is_move, mode, umask, launcher=()):
    """Sets a tag that belongs to another user and group. Returns the outcome, and what the tag is then."""
    require("root", os.geteuid() == 0)
    _, record, tag = publish(cluster, "a", 0o022)
    shutil.chown(tag, OTHER, OTHER)
    tag.chmod(mode)
    ref = publish_another(cluster) if is_move else record.name
    argv = [*launcher, BINARY, "tag", ref, "prod", "--store", cluster.store]
    return subprocess.run(argv, umask=umask, capture_output=True, text=True), tag.stat()


def test_the_old_group_does_not_get_the_new_groups_right_to_write(cluster, is_move):
    tagged, tag = tag_again(cluster, is_move, 0o640, umask=0o007)
    assert (tagged.returncode, tag.st_gid, stat.S_IMODE(tag.st_mode)) == (0, OTHER, 0o640)


def can_read_tag(cluster: Cluster, is_move: bool, user: int, group: int) -> bool:
    as_them = {"user": user, "group": group, "extra_groups": [], "capture_output": True}
    return not subprocess.run(
        ["cat", "m@prod@moves", f"m@prod@moves@{1 + is_move}"],
        cwd=cluster.store / ".chainload/tags",
        **as_them,
    ).returncode


def test_the_new_group_can_read_too(cluster, is_move):
    tag_again(cluster, is_move, 0o640, umask=0o027)
    groups = OTHER, os.getegid(), OTHER + 1
    assert [can_read_tag(cluster, is_move, OTHER + 1, it) for it in groups] == [1, 1, 0]


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_a_publisher_who_may_not_chown_locks_no_owner_out(cluster, is_move, mode):
    assert tag_again(cluster, is_move, mode, umask=0o077, launcher=POWERLESS)[0].returncode == 0
    readers = [(OTHER, OTHER + 1), (OTHER + 1, OTHER), (OTHER + 1, os.getegid())]
    assert [can_read_tag(cluster, is_move, *it) for it in readers] == [True, mode == 0o640, False]


def test_the_first_move_keeps_the_readers_of_an_earlier_releases_tag(cluster: Cluster) -> None:
    ref, tags = cluster.publish("m", {"w": b"weights"}), cluster.store / ".chainload/tags"
    tags.mkdir()
    (tags / "m@prod").write_text(ref[2:])
    (tags / "m@prod").chmod(0o640)
    cluster.command("tag", ref, "prod", "--store", cluster.store, umask=0o077, check=True)
    assert {stat.S_IMODE(it.stat().st_mode) for it in tags.glob("m@prod@*")} == {0o640}


def test_where_there_are_no_acls_such_a_publisher_leaves_the_old_entry(cluster, is_move):
    require("mount", subprocess.run(["mount", "-t", "ramfs", "none", cluster.store]).returncode == 0)
    tagged, tag = tag_again(cluster, is_move, 0o600, umask=0o077, launcher=POWERLESS)
    assert (tagged.returncode, tag.st_uid) == (77, OTHER)


def test_where_there_are_no_acls_a_publisher_is_told_that_its_group_is_shut_out(
    cluster: Cluster, is_move: bool
) -> None:
    require("mount", subprocess.run(["mount", "-t", "ramfs", "none", cluster.store]).returncode == 0)
    tagged, tag = tag_again(cluster, is_move, 0o640, umask=0o007)
    assert (tagged.returncode, tag.st_gid, stat.S_IMODE(tag.st_mode)) == (0, OTHER, 0o640)
    assert "keeps its old group" in tagged.stderr


@pytest.mark.parametrize("umask", [0o000, 0o022, 0o077])
def test_an_upload_widens_no_files_mode(cluster: Cluster, umask: int) -> None:
    require("root", os.geteuid() == 0)
    (folder := cluster.dir / "cache").mkdir()
    folder.chmod(0o755)
    (folder / "closed").mkdir(0o700)
    modes = {
        "public": 0o644,
        "fixed": 0o444,
        "ours": 0o640,
        "theirs": 0o640,
        "own": 0o600,
        "closed/in": 0o644,
    }
    for name, mode in modes.items():
        (folder / name).write_text(name)
        (folder / name).chmod(mode)
    shutil.chown(folder / "theirs", group=OTHER)
    said = cluster.command("publish", folder, "--upload", "--name=m", "--store", cluster.store, umask=umask)
    assert said.returncode == 0 and "check that agents can read them" in said.stderr
    [copy] = (cluster.store / "chainload-uploads/m").iterdir()
    expected = {name: mode & ~umask for name, mode in (modes | {"theirs": 0o600, "closed/in": 0o600}).items()}
    assert {name: stat.S_IMODE((copy / name).stat().st_mode) for name in modes} == expected


@pytest.mark.parametrize("by_acl", [False, True])
def test_an_upload_gives_a_groups_right_to_those_who_share_the_store_only_when_told_to(
    cluster: Cluster, by_acl: bool
) -> None:
    require("root", os.geteuid() == 0)
    if by_acl:
        rights = [(0x01, 7, -1), (0x04, 5, -1), (0x08, 5, OTHER), (0x10, 5, -1), (0x20, 5, -1)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in rights)
        os.setxattr(cluster.store, "system.posix_acl_default", acl)
    else:
        shutil.chown(cluster.store, group=OTHER)
        cluster.store.chmod(0o2775)
    (folder := cluster.dir / "cache").mkdir()
    (folder / "w").write_text("weights")
    folder.chmod(0o755)
    (folder / "w").chmod(0o640)
    for flags, mode in ([], 0o600), (["--uploads-guarded"], 0o640):
        cluster.command(
            "publish",
            folder,
            "--upload",
            "--name=m",
            *flags,
            "--store",
            cluster.store,
            umask=0o022,
            check=True,
        )
        assert stat.S_IMODE(max(cluster.store.glob("chainload-uploads/m/*/w")).stat().st_mode) == mode


def test_an_upload_of_a_private_folder_is_private(cluster: Cluster) -> None:
    (folder := cluster.dir / "cache").mkdir(0o700)
    (folder / "w").write_text("weights")
    (folder / "w").chmod(0o644)
    said = cluster.command("publish", folder, "--upload", "--name=m", "--store", cluster.store, umask=0o022)
    assert said.returncode == 0 and "check that agents can read them" in said.stderr
    [copy] = cluster.store.glob("chainload-uploads/m/*/w")
    assert stat.S_IMODE(copy.stat().st_mode) == 0o600


# As on a mount that sends a file's bytes when it is first closed, and then fails.
FAILING_CLOSE = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_there = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAILS_IN"));
    int fails = is_there && lseek(fd, 0, SEEK_CUR) > 0 && ftruncate(fd, 0) == 0;
    int outcome = syscall(SYS_close, fd);
    return fails ? (errno = EIO, -1) : outcome;
}
"""


# Runs a command as on a disk that has failed, so that its file system has turned read-only.
FAILING_SYNC = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char **argv) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fsync, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EROFS),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {4, rules};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 99;
    return execvp(argv[1], argv + 1);
}
"""


@pytest.mark.parametrize("folder", ["manifests", "versions", "tags"])
def test_a_write_that_fails_at_close_leaves_the_old_entry(cluster, folder):
    entries, library = publish(cluster, "a", 0o022), cluster.dir / "close.so"
    before = [it.read_bytes() for it in entries]
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAILING_CLOSE.encode(), check=True
    )
    words = ["tag", entries[1].name, "prod"] if folder == "tags" else ["publish", "a", "--name=m"]
    env = os.environ | {"LD_PRELOAD": str(library), "FAILS_IN": f"/.chainload/{folder}/"}
    assert cluster.command(*words, "--store", cluster.store, env=env).returncode == 1
    assert [it.read_bytes() for it in entries] == before
    assert not list(cluster.store.rglob("*#*"))


def test_nothing_is_confirmed_on_a_file_system_that_has_failed(cluster):
    entries, launcher = publish(cluster, "a", 0o022), cluster.dir / "failing"
    subprocess.run(["cc", "-xc", "-", "-o", launcher], input=FAILING_SYNC.encode(), check=True)
    for words in ["tag", entries[1].name, "prod"], ["publish", "a", "--name=m"]:
        run = subprocess.run([launcher, BINARY, *words, "--store", cluster.store], capture_output=True)
        assert run.returncode == 77, run


def test_a_publisher_who_may_not_keep_the_times_still_publishes(cluster):
    publish(cluster, "a", 0o022)
    (cluster.store / ".chainload/attributes").chmod(0o555)
    launcher = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override"]
    argv = [*launcher, BINARY, "publish", "a", "--name=other", "--store", cluster.store]
    published = subprocess.run(argv, capture_output=True, text=True)
    assert published.returncode == 0 and "are not kept" in published.stderr, published.stderr
