"""A node that holds the base fetches only the difference, and is right whatever has become of that."""

import hashlib
import json
import os
import re
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from subprocess import PIPE
from urllib.request import urlopen

import numpy as np
import pytest
import safetensors.numpy
from bucket import Bucket
from checks import BAD_DATA, NO_SUCH_VERSION, assert_fails, load, read_folder, size
from conftest import make_mutable, wait_until
from server import Server, served


class Training:
    """Checkpoints of 4 MB, in a store behind a web server."""

    def __init__(self, cluster):
        self.cluster, self.rng, self.files, self.refs = cluster, np.random.default_rng(), {}, []
        self.tensors = {f"layers.{it}.weight": self.draw() for it in range(8)}
        self.intercept = lambda exchange: None
        self.server = Server(lambda it: self.intercept(it) or served(it, cluster.store))

    def expect_a_difference(self, and_chunks=False):
        """A late index lets whole chunks begin. Here those fail: for good, or until it takes the patches."""

        def refuse(exchange):
            is_chunk = not re.match(r"/(\.chainload|step0|a)/", exchange.path)
            is_due = and_chunks and any(it.path.endswith("/0000000") for it in list(self.server.log))
            return is_chunk and not is_due and (503, {}, b"")

        self.intercept = refuse

    def draw(self):
        return self.rng.standard_normal(250_000).astype(np.float16)

    def step(self, shards=2):
        for tensor in self.tensors.values():
            tensor.view(np.uint16)[self.rng.random(len(tensor)) < 0.02] += 1
        files, items = {"state.json": b'{"step": %d}' % len(self.refs)}, list(self.tensors.items())
        for shard in range(shards):
            metadata = {"note": "x" * 9 * len(self.refs)}
            files[f"w{shard}.safetensors"] = safetensors.numpy.save(dict(items[shard::shards]), metadata)
        return files

    def publish(self, shards=2):
        files, folder = self.step(shards), self.cluster.store / f"step{len(self.refs)}"
        folder.mkdir()
        for path, content in files.items():
            (folder / path).write_bytes(content)
        self.refs.append(
            self.cluster.index(folder, "--packs-guarded", *[f"--base={it}" for it in self.refs[-1:]])
        )
        self.files[self.refs[-1]] = files
        return self.refs[-1]

    def agent(self, *held, **flags):
        agent = self.cluster.add_agent(store=self.server.url, **flags)
        for ref in held:
            self.load(ref, agent)
        return agent

    def load(self, ref, *agents):
        """Returns the copies of the version that storage sent."""
        self.server.log.clear()
        with ThreadPoolExecutor(len(agents)) as pool:
            assert all(pool.map(lambda agent: load(agent, ref) == self.files[ref], agents))
        return sum(it.sent_bytes for it in self.server.log) / size(self.files[ref])

    def stored(self, ref, pattern):
        [path] = self.cluster.store.glob(f".chainload/packs/{ref[-64:]}/difference-1/{pattern}")
        return path


@pytest.fixture
def training(cluster):
    with (training := Training(cluster)).server:
        yield training


def listing(agent):
    return agent.command("ls", "--json", check=True).stdout


def test_nodes_share_one_difference_which_no_listing_shows(training, cluster):
    training.expect_a_difference()
    first, second = training.publish(), training.publish(shards=3)
    agents = [training.agent(first) for _ in range(4)]
    assert not [it for it in training.server.log if "/packs/" in it.path]
    assert training.load(second, *agents) < 0.06
    sent = sum(it.sent_bytes for it in training.server.log if it.path.endswith("/0000000"))
    assert sent < len(agents) * training.stored(second, "*/0000000").stat().st_size
    assert second == cluster.index("step1")
    shown = listing(agents[0]) + agents[0].command("status", "--json").stdout
    assert "difference" not in shown + cluster.command("versions", "--store", cluster.store).stdout
    hidden = json.loads(training.stored(second, "index").read_text())[0]["patches"]
    assert_fails(agents[0].command("run", hidden, "--", "true", stderr=PIPE), NO_SUCH_VERSION, "difference")


def test_a_node_some_steps_behind_takes_each_and_then_feeds_one_with_no_base(training):
    training.expect_a_difference()
    first, *_, last = (training.publish(shards) for shards in (2, 1, 4, 3))
    assert training.load(last, training.agent(first)) < 0.06
    training.intercept = lambda exchange: (503, {}, b"")
    assert training.load(last, training.agent()) == 0


def test_a_node_with_memory_for_one_version_rebuilds_from_its_disk(training, cluster):
    training.expect_a_difference()
    first, second = training.publish(), training.publish()
    agent = training.agent(first, ram_size="5MB", disk_size="20MB", disk_dir=cluster.dir / "disk")
    assert training.load(second, agent) < 0.03


def test_a_full_disk_keeps_the_base_until_the_next_step_is_rebuilt(training, cluster):
    first, second = training.publish(), training.publish()
    agent = training.agent(first, ram_size="6MB", disk_dir=cluster.dir / "disk", disk_size="6MB")

    def is_on_disk(ref):
        return any(it["model"] == ref and it["tiers"].get("disk") for it in json.loads(listing(agent)))

    wait_until(lambda: is_on_disk(first))
    training.expect_a_difference(and_chunks=True)
    refuse = training.intercept
    # Time for the backup to look for room.
    training.intercept = lambda it: it.path.endswith("/0000000") and time.sleep(1) or refuse(it)
    assert training.load(second, agent) < 0.06
    wait_until(lambda: is_on_disk(second))


def test_a_prefetch_that_yields_while_its_difference_comes_does_not_rest(training, cluster, capfd):
    first, second, may_come = training.publish(), training.publish(), threading.Event()
    agent = training.agent(first)
    training.intercept = lambda it: (
        ("/step1/" in it.path or it.path.endswith("/0000000")) and not may_come.wait()
    )
    agent.command("prefetch", second, "--detach", check=True)
    for adapter in range(4):
        time.sleep(0.5)
        load(agent, cluster.publish(f"a{adapter}", {"w": bytes([adapter])}))
    may_come.set()
    said = capfd.readouterr().err
    assert said.count("a prefetch yields") >= 2 and "a prefetch rests" not in said
    agent.command("prefetch", second, "--timeout=100", check=True)


def test_one_that_a_job_keeps_evicting_rests_though_it_has_its_difference(training, cluster, capfd):
    first, may_come = training.publish(), threading.Event()
    # No delta has this, so the prefetch cannot end.
    training.tensors["new"] = np.tile(training.draw(), 2)
    second = training.publish()
    job, said = cluster.publish("a", {"w": os.urandom(4_000_000)}), ""
    agent = training.agent(first, ram_size="6MB", disk_dir=cluster.dir / "disk", disk_size="50MB")
    load(agent, job)
    training.intercept = lambda it: "/step1/" in it.path and not may_come.wait()
    agent.command("prefetch", second, "--detach", check=True)
    for _ in range(20):
        time.sleep(1)
        load(agent, job)
        if "a prefetch rests" in (said := said + capfd.readouterr().err):
            break
    may_come.set()
    assert "a prefetch rests" in said


def test_spent_differences_make_way_for_the_next(training):
    training.expect_a_difference()
    first, *later = (training.publish() for _ in range(5))
    agent = training.agent(first, ram_size="8200KB")
    assert all(training.load(ref, agent) < 0.03 for ref in later)


def test_a_prefetch_to_disk_takes_the_difference(training, cluster):
    training.expect_a_difference()
    first, second = training.publish(), training.publish()
    agent = training.agent(first, disk_size="20MB", disk_dir=cluster.dir / "disk")
    agent.command("prefetch", second, "--tier=disk", check=True)
    assert not any(it.sent_bytes for it in training.server.log if "/step1/" in it.path)
    assert training.load(second, agent) == 0


def test_a_part_is_rebuilt_from_the_same_part_of_its_base(training):
    training.expect_a_difference()
    refs, agent = [training.publish(), training.publish()], training.agent()
    for ref in refs:
        training.server.log.clear()
        part = agent.command("run", ref, "--only=w1.*", "--", "sh", "-c", "cat {}/* | sha256sum").stdout
        assert part.split()[0] == hashlib.sha256(training.files[ref]["w1.safetensors"]).hexdigest()
    assert sum(it.sent_bytes for it in training.server.log) < size(training.files[ref]) * 0.03


def test_only_what_has_changed_too_much_is_fetched_whole(training):
    training.expect_a_difference(and_chunks=True)
    first = training.publish()
    training.tensors["layers.3.weight"] = training.draw()
    second, agent = training.publish(), training.agent(first)
    assert 0.1 < training.load(second, agent) < 0.25
    training.tensors = {name: training.draw() for name in training.tensors}
    third, training.intercept = training.publish(), lambda exchange: None
    assert not list(training.cluster.store.glob(f".chainload/packs/{third[-64:]}"))
    assert training.load(third, agent) >= 1


@pytest.mark.parametrize("fault", ["gone", "cut", "wrong"])
@pytest.mark.parametrize("part", ["index", "*/manifest", "*/0000000"])
def test_a_damaged_difference_costs_only_time(training, part, fault):
    first, second = training.publish(), training.publish()
    content = (path := training.stored(second, part)).read_bytes()
    path.unlink()
    if fault != "gone":
        path.write_bytes(content[: len(content) // 2] if fault == "cut" else os.urandom(len(content)))
    assert training.load(second, training.agent(first)) >= 1


def test_publishing_a_difference_again_mends_it(training, cluster):
    training.expect_a_difference()
    first, second = training.publish(), training.publish()
    training.stored(second, "*/0000000").write_bytes(b"")
    cluster.command("tag", first, "prod", "--store", cluster.store, check=True)
    cluster.command(
        "publish", second, "--packs-guarded", "--base=m:prod", "--store", cluster.store, check=True
    )
    assert training.stored(second, "*/0000000").stat().st_size > 0
    assert training.load(second, training.agent(first)) < 0.03


def test_a_difference_that_is_published_again_still_serves_later_steps(training, cluster):
    training.expect_a_difference()
    first, second, third = (training.publish() for _ in range(3))
    cluster.command(
        "publish", second, "--packs-guarded", f"--base={first}", "--store", cluster.store, check=True
    )
    assert training.load(third, training.agent(first)) < 0.06


def test_a_step_that_gc_has_freed_is_no_fault_of_storage(training, cluster):
    first, _, third = (training.publish() for _ in range(3))
    for ref, tag in (first, "old"), (third, "new"):
        cluster.command("tag", ref, tag, "--store", cluster.store, check=True)
    for _ in range(2):
        cluster.command(
            "gc", "--keep=0", "--grace=0s", "--without-fleet", "--store", cluster.store, check=True
        )
    with ExitStack() as stack:
        # Bound, so that nobody else is given the port, but not listening, so that the agent can.
        reserved = stack.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        assert training.load(third, training.agent(first, metrics_listen=address)) > 0.9
        metrics = stack.enter_context(urlopen(f"http://{address}/metrics")).read().decode()
    assert "chainload_received_bytes_total" in metrics
    assert not re.findall(r"^chainload_storage_(?:errors|blames)_total.* [1-9]\d*$", metrics, re.MULTILINE)


def test_a_difference_is_taken_though_its_index_comes_only_after_the_usual_load_has_begun(training):
    first, second = training.publish(), training.publish()
    training.expect_a_difference()
    refuse = training.intercept

    def hold_index(exchange):
        if exchange.path.endswith("/index"):
            wait_until(lambda: any(it.status == 503 for it in list(training.server.log)))
        return refuse(exchange)

    training.intercept = hold_index
    assert training.load(second, training.agent(first)) < 0.03


@pytest.mark.parametrize("part", ["index", "0000000"])
def test_a_difference_that_hangs_is_done_without(training, part):
    first, second, end = training.publish(), training.publish(), threading.Event()
    training.intercept = lambda exchange: exchange.path.endswith(part) and not end.wait()
    try:
        assert training.load(second, training.agent(first)) >= 1
    finally:
        end.set()


@pytest.mark.parametrize("fault", ["rots", "is evicted"])
def test_a_base_that_fails_while_the_difference_comes_costs_only_time(training, fault):
    first, second = training.publish(), training.publish()
    agent = training.agent(first)

    def spoil(exchange):
        if exchange.path.endswith("/manifest") and fault == "rots":
            make_mutable(agent.dir)
            for path in agent.dir.glob("ram/**/w0.safetensors"):
                if path.read_bytes() == training.files[first]["w0.safetensors"]:
                    path.chmod(0o644)
                    with path.open("r+b") as file:
                        os.pwrite(file.fileno(), bytes(100_000), 500_000)
        elif exchange.path.endswith("/manifest"):
            wait_until(lambda: agent.command("evict", first) and first[-64:] not in listing(agent))

    training.intercept = spoil
    assert training.load(second, agent) > 0.06


def test_a_wrong_base_is_refused_at_once_and_an_overwritten_one_is_noticed(training, cluster):
    first, second = training.publish(), training.publish()
    assert_fails(
        cluster.try_index("step1", "--packs-guarded", f"--base=m@{'0' * 64}", name="n"),
        NO_SUCH_VERSION,
        "--base",
    )
    assert not list(cluster.store.glob(".chainload/versions/n@*"))
    shutil.copytree(cluster.store / "step1", cluster.store / "step0", dirs_exist_ok=True)
    assert_fails(
        cluster.try_index("step1", "--packs-guarded", f"--base={first}"),
        BAD_DATA,
        f"{second} is published",
        "step0/",
    )


def test_a_bucket_keeps_a_difference(training, cluster):
    training.expect_a_difference()
    steps = {"a": training.step(), "b": training.step()}
    with Bucket(
        {f"{name}/{path}": it for name, files in steps.items() for path, it in files.items()}
    ) as bucket:
        first = cluster.index("a", store=bucket.store)
        second = cluster.index("b", f"--base={first}", "--packs-guarded", store=bucket.store)
    for path, content in bucket.objects.items():
        (cluster.store / path).parent.mkdir(parents=True, exist_ok=True)
        (cluster.store / path).write_bytes(content)
    training.files = {first: steps["a"], second: steps["b"]}
    assert training.load(second, training.agent(first)) < 0.03


def test_a_difference_in_the_first_format_still_rebuilds(training, cluster):
    training.expect_a_difference()
    shutil.copytree(Path(__file__).parent / "difference-1", cluster.store, dirs_exist_ok=True)
    first, second = ((cluster.store / f"{it}.ref").read_text() for it in "ab")
    training.files = {first: read_folder(cluster.store / "a"), second: read_folder(cluster.store / "b")}
    assert training.load(second, training.agent(first)) < 1
