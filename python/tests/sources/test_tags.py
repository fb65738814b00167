"""A confirmed tag stays until it is moved, whatever lands late and whatever the store lacks."""

import json
import os
import random
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bucket import Bucket
from checks import BAD_REQUEST, DENIED, assert_fails, load, read_folder
from conftest import BINARY, Cluster, wait_until
from server import Exchange, Server, served

# Written by 0.2.0: a version in each format of manifest, a tag set in the folder, and one moved in a bucket.
OLD_STORE = Path(__file__).parent / "store-0.2.0"
FOLDERS = {f"{it}/w": bytes([it]) for it in range(3)}


def publish_all(cluster: Cluster, bucket: Bucket) -> list[str]:
    return [cluster.index(path[0], store=bucket.store) for path in FOLDERS]


def tag(cluster: Cluster, ref: str, store: str | Path) -> None:
    tagged = cluster.command("tag", ref, "prod", "--store", store)
    assert tagged.returncode == 0, tagged.stderr


def resolve(cluster: Cluster, store: str | Path, name: str = "m:prod") -> str:
    return cluster.command("resolve", name, "--store", store, check=True).stdout.strip()


def writes_tag(exchange: Exchange) -> bool:
    return exchange.method == "PUT" and "/tags/" in exchange.path


@pytest.mark.parametrize("has_conditions", [False, True], ids=["without conditions", "with conditions"])
@pytest.mark.parametrize("last", [0, 2], ids=["rolled back", "moved on"])
def test_a_tag_stays_though_any_earlier_request_lands_late(
    cluster: Cluster, last: int, has_conditions: bool
) -> None:
    with Bucket(dict(FOLDERS), has_conditions=has_conditions) as bucket:
        refs = publish_all(cluster, bucket)
        for version in 0, 1, last:
            tag(cluster, refs[version], bucket.store)
        writes = list(filter(writes_tag, bucket.log))
        for write in writes + random.sample(writes, len(writes)):
            bucket.answer(write)
            assert resolve(cluster, bucket.store) == resolve(cluster, f"{bucket.url}/bucket") == refs[last]
        tag(cluster, refs[1], bucket.store)
        assert resolve(cluster, bucket.store) == refs[1]


@pytest.mark.parametrize("held", range(4))
def test_the_request_of_a_killed_command_undoes_no_later_one(cluster: Cluster, held: int) -> None:
    is_held, may_land, writes = threading.Event(), threading.Event(), []

    def hold(exchange: Exchange) -> None:
        if writes_tag(exchange) and not is_held.is_set():
            writes.append(exchange)
            if len(writes) > held:
                is_held.set()
                may_land.wait()

    with Bucket(dict(FOLDERS)) as bucket:
        refs = publish_all(cluster, bucket)
        tag(cluster, refs[0], bucket.store)
        bucket.before = hold
        with subprocess.Popen([BINARY, "tag", refs[1], "prod", "--store", bucket.store]) as killed:
            assert is_held.wait(60)
            killed.kill()
        assert resolve(cluster, bucket.store) in refs[:2]
        tag(cluster, refs[2], bucket.store)
        may_land.set()
        wait_until(lambda: writes[-1].status)
        assert resolve(cluster, bucket.store) == refs[2]


@pytest.mark.parametrize("versions", [18, 3])
def test_a_crowd_that_sets_one_tag_all_succeed_and_share_no_number(cluster: Cluster, versions: int) -> None:
    with Bucket({f"{it}/w": bytes([it]) for it in range(versions)}) as bucket, ThreadPoolExecutor(18) as pool:
        refs = [cluster.index(str(it), store=bucket.store) for it in range(versions)]
        list(pool.map(lambda ref: tag(cluster, ref, bucket.store), refs * (18 // versions)))
        moves = {(it.path, it.body) for it in bucket.log if writes_tag(it) and re.search(r"%40\d+$", it.path)}
        assert len(moves) == len(dict(moves)) >= versions
        words = ["tag-history", "m:prod", "--json", "--moves=99", "--store", bucket.store]
        history = [it["model"] for it in json.loads(cluster.command(*words, check=True).stdout)]
        assert set(history) == set(refs) and len(history) <= 18


@pytest.mark.parametrize("lacking", [404, 403])
def test_a_tag_needs_no_listing_no_head_and_no_condition_but_only_a_404(
    cluster: Cluster, lacking: int
) -> None:
    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        has_condition = any(name.lower().startswith("if-") for name in exchange.headers)
        if "?" in exchange.path or exchange.method == "HEAD" or has_condition:
            return 501, {}, b""
        status, headers, body = bucket.answer(exchange)
        return lacking if status == 404 else status, headers, body

    with Bucket(dict(FOLDERS)) as bucket, Server(answer) as gateway:
        for ref in publish_all(cluster, bucket):
            store, web = bucket.store.replace(bucket.url, gateway.url), f"{gateway.url}/bucket"
            if lacking == 404:
                tag(cluster, ref, store)
                assert resolve(cluster, web) == ref
            else:
                assert_fails(cluster.command("tag", ref, "prod", "--store", store), DENIED, "404")
                tag(cluster, ref, bucket.store)
                for it in store, web:
                    assert_fails(cluster.command("resolve", "m:prod", "--store", it), DENIED, "404")
                    assert resolve(cluster, it, ref) == ref


def test_the_versions_and_tags_of_0_2_0_carry_over(cluster: Cluster) -> None:
    shutil.copytree(OLD_STORE, cluster.store, dirs_exist_ok=True)
    listed = json.loads(cluster.command("versions", "--json", "--store", cluster.store, check=True).stdout)
    assert {it["folder"]: it["tags"] for it in listed} == {"plain": ["prod"], "tensors": ["in-bucket"]}
    refs = {it["folder"]: it["model"] for it in listed}
    with Server(lambda exchange: served(exchange, cluster.store)) as web:
        agent = cluster.add_agent(store=web.url)
        for label, folder in [("prod", "plain"), ("in-bucket", "tensors")]:
            assert resolve(cluster, web.url, f"org/m:{label}") == refs[folder]
            assert load(agent, refs[folder]) == read_folder(OLD_STORE / folder)
            again = cluster.command("publish", folder, "--name=org/m", "--store", cluster.store)
            assert again.stdout.strip() == refs[folder]

        head = ".chainload/tags/org/m@prod"
        os.utime(cluster.store / head, (1000, 1000))
        tag(cluster, refs["tensors"], cluster.store)
        history = cluster.command("tag-history", "org/m:prod", "--json", "--store", cluster.store).stdout
        assert json.loads(history)[-1] == {"model": refs["plain"], "unix_seconds": 1000}
        assert resolve(cluster, web.url, "org/m:prod") == refs["tensors"]
        assert (cluster.store / head).read_bytes().startswith((OLD_STORE / head).read_bytes() + b"#")
        (cluster.store / head).unlink()
        assert_fails(cluster.command("resolve", "org/m:prod", "--store", web.url), BAD_REQUEST, "in doubt")


def test_what_is_left_of_a_deleted_tag_undoes_no_new_move(cluster: Cluster) -> None:
    with Bucket(dict(FOLDERS)) as bucket:
        refs = publish_all(cluster, bucket)
        for ref in refs:
            tag(cluster, ref, bucket.store)
        for part in "", "@1", "@1.taken", "@2", "@2.taken":
            del bucket.objects[f".chainload/tags/m@prod@moves{part}"]
        for ref in refs[:2] * 2:
            tag(cluster, ref, bucket.store)
            assert resolve(cluster, bucket.store) == ref


@pytest.mark.parametrize("lines", [1, 1000])
def test_a_web_servers_page_for_what_it_lacks_is_no_move(cluster: Cluster, lines: int) -> None:
    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        status, headers, body = served(exchange, cluster.store)
        return (200, {}, b"<p>Not here</p>" * lines) if status == 404 else (status, headers, body)

    tag(cluster, ref := cluster.publish("m", {"w": b"weights"}), cluster.store)
    with Server(answer) as web:
        assert cluster.command("resolve", "m:prod", "--store", web.url, timeout=60).stdout.strip() == ref


def test_the_manuals_backup_copies_no_tag_after_the_rest() -> None:
    """As cron runs it: by a shell that expands no braces."""
    manual = (Path(__file__).parents[3] / "docs/reference/stores.md").read_text()
    script = manual.split("## Backing up a store")[1].split("```")[1].removeprefix("sh")
    shown = subprocess.check_output(["bash", "+B", "-ec", 'rsync() { echo "$@"; }' + script], text=True)
    *firsts, last = map(str.split, shown.splitlines())
    parts = [it[-2].removeprefix("/mnt/models/.") for it in firsts]
    assert parts == [f"/.chainload/{it}" for it in ["tags", "origins", "versions"]]
    assert [it.removeprefix("--exclude=") for it in last if it.startswith("--exclude=")] == parts
