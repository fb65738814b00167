"""Packs of versions from each kind of source, and who may read a pack."""

import os
import stat
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_copying
from bucket import Bucket
from checks import load
from conftest import require
from server import Server, served
from test_oci import archive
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
            "hf://org/llama" if is_hub else registry.artifact, "--pack", *flags, store=bucket.store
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
    cluster.command("publish", ref, "--pack", "--store", cluster.store, umask=0o022, check=True)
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
