"""A publisher's umask keeps new entries private, and takes no reader from those that it replaces."""

import os
import shutil
import stat
import struct

import pytest
from conftest import require

OTHER = 61_007
ACL = "system.posix_acl_access"


def publish(cluster, folder, umask):
    """Publishes and tags it. Returns the manifest, the record and the tag."""
    (cluster.store / folder).mkdir()
    (cluster.store / folder / "w").write_bytes(b"weights")
    store = ["--store", cluster.store]
    ref = cluster.command("publish", folder, "--name=m", *store, umask=umask, check=True).stdout.strip()
    cluster.command("tag", ref, "prod", *store, umask=umask, check=True)
    names = [f"manifests/{ref[2:]}", f"versions/{ref}", "tags/m@prod"]
    return [cluster.store / ".chainload" / name for name in names]


@pytest.mark.parametrize(
    ("first", "second", "mode"),
    [(0o022, 0o077, 0o644), (0o027, 0o077, 0o640), (0o077, 0o077, 0o600), (0o077, 0o022, 0o644)],
)
def test_a_second_publish_or_tag_keeps_the_readers_of_the_first(cluster, first, second, mode):
    assert {stat.S_IMODE(it.stat().st_mode) for it in publish(cluster, "a", first)} == {0o666 & ~first}
    assert {stat.S_IMODE(it.stat().st_mode) for it in publish(cluster, "b", second)} == {mode}


def test_it_keeps_a_private_files_owner_and_group(cluster):
    require("root", os.geteuid() == 0)
    for path in publish(cluster, "a", 0o027):
        shutil.chown(path, OTHER, OTHER)
    found = [it.stat() for it in publish(cluster, "b", 0o077)]
    assert {(it.st_uid, it.st_gid, stat.S_IMODE(it.st_mode)) for it in found} == {(OTHER, OTHER, 0o640)}


def test_it_keeps_an_acl_and_does_not_take_its_mask_for_the_groups_right(cluster):
    # The owner, one more user, the group, the mask, and others.
    rights = [(0x01, 6, -1), (0x02, 4, os.getuid()), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in rights)
    for path in publish(cluster, "a", 0o077):
        os.setxattr(path, ACL, acl)
    assert {os.getxattr(it, ACL) for it in publish(cluster, "b", 0o077)} == {acl}
