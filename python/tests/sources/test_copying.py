"""`publish --upload` of a hub's or a registry's model, and loads that go by a tag or by that URL."""

import io
import itertools
import os
import re
import tarfile
import threading
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import hub as hubs
import pytest
import test_hub
from bucket import Bucket
from checks import BAD_DATA, BAD_REQUEST, NO_SUCH_VERSION, assert_fails, checkpoint, load, read_folder
from conftest import wait_until
from server import Server, served
from test_layers import Registry
from test_oci import archive

import chainload

hub = test_hub.hub
FILES = {"config.json": b"{}", "sub/w.bin": os.urandom(20_000_000), "empty": b""}


@pytest.fixture
def registry():
    with Registry() as registry:
        yield registry


def zstd(content):
    """One frame of raw blocks (RFC 8878)."""
    starts = range(0, len(content), 1 << 16)
    blocks = [(content[at : at + (1 << 16)], at == starts[-1]) for at in starts]
    framed = ((len(block) << 3 | is_last).to_bytes(3, "little") + block for block, is_last in blocks)
    return b"\x28\xb5\x2f\xfd\x00\x40" + b"".join(framed)


def base_image():
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:gz") as tar:
        link = tarfile.TarInfo("bin/sh")
        link.type, link.linkname = tarfile.SYMTYPE, "busybox"
        tar.addfile(link)
    return packed.getvalue()


@pytest.mark.parametrize("has_ranges", [True, False])
def test_a_copy_from_the_hub_is_the_same_version_and_needs_the_hub_no_more(
    hub, cluster, monkeypatch, has_ranges
):
    files, cuts = checkpoint(20_000_000) | {"empty": b""}, [5_000_000, 9_000_001]

    def whole_but_cut_twice(_exchange, content, headers=()):
        end = cuts.pop() if cuts and len(content) > 10**7 else None
        return 200, {**dict(headers), "Connection": "close"}, content[:end]

    if not has_ranges:
        monkeypatch.setattr(hubs, "ranged", whole_but_cut_twice)
    hub.push("org/llama", files)
    ref = cluster.index("hf://org/llama", "--upload")
    hub.commits.clear()
    hub.withheld = 404
    assert load(cluster.add_agent(), ref) == files
    assert ref == cluster.publish("m", files) and (has_ranges or not cuts)


def test_compressed_layers_are_unpacked_and_the_image_around_them_is_left_out(registry, cluster):
    files = {f"models/{name}": content for name, content in FILES.items()}
    weights = {"models/.wh..wh..opq": b"", "models/sub/w.bin": FILES["sub/w.bin"]}
    rest = {"models/config.json": b"{}", "models/empty": b"", "tmp/.wh.junk": b""}
    registry.layers = [(None, base_image()), (None, archive(weights, "w:gz")), (None, zstd(archive(rest)))]
    assert_fails(cluster.try_index(registry.artifact), BAD_REQUEST, "--upload")
    assert_fails(cluster.try_index(registry.artifact, "--upload"), BAD_REQUEST, "bin/sh", "--include")
    ref = cluster.index(registry.artifact, "--upload", "--include=models")
    registry.layers = []
    assert load(cluster.add_agent(), ref) == files


def test_an_ollama_model_gets_its_names_from_its_media_types(registry, cluster):
    def retype(manifest):
        for layer, kind in zip(manifest["layers"], ["template", "params"], strict=True):
            layer["mediaType"] = f"application/vnd.ollama.image.{kind}"
        return manifest

    registry.layers, registry.edit = [(None, b"{{ .Prompt }}"), (None, b"{}")], retype
    ref = cluster.index(registry.artifact)
    assert load(cluster.add_agent(), ref) == {"template": b"{{ .Prompt }}", "params": b"{}"}


@pytest.mark.parametrize(
    ("layers", "phrase"),
    [
        ([archive({"a": b"1", "../../../../out": b"2"}, "w:gz")], "has `..` in its path"),
        ([archive({"a": b"1"}, "w:gz"), archive({"a": b"2"})], "twice"),
        ([archive({"d/a": b"1", "b": b""}), archive({".wh.d": b""})], "deletes d/a"),
        ([archive({"d/a": b"1"}), archive({"d/.wh..wh..opq": b"", "d/b": b""})], "deletes d/a"),
        ([archive({"a": os.urandom(99_999)}, "w:gz")[:-50_000]], "cannot unpack"),
        ([archive({"a": os.urandom(99_999)})[:50_000]], "cannot unpack"),
        ([archive({"a": b"1"}) + archive({"b": b"2"})], "more follows"),
        ([archive({"a": b"1"}, "w:xz")], "only gzip and zstd"),
    ],
    ids=range(8),
)
def test_an_archive_that_is_unsound_leaves_nothing_behind(registry, cluster, layers, phrase):
    registry.layers = [(None, layer) for layer in layers]
    assert_fails(cluster.try_index(registry.artifact, "--upload"), BAD_REQUEST, phrase)
    assert read_folder(cluster.store) == {} and not (cluster.dir / "out").exists()


def test_so_does_a_file_that_does_not_match_the_hubs_checksum(hub, cluster):
    hub.push("org/llama", FILES)
    hub.large_files = {
        name: content[:-1] + bytes([content[-1] ^ 1]) for name, content in hub.large_files.items()
    }
    assert_fails(cluster.try_index("hf://org/llama", "--upload"), BAD_DATA, "checksum")
    assert read_folder(cluster.store) == {}


def test_a_load_goes_by_the_url_that_was_published_unless_that_is_in_doubt(hub, cluster):
    cluster.publish("other", {"w": b"w"})
    agent, commit = cluster.add_agent(), hub.push("org/llama", {"a": b"old", "b": b"b"})
    assert_fails(
        agent.command("run", "hf://org/llama", "--", "true", stderr=PIPE),
        NO_SUCH_VERSION,
        "chainload publish",
    )
    old = cluster.index("hf://org/llama")
    hub.push("org/llama", {"a": b"new", "b": b"b"})
    new = cluster.index("hf://org/llama@main", "--upload")
    for url, ref, content in [("hf://org/llama", new, "new"), (f"hf://org/llama@{commit}", old, "old")]:
        run = agent.command("run", url, "--", "cat", "{}/a", stderr=PIPE)
        assert run.stdout == content and f"{url} is {ref}" in run.stderr
        assert chainload.resolve(url, socket=agent.socket) == ref
    part = cluster.index("hf://org/llama", "--include=b", name="part")
    assert_fails(agent.command("run", "hf://org/llama", "--", "true", stderr=PIPE), BAD_REQUEST, new, part)
    for record in (cluster.store / ".chainload/versions").glob("part@*"):
        record.unlink()
    assert chainload.resolve("hf://org/llama", socket=agent.socket) == new


@pytest.mark.parametrize(("is_bucket", "has_conditions"), [(True, True), (True, False), (False, False)])
def test_publishers_of_one_url_at_once_forget_no_name(hub, cluster, is_bucket, has_conditions):
    hub.push("org/llama", files := {f"q{bits}": bytes([bits]) for bits in range(6)})
    with Bucket({}, has_conditions=has_conditions) as bucket, ThreadPoolExecutor(len(files)) as pool:
        store = bucket.store if is_bucket else None
        refs = list(
            pool.map(
                lambda it: cluster.index("hf://org/llama", f"--include={it}", name=it, store=store), files
            )
        )
    stored = bucket.objects or read_folder(cluster.store)
    moves = filter(None, (re.fullmatch(r"(.*/origins/.*)@(\d+)", key) for key in stored))
    last = {move[1]: stored[move[0]] for move in sorted(moves, key=lambda move: int(move[2]))}
    # The commit's own URL, which nobody has asked for, stays with the first.
    of_commit, of_branch = sorted((sorted(it.decode().split()) for it in last.values()), key=len)
    assert of_branch == refs and len(of_commit) == 1 and of_commit[0] in refs


def writes_origin(exchange):
    return exchange.method == "PUT" and "/origins/" in exchange.path


def test_a_url_stays_on_its_version_though_any_earlier_request_lands_late(hub, cluster):
    with Bucket({}) as bucket:
        for content in b"old", b"new":
            hub.push("org/llama", {"w": content})
            ref = cluster.index("hf://org/llama", store=bucket.store)
        for write in list(filter(writes_origin, bucket.log)):
            bucket.answer(write)
            found = cluster.command("resolve", "hf://org/llama", "--store", f"{bucket.url}/bucket")
            assert found.stdout.strip() == ref


@pytest.mark.parametrize("held", range(4))
def test_a_slow_publisher_of_a_url_moves_no_other_name_back(hub, cluster, held):
    is_held, may_land, writes = threading.Event(), threading.Event(), itertools.count()

    def hold(exchange):
        if writes_origin(exchange) and next(writes) == held:
            is_held.set()
            may_land.wait()

    def publish(name):
        return cluster.index("hf://org/llama", f"--include={name}", name=name, store=bucket.store)

    hub.push("org/llama", {"a": b"old", "b": b"b"})
    with Bucket({}) as bucket, ThreadPoolExecutor(1) as pool:
        publish("a")
        bucket.before = hold
        slow = pool.submit(publish, "b")
        try:
            assert is_held.wait(60)
            hub.push("org/llama", {"a": b"new", "b": b"b"})
            new = publish("a")
        finally:
            may_land.set()
        other = slow.result()
        found = cluster.command("resolve", "hf://org/llama", "--store", bucket.store)
    assert_fails(found, BAD_REQUEST, new, other)


def test_a_load_by_tag_says_its_version_and_outlasts_an_outage_of_the_store(cluster):
    ref, is_up = cluster.publish("m", {"w": b"weights"}), False
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    with Server(lambda it: served(it, cluster.store) if is_up else (503, {}, b"")) as store:
        agent = cluster.add_agent(store=store.url)
        run = agent.spawn("run", "m:prod", "--", "cat", "{}/w", stderr=PIPE)
        wait_until(lambda: "waiting for storage" in run.stderr.readline())
        is_up = True
        assert f"m:prod is {ref}" in run.stderr.read() and run.stdout.read() == "weights"
        assert f"m:prod is {ref}" in agent.command("prefetch", "m:prod", stderr=PIPE, check=True).stderr


def test_no_proxy_may_have_a_port(cluster):
    ref = cluster.publish("m", {"w": b"weights"})
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    with Server(lambda it: served(it, cluster.store)) as store, Server(lambda _: (403, {}, b"")) as proxy:
        env = {"PATH": os.environ["PATH"], "http_proxy": proxy.url, "NO_PROXY": store.host}
        assert cluster.command("resolve", "m:prod", "--store", store.url, env=env).stdout.strip() == ref
