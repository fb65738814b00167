"""What a hub's URL stands for moves only forwards, and a failure says whether it may have moved."""

import itertools
from pathlib import Path

import pytest
import test_hub
from bucket import Bucket
from checks import NO_SUCH_VERSION
from conftest import Cluster
from hub import Hub
from server import Exchange, Server
from test_pauses import run_paused
from test_tags import resolve

hub = test_hub.hub
URL = "hf://org/m"


@pytest.mark.parametrize("flags", [[], ["--upload"]], ids=["in place", "copied"])
def test_a_slow_publisher_does_not_set_a_name_back(cluster: Cluster, hub: Hub, flags: list[str]) -> None:
    hub.push("org/m", {"w": b"old"})
    newer, is_first = [], iter([True])

    def overtake(exchange: Exchange) -> None:
        if exchange.method == "PUT" and "/manifests/" in exchange.path and next(is_first, False):
            hub.push("org/m", {"w": b"new"})
            newer.append(cluster.index(URL, *flags, store=bucket.store))

    with Bucket({}, overtake) as bucket:
        older = cluster.index(URL, *flags, store=bucket.store)
        assert older != newer[0] == resolve(cluster, bucket.store, URL)


def test_nor_does_one_that_began_later_give_way_to_an_older_commit(cluster: Cluster, hub: Hub) -> None:
    hub.push("org/m", {"w": b"old"})
    with Bucket({}) as bucket:
        cluster.index(URL, store=bucket.store)
        late = {key: bucket.objects.pop(key) for key in list(bucket.objects) if "/origins/" in key}
        hub.push("org/m", {"w": b"new"})

        def land(exchange: Exchange) -> None:
            while exchange.method == "PUT" and late:
                bucket.objects.update([late.popitem()])

        bucket.before = land
        assert cluster.index(URL, store=bucket.store) == resolve(cluster, bucket.store, URL)


def test_a_paused_first_download_takes_the_version_that_another_has_named(
    cluster: Cluster, hub: Hub, tmp_path: Path
) -> None:
    hub.push("org/m", {"w": b"weights"})
    # It is another version, since its chunks differ.
    other = f"$CL publish {URL} --name m --chunk-size 4 >{tmp_path}/other"
    once = ["publish", URL, "--upload", "--once", "--name=m"]
    said = run_paused(cluster, *once, at="/commits/", meanwhile=other)
    assert (
        said.stdout.strip()
        == (tmp_path / "other").read_text().strip()
        == resolve(cluster, cluster.store, URL)
    )


@pytest.mark.parametrize("write", range(4))
def test_an_untag_that_fails_leaves_the_url_or_says_that_it_may_not_have(
    cluster: Cluster, hub: Hub, write: int
) -> None:
    hub.push("org/m", {"w": b"weights"})
    writes = itertools.count()

    def refuse(exchange: Exchange) -> object:
        is_down = exchange.method == "PUT" and next(writes) >= write
        return (403, {}, b"") if is_down else bucket.answer(exchange)

    with Bucket({}) as bucket, Server(refuse) as gateway:
        cluster.index(URL, store=bucket.store)
        code = cluster.command(
            "untag", URL, "--store", bucket.store.replace(bucket.url, gateway.url)
        ).returncode
        found = cluster.command("resolve", URL, "--store", bucket.store).returncode
        assert (code, found) in [(77, 0), (0, NO_SUCH_VERSION)]


@pytest.mark.parametrize("flags", [[], ["--upload"], ["--upload", "--once"]], ids=" ".join)
def test_publishing_a_branch_leaves_its_commit_to_whoever_has_named_that(
    cluster: Cluster, hub: Hub, flags: list[str]
) -> None:
    pinned = f"{URL}@{hub.push('org/m', {'w': b'weights', 'notes': b'more'})}"
    part = cluster.index(pinned, "--exclude=notes", name="llama")
    assert cluster.index(URL, *flags) == resolve(cluster, cluster.store, URL)
    assert resolve(cluster, cluster.store, pinned) == part


@pytest.mark.parametrize("flags", [[], ["--upload"]], ids=["in place", "copied"])
def test_a_publish_that_cannot_name_its_version_says_that_it_has_had_an_effect(
    cluster: Cluster, hub: Hub, flags: list[str]
) -> None:
    def refuse(exchange: Exchange) -> object:
        return (
            (403, {}, b"")
            if exchange.method == "PUT" and "/origins/" in exchange.path
            else bucket.answer(exchange)
        )

    hub.push("org/m", {"w": b"weights"})
    with Bucket({}) as bucket, Server(refuse) as gateway:
        assert (
            cluster.try_index(URL, *flags, store=bucket.store.replace(bucket.url, gateway.url)).returncode
            == 74
        )
