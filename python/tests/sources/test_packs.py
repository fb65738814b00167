"""Packs of versions from each kind of source, and who may read a pack."""

import os
import stat
import struct
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
import test_copying
from bucket import Bucket
from checks import BAD_REQUEST, assert_fails, load
from conftest import Cluster, require
from server import Exchange, Server, served
from test_oci import archive, log_in
from test_umasks import ACL, OTHER

hub, registry = test_copying.hub, test_copying.registry


def bf16(size):
    weights = bytearray(os.urandom(size))
    weights[1::2] = weights[1::2].translate(b"\x3c\x3d\xbc\xbd" * 64)
    return bytes(weights)


@pytest.mark.parametrize("flags", [[], ["--upload"]])
@pytest.mark.parametrize("is_hub", [True, False])
def test_a_sources_model_loads_from_its_pack_alone(hub, registry, cluster, is_hub, flags):
    files = {"a.bin": bf16(12_000_000), "b.bin": bf16(1 << 20)}
    hub.push("org/llama", files)
    registry.layers = [(None, archive(files))]
    with Bucket({}) as bucket:
        ref = cluster.index(
            "hf://org/llama" if is_hub else registry.artifact,
            "--pack",
            "--packs-guarded",
            *flags,
            store=bucket.store,
        )
        bucket.objects = {key: it for key, it in bucket.objects.items() if key.startswith(".chainload/")}
        hub.withheld, registry.layers = 404, []
        assert load(cluster.add_agent(store=bucket.store), ref) == files
    assert ref == cluster.publish("m", files)


def test_a_part_that_hangs_is_not_waited_for_by_one_node_after_another(cluster):
    ref, asked, end = cluster.publish("m", files := {"w": bf16(4 << 20)}), [], threading.Event()
    packed_part(cluster, ref)

    def answer(exchange):
        if exchange.path.endswith("/0") and exchange.headers["Range"].startswith("bytes=0-"):
            asked.append(exchange)
            end.wait()
        return served(exchange, cluster.store)

    with Server(answer) as store, ThreadPoolExecutor(4) as pool:
        agents = [cluster.add_agent(store=store.url) for _ in range(4)]
        assert list(pool.map(lambda agent: load(agent, ref) == files, agents)) == [True] * 4
    assert asked[-1].at - asked[0].at < 7


def packed_part(cluster, ref):
    cluster.command(
        "publish", ref, "--pack", "--packs-guarded", "--store", cluster.store, umask=0o022, check=True
    )
    [part] = cluster.store.glob(".chainload/packs/*/*/0")
    return part


def test_a_groups_weights_are_not_opened_to_the_group_or_the_acl_of_the_store(cluster):
    require("root", os.geteuid() == 0)
    os.chown(cluster.store, -1, OTHER + 1)
    cluster.store.chmod(0o2775)
    ref = cluster.publish("m", {"w": bf16(99_998)})
    # The owner, one more user, the group, the mask, and others.
    rights = [(0x01, 7, -1), (0x02, 5, OTHER), (0x04, 5, -1), (0x10, 5, -1), (0x20, 5, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in rights)
    os.setxattr(cluster.store / ".chainload", "system.posix_acl_default", acl)
    os.chown(cluster.store / "m/w", -1, OTHER)
    (cluster.store / "m/w").chmod(0o640)
    part = packed_part(cluster, ref)
    assert (part.stat().st_gid, stat.S_IMODE(part.stat().st_mode)) == (OTHER, 0o640)
    assert ACL not in os.listxattr(part)


@pytest.mark.parametrize(("closed", "mode"), [("vault", 0o600), (".", 0o644)])
def test_a_pack_is_as_private_as_the_folders_that_its_files_really_lie_in(cluster, closed, mode):
    ref = cluster.publish("m", {"w": bf16(99_998)})
    (cluster.store / "m").rename(cluster.store / "vault")
    (cluster.store / "m").symlink_to("vault")
    (cluster.store / closed).chmod(0o700)
    assert stat.S_IMODE(packed_part(cluster, ref).stat().st_mode) == mode


@pytest.mark.parametrize("flag", ["--pack", "--base={}"])
def test_a_bucket_keeps_nothing_derived_until_it_is_said_to_be_guarded(cluster, flag):
    with Bucket({"a/w": bf16(99_998), "b/w": bf16(99_998)}) as bucket:
        base, before = cluster.index("a", store=bucket.store), dict(bucket.objects)
        assert_fails(
            cluster.try_index("b", flag.format(base), store=bucket.store), BAD_REQUEST, "--packs-guarded"
        )
        assert bucket.objects == before


@pytest.mark.parametrize("guarded", ["m", "m/w"])
@pytest.mark.parametrize(("kind", "rights", "mode"), [(0x02, 0, 0o600), (0x08, 0, 0o600), (0x02, 7, 0o644)])
def test_an_acl_that_shuts_anyone_out_makes_a_pack_and_an_upload_private(
    cluster, guarded, kind, rights, mode
):
    ref = cluster.publish("m", {"w": bf16(99_998)})
    entries = sorted([(0x01, 7, -1), (kind, rights, OTHER), (0x04, 5, -1), (0x10, 5, -1), (0x20, 5, -1)])
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    os.setxattr(cluster.store / guarded, ACL, acl)
    cluster.command(
        "publish", cluster.store / "m", "--upload", "--name=n", "--store", cluster.store, umask=0o022
    )
    [copy] = cluster.store.glob("chainload-uploads/**/w")
    assert [stat.S_IMODE(it.stat().st_mode) for it in (packed_part(cluster, ref), copy)] == [mode, mode]


@pytest.mark.parametrize("guard", ["none", "private", "gated", "registry"])
def test_a_sources_pack_is_private_if_the_source_needs_a_login(hub, registry, cluster, monkeypatch, guard):
    hub.push("org/llama", files := {"README.md": b"a card", "w": bf16(199_998)})
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    monkeypatch.setenv("DOCKER_CONFIG", str(cluster.dir))
    getattr(hub, guard, set()).add("org/llama")
    registry.layers, registry.login = [(None, archive(files))], "user:secret"
    log_in(registry.host, registry.login)
    ref = cluster.index(registry.artifact if guard == "registry" else "hf://org/llama")
    assert stat.S_IMODE(packed_part(cluster, ref).stat().st_mode) == (0o644 if guard == "none" else 0o600)


@pytest.mark.parametrize("guard", ["none", "private", "gated", "registry", "folder"])
def test_an_upload_is_open_only_if_its_original_is_or_its_folder_is_said_to_be_guarded(
    hub, registry, cluster, monkeypatch, guard
):
    hub.push("org/llama", files := {"README.md": b"a card", "w": bf16(199_998)})
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    monkeypatch.setenv("DOCKER_CONFIG", str(cluster.dir))
    getattr(hub, guard, set()).add("org/llama")
    registry.layers, registry.login = [(None, archive(files))], "user:secret"
    log_in(registry.host, registry.login)
    (folder := cluster.dir / "local").mkdir(0o700)
    (folder / "w").write_text("weights")
    original = {"registry": registry.artifact, "folder": folder}.get(guard, "hf://org/llama")

    def upload(store, *flags):
        return cluster.command(
            "publish", original, "--upload", "--name=m", *flags, "--store", store, umask=0o022
        )

    for flags, is_open in ([], guard == "none"), (["--uploads-guarded"], True):
        assert_fails(upload(cluster.store, *flags), 0)
        mode = max(cluster.store.glob("chainload-uploads/m/*/w")).stat().st_mode
        assert stat.S_IMODE(mode) == (0o644 if is_open and guard != "folder" else 0o600)
        with Bucket({}) as bucket:
            assert_fails(upload(bucket.store, *flags), 0 if is_open else BAD_REQUEST)
            assert bool(bucket.objects) == is_open


@pytest.mark.parametrize("guard", ["none", "gated", "private", "registry"])
def test_what_describes_a_model_at_a_source_is_open_only_if_that_is_or_by_the_publishers_word(
    hub, registry, cluster, monkeypatch, guard
):
    hub.push("org/llama", files := {"README.md": b"a card", "secret.w": bf16(199_998)})
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    monkeypatch.setenv("DOCKER_CONFIG", str(cluster.dir))
    getattr(hub, guard, set()).add("org/llama")
    registry.layers, registry.login = [(None, archive(files))], "user:secret"
    log_in(registry.host, registry.login)
    publish = ["publish", registry.artifact if guard == "registry" else "hf://org/llama", "--name=m"]
    for flags, is_open in ([], guard == "none"), (["--manifests-guarded"], True):
        assert_fails(cluster.command(*publish, *flags, "--store", cluster.store, umask=0o022), 0)
        found = [
            it
            for part in ("manifests/*", "versions/*", "origins/*@url")
            for it in cluster.store.glob(f".chainload/{part}")
        ]
        assert {stat.S_IMODE(it.stat().st_mode) for it in found if ".published-" not in it.name} == {
            0o644 if is_open else 0o600
        }
        with Bucket({}) as bucket:
            assert_fails(
                cluster.command(*publish, *flags, "--store", bucket.store), 0 if is_open else BAD_REQUEST
            )
            assert bool(bucket.objects) == is_open


def test_a_reader_that_a_buckets_policy_denies_a_file_cannot_read_its_header(cluster: Cluster) -> None:
    header = b'{"__metadata__":{"customer":"SECRET"},"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}'
    key = "private/m/model.safetensors"
    bucket = Bucket({key: struct.pack("<Q", len(header)) + header + b"1234"})

    def by_policy(exchange: Exchange) -> object:
        is_denied = "/private/" in exchange.path and "Authorization" not in exchange.headers
        return (403, {}, b"") if is_denied else bucket.answer(exchange)

    with bucket, Server(by_policy) as front:
        store = f"s3://bucket?endpoint={front.url}&access_key_id=publisher&secret_access_key=s"
        published = cluster.command("publish", "private/m", "--name=m", "--store", store)
        assert published.returncode == 0 or "--manifests-guarded" in published.stderr
        with pytest.raises(HTTPError, match="403"):
            urlopen(f"{front.url}/bucket/{key}")
        seen = [urlopen(f"{front.url}/bucket/{it}").read() for it in bucket.objects.keys() - {key}]
    for end in [it[start:] for it in seen for start in range(len(it))]:
        with suppress(zlib.error):
            seen.append(zlib.decompressobj(-15).decompress(end))
    assert not any(b"SECRET" in it for it in seen), "the header shows"


@pytest.mark.parametrize("flag", ["--pack", "--base={}"])
def test_a_directory_keeps_nothing_derived_unless_guarded(cluster: Cluster, flag: str) -> None:
    base, ref = (cluster.publish(name, {"w": bf16(99_998)}) for name in "am")
    refused = cluster.command("publish", ref, flag.format(base), "--store", cluster.store)
    assert_fails(refused, BAD_REQUEST, "--packs-guarded")
    assert not (cluster.store / ".chainload/packs").exists()
