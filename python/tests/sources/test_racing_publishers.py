"""Publishers of one version at once forget none of each other's folders, whatever the store offers them."""

import json
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from bucket import Bucket
from checks import load
from conftest import BINARY, wait_until

FILES = {"w": b"weights"}


def writes_record(exchange):
    return exchange.method == "PUT" and re.search(r"/versions/.*[0-9a-f]{64}$", exchange.path)


def folders_in(cluster, store):
    [version] = json.loads(cluster.command("versions", "--json", "--store", store).stdout)
    return sorted(place["folder"] for place in [version, *version.get("fallbacks", [])])


@contextmanager
def overtaken(cluster, fate):
    """A bucket in which all of one publish came between another's reading of the record and its writing."""
    is_held, may_land = threading.Event(), threading.Event()

    def hold_first(exchange):
        if writes_record(exchange) and not is_held.is_set():
            is_held.set()
            may_land.wait()

    with Bucket({"late/w": FILES["w"], "kept/w": FILES["w"]}, hold_first) as bucket:
        flags = ["--name=m", "--chunk-size=256KiB", "--store", bucket.store]
        with subprocess.Popen([BINARY, "publish", "late", *flags]) as late:
            assert is_held.wait(60)
            ref = cluster.index("kept", store=bucket.store)
            if fate == "killed":
                late.kill()
                late.wait()
            may_land.set()
        assert fate == "killed" or late.returncode == 0
        wait_until(lambda: sum(1 for it in bucket.log if writes_record(it)) > 1)
        yield bucket, ref


def test_a_publisher_that_overwrites_anothers_record_mends_it(cluster):
    with overtaken(cluster, "lives") as (bucket, _):
        assert folders_in(cluster, bucket.store) == ["kept", "late"]


def test_a_folder_outlives_a_publisher_that_overwrites_its_record_and_is_killed(cluster):
    with overtaken(cluster, "killed") as (bucket, ref):
        bucket.objects["third/w"] = bucket.objects.pop("late/w")
        assert load(cluster.add_agent(store=bucket.store), ref) == FILES
        cluster.index("third", store=bucket.store)
        assert folders_in(cluster, bucket.store) == ["kept", "late", "third"]


def test_such_a_folder_is_found_over_http_too(cluster):
    with overtaken(cluster, "killed") as (bucket, ref):
        del bucket.objects["late/w"]
        assert load(cluster.add_agent(store=f"{bucket.url}/bucket"), ref) == FILES


@pytest.mark.parametrize("kept", ["first", "second", "third"])
def test_each_folder_that_a_record_has_lost_is_found_over_http(cluster, kept):
    folders = ["first", "second", "third", "last"]
    with Bucket({f"{it}/w": FILES["w"] for it in folders}) as bucket:
        [ref] = {cluster.index(it, store=bucket.store) for it in folders}
        # As an earlier build, or a loser of a race, leaves it.
        path = f".chainload/versions/{ref}"
        bucket.objects[path] = json.dumps(json.loads(bucket.objects[path]) | {"fallbacks": []}).encode()
        for folder in set(folders) - {kept}:
            del bucket.objects[f"{folder}/w"]
        assert load(cluster.add_agent(store=f"{bucket.url}/bucket"), ref) == FILES


@pytest.mark.parametrize("has_conditions", [False, True], ids=["without conditions", "with conditions"])
def test_a_crowd_of_publishers_all_succeed(cluster, has_conditions):
    folders = [f"{number:02}" for number in range(16)]
    # As many as can are made to meet at each write.
    meeting = threading.Barrier(len(folders))

    def meet(exchange):
        if writes_record(exchange):
            try:
                meeting.wait(2)
            except threading.BrokenBarrierError:
                meeting.reset()

    with Bucket({f"{it}/w": FILES["w"] for it in folders}, meet, has_conditions) as bucket:
        with ThreadPoolExecutor(len(folders)) as pool:
            assert len(set(pool.map(lambda it: cluster.index(it, store=bucket.store), folders))) == 1
        assert folders_in(cluster, bucket.store) == folders


def test_a_version_keeps_its_first_and_last_folders_among_too_many(cluster):
    for number in range(35):
        (cluster.store / f"{number:02}").mkdir()
        (cluster.store / f"{number:02}/w").write_text("weights")
        said = cluster.try_index(f"{number:02}").stderr
        assert said.count("too many locations") == (number >= 32)
    folders = folders_in(cluster, cluster.store)
    assert (len(folders), folders[0], folders[-1]) == (32, "00", "34")
