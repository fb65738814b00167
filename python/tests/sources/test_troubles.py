"""A long `publish` waits out what may pass, and stops at once for what will not."""

import subprocess
import time

import pytest
from bucket import Bucket
from checks import BAD_REQUEST, DENIED, assert_fails
from conftest import BINARY, Cluster
from server import Exchange, Server

Answer = tuple[int, dict[str, str], bytes]
WEIGHTS = bytes(9_000_000)


@pytest.mark.parametrize("word", ["bytes=8388608-", "/versions/", "/chainload-uploads/"])
def test_a_long_publish_outlasts_an_outage_at_any_step(cluster: Cluster, word: str) -> None:
    ends: list[float] = []

    def answer(exchange: Exchange) -> Answer:
        if word in exchange.path + exchange.headers.get("Range", ""):
            ends.append(time.monotonic() + 9)
        return (503, {}, b"") if ends and time.monotonic() < ends[0] else bucket.answer(exchange)

    ref = cluster.publish("m", {"w": WEIGHTS})
    cluster.dir.chmod(0o755)
    with Bucket({}) as bucket, Server(answer) as gateway:
        store = bucket.store.replace(bucket.url, gateway.url)
        published = cluster.try_index(cluster.store / "m", "--upload", store=store)
    assert_fails(published, 0, "trying again")
    assert published.stdout.strip() == ref


def test_a_store_that_takes_no_write_is_found_before_the_hashing(cluster: Cluster) -> None:
    with Bucket({"m/w": WEIGHTS}) as bucket:
        with Server(lambda it: (403, {}, b"") if it.method == "PUT" else bucket.answer(it)) as gateway:
            assert_fails(cluster.try_index("m", store=bucket.store.replace(bucket.url, gateway.url)), DENIED)
        assert bucket.file_bytes() == 0


def test_a_mount_that_cannot_rename_is_named_and_tried_once(cluster: Cluster) -> None:
    (cluster.store / "w").write_bytes(WEIGHTS)
    strace = [
        "strace",
        "-f",
        "-o",
        cluster.dir / "trace",
        "--trace=/^rename",
        "--inject=/^rename:error=ENOSYS",
    ]
    argv = [*strace, BINARY, "publish", "w", "--name=m", "--store", cluster.store]
    assert_fails(subprocess.run(argv, capture_output=True, text=True), BAD_REQUEST, "cannot rename", "URL")
    assert (cluster.dir / "trace").read_text().count("INJECTED") == 1


@pytest.mark.parametrize(("word", "phrase"), [("bytes=", "`Range`"), ("list-type", "web page")])
def test_an_answer_that_can_never_be_used_is_no_outage(cluster: Cluster, word: str, phrase: str) -> None:
    def answer(exchange: Exchange) -> Answer:
        is_odd = word in exchange.path + exchange.headers.get("Range", "")
        return (200, bucket.headers("m/w"), b"<!DOCTYPE html><br>") if is_odd else bucket.answer(exchange)

    with Bucket({"m/w": b"weights"}) as bucket, Server(answer) as gateway:
        store = bucket.store.replace(bucket.url, gateway.url)
        assert_fails(cluster.try_index("m", store=store), BAD_REQUEST, phrase)
