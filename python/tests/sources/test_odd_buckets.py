"""Buckets that differ from S3 in small ways serve all the same."""

import json
import time

import pytest
from bucket import Bucket
from checks import DENIED, assert_fails, load
from conftest import Cluster
from server import Exchange, Server

GC = ["gc", "--keep=0", "--grace=0s", "--delete-files", "--without-fleet"]


@pytest.mark.parametrize(
    "oddity", ["bare ETags", "no DeleteObjects", "no DELETE", "whole is 200", "weak ETags", "no ETags"]
)
def test_a_version_lives_its_whole_life(cluster: Cluster, oddity: str) -> None:
    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        if exchange.method == {"no DeleteObjects": "POST", "no DELETE": "DELETE"}.get(oddity):
            return 501, {}, b""
        if oddity == "bare ETags" and (tag := exchange.headers["If-Match"]):
            exchange.headers.replace_header("If-Match", f'"{tag}"')
        status, headers, body = bucket.answer(exchange)
        if oddity == "whole is 200" and body == b"weights":
            status, _ = 200, headers.pop("Content-Range", None)
        if oddity in ("weak ETags", "no ETags") and exchange.method == "HEAD" and status == 200:
            tag = headers.pop("ETag")
            headers |= {"ETag": f"W/{tag}"} if oddity == "weak ETags" else {}
        return status, headers, body

    files = {"a/w": b"weights", "copy/w": b"weights"}
    with Bucket(files, has_conditions=True) as bucket, Server(answer) as gateway:
        store = bucket.store.replace(bucket.url, gateway.url)
        [ref] = {cluster.index(folder, store=store) for folder in ("a", "copy")}
        assert load(cluster.add_agent(store=store), ref) == {"w": b"weights"}
        began = int(time.time())
        assert_fails(cluster.command(*GC, "--store", store), 0)
        # This bucket dates every write to 1970.
        assert json.loads(files[f".chainload/versions/{ref}"])["retired_unix_seconds"] >= began
        assert_fails(cluster.command(*GC, "--store", store), 0)
        left = {key.split(".freed-")[0] for key in files if not key.startswith(".chainload/sweeps/")}
        assert left == {"a/w", "copy/w", f".chainload/versions/{ref}", f".chainload/manifests/{ref[2:]}"}
        for files["a/w"] in b"1", b"2":
            assert_fails(cluster.command("tag", cluster.index("a", store=store), "prod", "--store", store), 0)


def test_no_deletion_takes_a_file_that_was_just_saved(cluster: Cluster) -> None:
    def save(exchange: Exchange) -> None:
        if exchange.method in ("DELETE", "POST") and files.get("a/w") == b"old":
            files["a/w"] = b"new"

    with Bucket(files := {"a/w": b"old"}, save, has_conditions=True) as bucket:
        cluster.index("a", store=bucket.store)
        for _ in range(2):
            assert_fails(cluster.command(*GC, "--store", bucket.store), 0)
    assert files.get("a/w") == b"new"


def test_an_expired_key_that_cannot_be_renewed_is_a_denial(cluster: Cluster) -> None:
    with Server(lambda _: (400, {}, b"<Error><Code>ExpiredToken</Code></Error>")) as bucket:
        store = f"s3://bucket?endpoint={bucket.url}&access_key_id=old&secret_access_key=s"
        assert_fails(cluster.command("resolve", "m:prod", "--store", store), DENIED, "ExpiredToken")
