"""`publish --upload` into a bucket that has troubles, with a file that goes in several parts."""

import time
from collections import Counter
from contextlib import contextmanager

import pytest
import test_copying
from bucket import Bucket
from checks import BAD_REQUEST, DENIED, assert_fails, load, size
from server import Server
from test_copying import FILES
from test_oci import archive

hub, registry = test_copying.hub, test_copying.registry


@pytest.fixture(params=["hub", "registry", "folder"])
def source(request, hub, registry, cluster):
    """Where `FILES` are, and their version."""
    hub.push("org/llama", FILES)
    registry.layers = [(None, test_copying.zstd(archive(FILES)))]
    cluster.dir.chmod(0o755)
    places = {"hub": "hf://org/llama", "registry": registry.artifact, "folder": cluster.store / "m"}
    return places[request.param], cluster.publish("m", FILES)


@contextmanager
def behind(gateway):
    with Bucket({}) as bucket, Server(lambda it: gateway(it, bucket)) as server:
        yield bucket, bucket.store.replace(bucket.url, server.url)


def test_each_write_may_lose_its_answer_once(source, cluster):
    (path, ref), tries = source, Counter()

    def gateway(exchange, bucket):
        tries[request := (exchange.method, exchange.path)] += 1
        fails = exchange.method in ("PUT", "POST") and tries[request] == 1
        answer = None if fails and "?uploads" in exchange.path else bucket.answer(exchange)
        return (503, {}, b"") if fails else answer

    with behind(gateway) as (bucket, store):
        assert cluster.index(path, "--upload", store=store) == ref
        assert load(cluster.add_agent(store=store), ref) == FILES
    assert not bucket.uploads and [n for (_, it), n in tries.items() if "partNumber" in it] == [2, 2]


@pytest.mark.parametrize(("flags", "probes"), [(["--uploads-guarded"], 1), ([], 2)])
def test_a_copy_outlasts_an_outage_of_the_bucket_and_reads_its_source_once(hub, cluster, flags, probes):
    files, ends = {"w.bin": FILES["sub/w.bin"] * 7}, []
    hub.push("org/llama", files)

    def gateway(exchange, bucket):
        if "partNumber=2" in exchange.path:
            ends.append(time.monotonic() + 9)
        return (503, {}, b"") if ends and time.monotonic() < ends[0] else bucket.answer(exchange)

    with behind(gateway) as (_, store):
        published = cluster.try_index("hf://org/llama", "--upload", *flags, store=store)
    assert_fails(published, 0, "trying again")
    assert published.stdout.strip() == cluster.publish("m", files)
    assert hub.cdn.file_bytes() <= size(files) + probes


def test_a_part_that_is_refused_leaves_nothing_to_pay_for(source, cluster):
    def gateway(exchange, bucket):
        return (403, {}, b"") if "partNumber=2" in exchange.path else bucket.answer(exchange)

    with behind(gateway) as (bucket, store):
        assert_fails(cluster.try_index(source[0], "--upload", store=store), DENIED)
    assert not (list(bucket.uploads) + list(bucket.objects))


def test_so_does_a_layer_that_is_cut_short(registry, cluster):
    registry.layers = [(None, archive(FILES)[:15_000_000])]
    with Bucket({}) as bucket:
        published = cluster.try_index(registry.artifact, "--upload", store=bucket.store)
    assert_fails(published, BAD_REQUEST, "cannot unpack")
    assert not (list(bucket.uploads) + list(bucket.objects))
