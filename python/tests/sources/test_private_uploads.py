"""Nothing that `publish` writes is more open than its source, and a repeated upload is stored once."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import unquote
from urllib.request import urlopen

import pytest
import test_hub
import test_shared_stores
from bucket import Bucket
from checks import BAD_REQUEST, assert_fails, load
from conftest import Cluster, known_bug
from hub import Hub
from server import Exchange, Server, served
from test_shared_stores import FIRST, SECOND, run

hub, store = test_hub.hub, test_shared_stores.store


def save(folder: Path) -> Path:
    (folder / "secret-name").mkdir(parents=True)
    (folder / "secret-name/w").write_text("secret-weights")
    subprocess.run(["chmod", "-R", "a+rX", folder], check=True)
    return folder


def publish(store: Path, path: Path, *flags: str, name: str = "m") -> str:
    published = run(store, 0, "publish", str(path), "--name", name, *flags)
    assert published.returncode == 0, published.stderr
    return published.stdout.strip()


def seen_by(user: int, store: Path) -> str:
    """The names and the contents that tell of the checkpoint."""
    look = "find . | grep secret; grep -rls secret .; find .chainload/manifests -type f -readable"
    as_them = {"user": user, "group": user, "extra_groups": [], "capture_output": True, "text": True}
    return str(subprocess.run(look, shell=True, cwd=store, **as_them).stdout)


@pytest.mark.parametrize("closed", ["home", "home/run", "home/run/secret-name"])
def test_an_upload_is_as_private_as_the_whole_path_to_its_source(store: Path, closed: str) -> None:
    source = save(store.parent / "home/run")
    (store.parent / closed).chmod(0o700)
    publish(store, source, "--upload")
    assert [it for it in seen_by(FIRST, store).split() if not it.endswith("/secret-name")] == []
    assert bool(seen_by(FIRST, store)) == closed.endswith("secret-name")


def test_the_folders_above_count_unless_vouched_for_or_above_the_store_too(store: Path) -> None:
    source = save(store.parent / "home/run")
    source.parent.chmod(0o700)
    (inner := source.parent / "store").mkdir()
    assert run(store, 0, "publish", str(source), "--name=m", "--upload", "--uploads-guarded").returncode == 0
    assert "secret-name/w" in seen_by(FIRST, store)
    argv = [store.parent / "chainload", "publish", source, "--name=m", "--upload", "--store", inner]
    subprocess.run(argv, check=True, umask=0o022)
    assert next(inner.rglob("w")).stat().st_mode & 0o777 == 0o644


def test_a_private_download_shows_no_names(store: Path, hub: Hub) -> None:
    hub.push("org/m", {"secret-name": b"secret-weights"})
    hub.private.add("org/m")
    assert run(store, 0, "publish", "hf://org/m", "--name=m", "--upload").returncode == 0
    assert seen_by(FIRST, store) == ""


@pytest.mark.parametrize("other_place", [None, "public", "private"])
def test_publishing_again_closes_what_is_more_open_than_any_place(
    store: Path, other_place: str | None
) -> None:
    folder = save(store / "a")
    publish(store, folder)
    if other_place:
        publish(store, other := save(store / "b"))
    if other_place == "private":
        other.chmod(0o700)
        os.chown(other, SECOND, SECOND)
        os.chown(other / "secret-name/w", SECOND, SECOND)
    folder.chmod(0o700)
    publish(store, folder)
    assert bool(seen_by(FIRST, store)) == (other_place == "public")
    assert ("manifests/" in seen_by(SECOND, store)) == bool(other_place)


def test_publishing_again_closes_a_version_that_has_two_names(store: Path) -> None:
    folder = save(store / "a")
    publish(store, folder)
    publish(store, folder, name="other")
    folder.chmod(0o700)
    publish(store, folder)
    publish(store, folder, name="other")
    assert "manifests/" not in seen_by(FIRST, store)


def test_a_bucket_needs_the_operators_word_once_for_files_that_need_a_login(cluster: Cluster) -> None:
    def by_policy(exchange: Exchange) -> object:
        is_denied = "/private" in exchange.path and "Authorization" not in exchange.headers
        return (403, {}, b"") if is_denied else bucket.answer(exchange)

    files = {
        "public/w": b"0",
        "private1/w": b"1",
        "private2/w": b"2",
        "mixed/big": b"33",
        "mixed/private": b"4",
    }
    with Bucket(dict(files)) as bucket, Server(by_policy) as front:
        store = f"s3://bucket?endpoint={front.url}&access_key_id=publisher&secret_access_key=s"
        (local := cluster.dir / "local").mkdir(0o700)
        (local / "w").write_text("5")
        for words in ["private1"], ["mixed"], [local, "--upload", "--uploads-guarded"]:
            assert_fails(cluster.try_index(*words, store=store), BAD_REQUEST, "--manifests-guarded")
        assert bucket.objects == files
        cluster.index("public", store=store)
        cluster.index("private1", "--manifests-guarded", store=store)
        cluster.index("private2", store=store)
        cluster.index(local, "--upload", "--uploads-guarded", store=store)

        bucket.objects |= {f"copy/{key}": it for key, it in bucket.objects.items()}
        copy = store.replace("s3://bucket", "s3://bucket/copy")
        assert_fails(cluster.try_index("private2", store=copy), BAD_REQUEST, "--manifests-guarded")


def test_a_web_servers_rule_for_the_files_covers_their_manifest(cluster: Cluster) -> None:
    def by_rule(exchange: Exchange) -> object:
        return (403, {}, b"") if unquote(exchange.path).startswith("/m/") else served(exchange, cluster.store)

    ref = cluster.publish("m", {"w": b"weights"})
    with Server(by_rule) as web, known_bug("B114", "the manifest shows"):
        try:
            urlopen(f"{web.url}/.chainload/manifests/{ref[2:]}").close()
        except HTTPError:
            pass
        else:
            raise AssertionError("the manifest shows")


def test_a_repeated_upload_is_stored_once_unless_the_first_is_spoilt(cluster: Cluster) -> None:
    source = save(cluster.dir / "run")
    (source / "w.safetensors").write_bytes((2).to_bytes(8, "little") + b"{}")
    [ref] = {cluster.index(source, "--upload") for _ in range(3)}
    [copy] = (cluster.store / "chainload-uploads/m").iterdir()
    (copy / "secret-name/w").write_text("secret-wEights")
    assert cluster.index(source, "--upload") == ref
    assert load(cluster.add_agent(), ref)["secret-name/w"] == b"secret-weights"


def test_a_repeated_download_is_stored_once_in_a_bucket(cluster: Cluster, hub: Hub) -> None:
    hub.push("org/m", {"w": b"weights"})
    with Bucket({}) as bucket:
        assert len({cluster.index("hf://org/m", "--upload", store=bucket.store) for _ in range(2)}) == 1
        assert len([it for it in bucket.objects if it.startswith("chainload-uploads/")]) == 1


def test_one_file_is_uploaded_alone(cluster: Cluster) -> None:
    source = save(cluster.dir / "run")
    (source / "beside").symlink_to("nowhere")
    (source / "weights").write_text("one")
    assert_fails(cluster.try_index(source / "weights"), BAD_REQUEST, "--upload")
    assert cluster.index(source / "weights", "--upload") == cluster.publish("m", {"weights": b"one"})


def test_an_upload_that_has_become_a_link_is_no_copy(cluster: Cluster) -> None:
    source = save(cluster.store / "run")
    ref = cluster.index(source, "--upload")
    [copy] = cluster.store.glob("chainload-uploads/m/*/secret-name/w")
    copy.unlink()
    copy.symlink_to(source / "secret-name/w")
    cluster.index(source, "--upload")
    (source / "secret-name/w").unlink()
    assert load(cluster.add_agent(), ref) == {"secret-name/w": b"secret-weights"}


@pytest.mark.parametrize("by_an_earlier_release", [False, True])
def test_what_the_operator_has_opened_stays_open(store: Path, by_an_earlier_release: bool) -> None:
    (folder := save(store / "a")).chmod(0o700)
    publish(store, folder, "--manifests-guarded")
    if by_an_earlier_release:
        next(store.rglob("*.guarded")).unlink()
    else:
        publish(store, folder)
    for flags in ["--upload"], [], []:
        publish(store, folder, *flags, name="experiment")
    assert "manifests/" in seen_by(FIRST, store)


def test_uploading_again_closes_a_copy_that_is_more_open_than_its_source(store: Path) -> None:
    publish(store, source := save(store.parent / "run"), "--upload")
    source.chmod(0o700)
    publish(store, source, "--upload")
    assert not seen_by(FIRST, store)
    assert len(list(store.glob("chainload-uploads/m/*"))) == 1


@pytest.mark.parametrize("reason", ["it was vouched for", "it was opened by hand", "its source is open"])
def test_uploading_again_leaves_open_what_is_meant_to_be(store: Path, reason: str) -> None:
    (source := save(store.parent / "home/run")).parent.chmod(0o700)
    first = save(store.parent / "public") if "source" in reason else source
    publish(store, first, "--upload", *["--uploads-guarded"] * ("vouched" in reason))
    if "hand" in reason:
        subprocess.run(["chmod", "-R", "a+rX", store], check=True)
    for _ in range(2):
        publish(store, source, "--upload")
    assert "secret-name/w" in seen_by(FIRST, store) and "manifests/" in seen_by(FIRST, store)


@pytest.mark.parametrize("flags", [[], ["--uploads-guarded"]])
def test_a_copy_of_two_sources_is_closed_only_with_both(store: Path, flags: list[str]) -> None:
    first, second = save(store.parent / "first"), save(store.parent / "second")
    publish(store, first, "--upload", *flags)
    publish(store, second, "--upload")
    for source, is_open in (second, True), (first, bool(flags)):
        source.chmod(0o700)
        publish(store, source, "--upload")
        assert ("secret-name/w" in seen_by(FIRST, store), bool(seen_by(FIRST, store))) == (is_open, is_open)


def test_uploads_that_overlap_all_count_as_sources(store: Path) -> None:
    sources = [save(store.parent / f"run{it}") for it in range(8)]
    publish(store, sources[0], "--upload")
    with ThreadPoolExecutor(len(sources)) as pool:
        list(pool.map(lambda it: publish(store, it, "--upload"), sources))
    [receipt] = store.rglob("*.upload-*")
    assert len(json.loads(receipt.read_text())) == len(sources)


def test_uploading_again_closes_a_copy_that_an_earlier_release_made(store: Path) -> None:
    publish(store, source := save(store.parent / "run"), "--upload")
    next(store.rglob("*.upload-*")).unlink()
    source.chmod(0o700)
    publish(store, source, "--upload")
    with known_bug("B117", "it stays open"):
        assert not seen_by(FIRST, store), "it stays open"


def test_an_upload_with_two_names_goes_with_the_last(cluster: Cluster) -> None:
    cluster.command(
        "publish",
        save(cluster.dir / "run"),
        "--upload",
        "--name=org/rc",
        "--store",
        cluster.store,
        check=True,
    )
    [copy] = cluster.store.glob("chainload-uploads/**/secret-name/w")
    cluster.command("publish", copy.parent.parent, "--name=m", "--store", cluster.store, check=True)
    gc = ["--keep=0", "--grace=0s", "--delete-files", "--without-fleet", "--store", cluster.store]
    for name in "org/rc", "org/rc", "m", "m":
        assert copy.exists()
        cluster.command("gc", name, *gc, check=True)
    assert not copy.exists()
