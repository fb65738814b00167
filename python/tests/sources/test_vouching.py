"""`publish`, `tag` and `resolve` vouch only for what will load, and never abort."""

import mmap
import os
import resource
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from bucket import Bucket
from checks import BAD_DATA, DENIED, NO_SUCH_VERSION, assert_fails
from conftest import BINARY, Cluster, require
from server import Server


def test_tag_hashes_the_last_chunk_of_every_file(cluster):
    for rank in range(70):
        (folder := cluster.store / f"m/{rank:02}").mkdir(parents=True)
        (folder / "a").write_bytes(b"small")
        (folder / "w").touch()
        os.truncate(folder / "w", 4 << 20)
    ref = cluster.command("publish", "m", "--name=m", "--store", cluster.store, check=True).stdout.strip()
    with open(folder / "w", "r+b") as file:
        file.write(b"another step")
    assert_fails(cluster.command("tag", ref, "prod", "--store", cluster.store), BAD_DATA, "69/w has changed")


@contextmanager
def tagging(cluster, is_denied, denial=b"", denied=403):
    """Gives a bucket's objects, and a way to tag its version through a gateway that denies some answers."""

    def answer(exchange):
        status, headers, body = bucket.answer(exchange)
        return (denied, {}, denial) if is_denied(exchange.path, status) else (status, headers, body)

    with Bucket({f"m/{it}": it.encode() for it in [*"abc", "d.json"]}) as bucket, Server(answer) as gateway:
        ref, store = cluster.index("m", store=bucket.store), bucket.store.replace(bucket.url, gateway.url)
        yield bucket.objects, lambda *flags: cluster.command("tag", ref, "prod", *flags, "--store", store)


def test_tag_sees_a_lost_file_where_absence_is_denied(cluster):
    with tagging(cluster, lambda path, status: status == 404) as (objects, tag):
        assert tag().returncode == 0
        del objects["m/b"]
        assert_fails(tag(), DENIED, "m/b")


def test_tag_sees_a_lost_folder_where_absence_is_denied(cluster):
    with tagging(cluster, lambda path, status: status == 404) as (objects, tag):
        del objects["m/a"], objects["m/b"], objects["m/c"], objects["m/d.json"]
        assert_fails(tag(), DENIED, "may be gone")
        assert not [it for it in objects if "/tags/" in it]


def test_tag_sees_a_lost_folder_though_it_may_not_list(cluster: Cluster) -> None:
    with tagging(cluster, lambda path, status: status == 404 or "list-type" in path) as (objects, tag):
        del objects["m/a"], objects["m/b"], objects["m/c"], objects["m/d.json"]
        assert_fails(tag(), DENIED, "may be gone")


def test_tag_sees_a_lost_manifest_where_absence_is_denied(cluster: Cluster) -> None:
    with tagging(cluster, lambda path, status: status == 404 or "list-type" in path) as (objects, tag):
        del objects[next(it for it in objects if "/manifests/" in it)]
        assert_fails(tag(), DENIED, "may be gone")


@pytest.mark.parametrize("rights", [["/.chainload/"], ["/.chainload/tags/", "/.chainload/versions/"]])
def test_a_login_that_can_see_no_sign_of_the_files_must_say_so(cluster: Cluster, rights: list[str]) -> None:
    def is_denied(path: str, status: int) -> bool:
        return status == 404 and "/tags/" not in path or not any(it in path for it in rights)

    with tagging(cluster, is_denied) as (objects, tag):
        assert_fails(tag(), DENIED, "--allow-incomplete")
        assert not [it for it in objects if "/tags/" in it]
        assert_fails(tag("--allow-incomplete"), 0)
        assert [it for it in objects if "/tags/" in it]


@pytest.mark.parametrize(("status", "code"), [(409, b"BlobArchived"), (403, b"InvalidObjectState")])
def test_tag_refuses_a_version_that_is_archived(cluster: Cluster, status: int, code: bytes) -> None:
    body = b"<Error><Code>%s</Code></Error>" % code
    with tagging(cluster, lambda path, _: path.endswith("/m/d.json"), body, status) as (_, tag):
        assert tag().returncode != 0


def test_tag_sees_a_lost_folder_where_the_denial_is_for_not_listing(cluster):
    denial = b"<Message>User: ci is not authorized to perform: s3:ListBucket on resource</Message>"
    with tagging(cluster, lambda path, status: status == 404, denial) as (objects, tag):
        assert_fails(tag(), 0)
        del objects["m/a"], objects["m/b"], objects["m/c"], objects["m/d.json"]
        assert_fails(tag(), BAD_DATA, "is missing")


def test_a_denied_file_fails_tag_and_hides_no_loss(cluster):
    with tagging(cluster, lambda path, status: path.endswith(("/m/a", "/m/b"))) as (objects, tag):
        assert_fails(tag(), DENIED, "may be gone")
        objects["m/c"] = b"x"
        for _ in range(10):
            assert_fails(tag(), BAD_DATA, "m/c has changed")
        assert not [it for it in objects if "/tags/" in it]


@pytest.mark.parametrize(
    "name", [".nfs0000000001a2b3c400000007", "d/.fuse_hidden0000000200000001", ".__smb01F3"]
)
def test_a_deleted_file_that_a_mount_still_shows_is_left_out(cluster, name):
    ref = cluster.publish("m", {"d/w": b"new", ".nfsrc": b"ours"})
    (cluster.store / "m" / name).write_bytes(b"old")
    again = cluster.try_index("m")
    assert again.stdout.strip() == ref and "left out a deleted file" in again.stderr


def test_publish_names_a_program_that_readers_cannot_run(cluster):
    cluster.publish("m", {"a-table": b"numbers", "stub": b"#!/bin/sh\n"})
    for file in (cluster.store / "m").iterdir():
        file.chmod(0o755)
    assert_fails(cluster.try_index("m"), 0, "readers see stub as not executable")


def test_resolve_refuses_a_whole_digest_that_is_not_published(cluster):
    ref = cluster.publish("m", {"w": b"1"})
    assert cluster.command("resolve", ref, "--store", cluster.store).stdout.strip() == ref
    for wrong in "m@" + "0" * 64, "other" + ref:
        assert_fails(cluster.command("resolve", wrong, "--store", cluster.store), NO_SUCH_VERSION)


def test_publish_goes_on_though_its_log_cannot_be_written(cluster):
    cluster.publish("m", {"w": b"1"})
    with open("/dev/full", "w") as full:
        argv = [BINARY, "publish", "m", "--name=n", "--store", cluster.store]
        assert subprocess.check_output(argv, stderr=full).startswith(b"n@")


def test_the_names_in_crowded_headers_are_not_kept(cluster):
    header = ("{" + ",".join(f'"{it:x}":{{}}' for it in range(700_000)) + "}").encode()
    (cluster.store / "m").mkdir()
    for shard in range(16):
        (cluster.store / f"m/{shard}.safetensors").write_bytes(len(header).to_bytes(8, "little") + header)
    # The command ends after the check, and so before the hashing's many threads count against the limit.
    (cluster.store / "m/empty.safetensors").touch()
    capped = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_DATA, (500 << 20,) * 2)}
    assert_fails(cluster.command("publish", "m", "--name=m", "--store", cluster.store, **capped), BAD_DATA)


def test_a_login_that_may_read_only_the_configuration_cannot_tag(cluster):
    with tagging(cluster, lambda path, status: status == 404 or path[:-1].endswith("/m/")) as (objects, tag):
        assert_fails(tag(), DENIED, "may be gone")
        objects["m/d.json"] = b"x" * len(objects["m/d.json"])
        assert_fails(tag(), BAD_DATA, "m/d.json has changed")


def test_tag_hashes_all_of_a_file_that_was_written_since(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w": (weights := os.urandom(5 << 20))})
    for saved, code in (weights, 0), (b"next" + weights[4:], BAD_DATA):
        (cluster.store / "m/w").write_bytes(saved)
        assert_fails(cluster.command("tag", ref, "prod", "--store", cluster.store), code)


class ConsistentBucket(Bucket):
    """Its listings give each object the ETag and the second that its headers do, as S3's do."""

    def listing(self, prefix: str) -> bytes:
        found = [
            f"<Contents><Key>{key}</Key><Size>{len(it)}</Size><ETag>{self.headers(key)['ETag']}</ETag>"
            "<LastModified>1970-01-01T00:00:00.250Z</LastModified></Contents>"
            for key, it in sorted(self.objects.items())
            if key.startswith(prefix)
        ]
        return f"<ListBucketResult>{''.join(found)}</ListBucketResult>".encode()


def test_tag_hashes_all_of_an_object_only_if_its_etag_has_changed(cluster: Cluster) -> None:
    with ConsistentBucket({"m/w": bytes(8 << 20)}) as bucket:
        ref = cluster.index("m", store=bucket.store)
        bucket.log.clear()
        assert_fails(cluster.command("tag", ref, "prod", "--store", bucket.store), 0)
        assert sum(it.method == "GET" and it.path.endswith("/m/w") for it in bucket.log) == 1
        bucket.objects["m/w"] = b"next".ljust(8 << 20, b"\0")
        assert_fails(cluster.command("tag", ref, "prod", "--store", bucket.store), BAD_DATA, "has changed")


def descriptions(cluster: Cluster) -> list[Path]:
    return [
        it
        for part in ("manifests", "versions", "attributes")
        for it in (cluster.store / ".chainload" / part).iterdir()
    ]


def test_a_private_record_stays_so_when_it_is_retired_and_hides_no_other(cluster: Cluster) -> None:
    require("root", os.geteuid() == 0)
    for step in "ab":
        (cluster.store / step).mkdir(0o700)
        (cluster.store / step / "w").write_text(step)
        cluster.command("publish", step, "--name=m", "--store", cluster.store, umask=0o022, check=True)
    gc = ["gc", "--keep=0", "--without-fleet", "--store", cluster.store]
    assert_fails(cluster.command(*gc, umask=0o022), 0)
    assert any(b"retired" in it.read_bytes() for it in descriptions(cluster))
    assert {it.stat().st_mode & 0o777 for it in descriptions(cluster)} == {0o600}
    for path in descriptions(cluster):
        os.chown(path, 4001, 4001)
    public = cluster.publish("open", {"w": b"weights"})
    powerless = ["setpriv", "--inh-caps=-all", "--bounding-set=-all"]
    versions = [*powerless, BINARY, "versions", "--store", cluster.store]
    assert_fails(subprocess.run([*versions, "m"], capture_output=True, text=True), DENIED, "versions/m@")
    listed = subprocess.run(versions, capture_output=True, text=True)
    assert_fails(listed, 0, "leaving out 2")
    assert public in listed.stdout


@pytest.mark.parametrize(
    ("closed", "mode", "expected"), [("m", 0o700, 0o600), ("m/w", 0o640, 0o640), ("m/w", 0o644, 0o644)]
)
def test_what_describes_a_version_is_as_private_as_its_files(
    cluster: Cluster, closed: str, mode: int, expected: int
) -> None:
    (cluster.store / "m").mkdir()
    (cluster.store / "m/w").write_text("weights")
    (cluster.store / closed).chmod(mode)
    cluster.command("publish", "m", "--name=m", "--store", cluster.store, umask=0o022, check=True)
    assert {it.stat().st_mode & 0o777 for it in descriptions(cluster)} == {expected}


def test_the_owner_of_private_files_can_read_their_manifest(cluster: Cluster) -> None:
    require("root", os.geteuid() == 0)
    (cluster.store / "w").touch(0o600)
    (cluster.store / "w").write_text("weights")
    os.chown(cluster.store / "w", 4001, 4001)
    cluster.command("publish", "w", "--name=m", "--store", cluster.store, umask=0o022, check=True)
    for user, code in (4001, 0), (4002, 1):
        as_user = {"user": user, "group": user, "extra_groups": [], "capture_output": True}
        for it in descriptions(cluster):
            assert subprocess.run(["cat", it.name], cwd=it.parent, **as_user).returncode == code, it


def test_tag_sees_a_write_through_a_mapping_in_memory(cluster: Cluster) -> None:
    (cluster.store / "m").mkdir()
    (cluster.store / "m/w").write_bytes(bytes(1 << 20))
    with open(cluster.store / "m/w", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0] = 1
        ref = cluster.index("m")
        mapped[0] = 2
    assert_fails(cluster.command("tag", ref, "prod", "--store", cluster.store), BAD_DATA, "has changed")
