"""A published version stays: through a power cut, a link that moves, and a second publish."""

import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bucket import Bucket
from checks import checkpoint, load, load_on_a_fleet
from conftest import BINARY, Cluster, require, wait_until
from server import Server, served

import chainload


def test_a_power_cut_keeps_the_files_of_a_version_that_was_published_and_tagged():
    require(
        "mount", subprocess.run(["unshare", "--mount", "test", "-w", "/dev/loop-control"]).returncode == 0
    )
    # A copy of the image is what the disk holds at that instant.
    script = """
        truncate -s 32M disk; mkfs.ext4 -q disk; mkdir before after; mount -o loop disk before
        mkdir -p before/store/m/deep before/store/blobs; head -c 1M /dev/urandom >weights
        cp weights before/store/m/deep/plain; cp weights before/store/blobs/1
        ln -s ../blobs/1 before/store/m/linked
        version=$("$0" publish m --name m --store before/store); "$0" tag $version prod --store before/store
        cp --sparse=always disk cut; mount -o loop cut after
        test $("$0" resolve m:prod --store after/store) = $version
        cmp weights after/store/m/deep/plain; cmp weights after/store/m/linked
    """
    with tempfile.TemporaryDirectory() as folder:
        environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
        subprocess.run(
            ["unshare", "--mount", "sh", "-ec", script, BINARY], cwd=folder, env=environment, check=True
        )


@pytest.mark.parametrize(
    ("link", "target", "path"),
    [("latest", "{}", "latest"), ("latest", "{}", "latest/w"), ("w", "{}/w", "w"), ("m/w", "../{}/w", "m")],
    ids=["folder", "above a file", "file", "below the folder"],
)
def test_a_version_outlives_the_link_that_it_was_published_through(cluster, link, target, path):
    link, refs = cluster.store / link, {}
    link.parent.mkdir(exist_ok=True)
    for month in ["06", "07"]:
        (cluster.store / month).mkdir()
        (cluster.store / month / "w").write_text(month)
        link.unlink(missing_ok=True)
        link.symlink_to(target.format(month))
        refs[month] = cluster.index(path)
    agent = cluster.add_agent()
    for month, ref in refs.items():
        assert load(agent, ref) == {"w": month.encode()}


def test_a_version_follows_a_link_whose_target_has_been_moved(cluster):
    cluster.publish("old", {"w": b"weights"})
    (cluster.store / "m").mkdir()
    (link := cluster.store / "m/w").symlink_to("../old/w")
    ref = cluster.index("m")
    (cluster.store / "old").rename(cluster.store / "new")
    link.unlink()
    link.symlink_to("../new/w")
    assert load(cluster.add_agent(), ref) == {"w": b"weights"}


@pytest.mark.parametrize("path", ["llama", "llama/", "llama/w", "{}/llama"])
def test_a_version_follows_the_link_that_it_was_published_through_to_a_new_volume(cluster, path):
    cluster.publish("old", {"w": b"weights"})
    (link := cluster.store / "llama").symlink_to("old")
    ref = cluster.index(path.format(cluster.store))
    (cluster.store / "old").rename(cluster.store / "new")
    link.unlink()
    link.symlink_to("new")
    assert load(cluster.add_agent(), ref) == {"w": b"weights"}


@pytest.mark.parametrize("is_lent", [False, True], ids=["read", "lent"])
@pytest.mark.parametrize("fate", ["deleted", "overwritten", "each damaged"])
def test_a_second_publish_does_not_forget_the_first_folder(cluster, fate, is_lent):
    files = checkpoint()
    ref = cluster.publish("m", files)
    scratch = shutil.copytree(cluster.store / "m", cluster.store / "scratch")
    assert cluster.index("scratch") == ref
    if fate == "deleted":
        shutil.rmtree(scratch)
    else:
        (scratch / "model.safetensors").write_bytes(bytes(len(files["model.safetensors"])))
    if fate == "each damaged":
        (cluster.store / "m/config.json").unlink()
    agent = cluster.add_agent()
    if is_lent:
        (cluster.dir / "empty").mkdir()
        agent = cluster.add_agent(store=cluster.dir / "empty")
        wait_until(lambda: agent.command("status").stdout.startswith("2 nodes"))
    assert load(agent, ref) == files
    assert is_lent or "reads that version at" in agent.command("doctor", ref).stdout


def test_a_load_fails_once_every_folder_is_gone(cluster):
    ref = cluster.publish("m", {"w": b"weights"})
    (cluster.store / "m").rename(cluster.store / "moved")
    assert cluster.index("moved") == ref
    shutil.rmtree(cluster.store / "moved")
    with pytest.raises(chainload.Error, match="moved/w is missing"):
        load(cluster.add_agent(), ref)


def test_a_changed_file_fails_the_load_in_a_bucket_that_cannot_be_listed(cluster):
    with Bucket({"m/w": b"weights"}) as bucket:
        ref = cluster.index("m", store=bucket.store)
        bucket.objects["m/w"] = b"changed"
        bucket.listing = lambda prefix: b"Welcome"
        with pytest.raises(chainload.BadSource, match="has changed"):
            chainload.open(ref, socket=cluster.add_agent(store=bucket.store).socket, timeout=30)


def test_a_load_that_waits_for_another_place_says_what_ails_the_first(cluster):
    ref, is_down = cluster.publish("m", {"w": b"weights"}), threading.Event()
    shutil.copytree(cluster.store / "m", cluster.store / "scratch")
    cluster.index("scratch")
    shutil.rmtree(cluster.store / "scratch")
    is_down.set()

    def answer(exchange):
        return (
            (503, {}, b"")
            if is_down.is_set() and exchange.path == "/m/w"
            else served(exchange, cluster.store)
        )

    def mend(progress):
        if "scratch/w: it is gone" in (progress.waiting_for or ""):
            is_down.clear()

    with Server(answer) as server:
        chainload.open(
            ref, socket=cluster.add_agent(store=server.url).socket, timeout=30, on_progress=mend
        ).close()


def test_a_fleet_pieces_a_version_together_from_places_that_are_each_damaged(cluster):
    files, chunk = {"w": os.urandom(6 << 20)}, 256 << 10
    ref = cluster.publish("m", files)
    shutil.copytree(cluster.store / "m", cluster.store / "other")
    cluster.index("other")
    for number in range(len(files["w"]) // chunk):
        with (cluster.store / ["m/w", "other/w"][number % 2]).open("r+b") as file:
            file.seek(number * chunk)
            file.write(bytes(100))
    assert load_on_a_fleet(cluster, ref) == [files] * 4


def test_publishers_of_one_version_at_once_keep_each_others_folders(cluster):
    folders = [str(number) for number in range(8)]
    for folder in folders:
        (cluster.store / folder).mkdir()
        (cluster.store / folder / "w").write_text("weights")
    with ThreadPoolExecutor(len(folders)) as pool:
        assert len(set(pool.map(cluster.index, folders))) == 1
    [version] = json.loads(cluster.command("versions", "--json", "--store", cluster.store).stdout)
    assert sorted(place["folder"] for place in [version, *version.get("fallbacks", [])]) == folders


def test_a_load_follows_a_checkpoint_that_is_moved_under_it(cluster):
    files = {"w": os.urandom(2_000_000)}
    ref = cluster.publish("m", files)

    def answer(exchange):
        outcome = served(exchange, cluster.store)
        # The agent has just learnt where the files are.
        if "/versions/" in exchange.path and (cluster.store / "m").exists():
            shutil.copytree(cluster.store / "m", cluster.store / "moved")
            cluster.index("moved")
            shutil.rmtree(cluster.store / "m")
        return outcome

    with Server(answer) as server:
        assert load(cluster.add_agent(store=server.url), ref) == files
        assert server.file_bytes() == len(files["w"])


def borrow(cluster, fault):
    """Loads a version that lies in `m` and in `new` through a lender. `fault` may give "hang" or a status."""
    ref, ended = cluster.publish("m", {"w": b"weights"}), threading.Event()
    shutil.copytree(cluster.store / "m", cluster.store / "new")
    cluster.index("new")

    def answer(exchange):
        if (status := fault(exchange.path)) == "hang":
            ended.wait(300)
            status = 503
        return (status, {}, b"") if status else served(exchange, cluster.store)

    with Server(answer) as server, Server(lambda _: (403, {}, b"")) as denial:
        cluster.add_agent(store=server.url)
        agent = cluster.add_agent(store=denial.url)
        wait_until(lambda: agent.command("status").stdout.startswith("2 nodes"))
        run = agent.command("run", ref, "--timeout=60", "--", "cat", "{}/w")
        ended.set()
    return f"exit code {run.returncode}" if run.returncode else run.stdout


@pytest.mark.parametrize("fault", [503, "hang"])
def test_a_lender_turns_to_another_place_if_the_newest_is_down(cluster, fault):
    assert borrow(cluster, {"/new/w": fault}.get) == "weights"


def test_a_lender_turns_to_an_older_place_that_is_slow_to_answer(cluster: Cluster) -> None:
    outcome = borrow(cluster, lambda path: time.sleep(3) if path == "/m/w" else {"/new/w": 503}.get(path))
    assert outcome == "weights", outcome


def test_a_lender_rides_out_a_short_outage_though_an_older_place_hangs(cluster):
    asked = []

    def fault(path):
        if path == "/new/w":
            asked.append(time.monotonic())
            return 503 if asked[-1] - asked[0] < 3 else None
        return "hang" if path == "/m/w" else None

    assert borrow(cluster, fault) == "weights"


def restart_with_a_hung(folder, agent):
    require("root", os.geteuid() == 0)
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    require("fuse", subprocess.run(["sh", "-c", ": <>/dev/fuse"]).returncode == 0)
    # Nobody ever answers for this mount, which only the agent sees.
    script = (
        'exec 9<>/dev/fuse; mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 x "$0" && exec "$@"'
    )
    agent.kill()
    agent.argv[:0] = ["unshare", "--mount", "sh", "-c", script, folder]
    agent.start()


def test_an_agent_starts_and_serves_its_cache_though_its_registry_directory_hangs(cluster):
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    chainload.open(ref, socket=agent.socket).close()
    restart_with_a_hung(cluster.dir / "registry", agent)
    assert agent.command("run", ref, "--timeout", "60", "--", "cat", "{}/w").stdout == "weights"
    assert agent.command("evict", ref, "--fleet").returncode == 1


def test_a_copy_that_is_published_while_the_only_place_hangs_is_found(cluster):
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    restart_with_a_hung(cluster.store / "m", agent)
    reader = agent.spawn("run", ref, "--timeout", "90", "--", "cat", "{}/w")
    wait_until(lambda: "TROUBLE" in agent.command("status").stdout)
    shutil.copytree(cluster.store / "m", cluster.store / "copy")
    cluster.index("copy")
    assert reader.stdout.read() == "weights", "it is not found"


def test_a_place_on_a_mount_that_hangs_does_not_hide_the_others(cluster):
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    shutil.copytree(cluster.store / "m", filer := cluster.store / "filer")
    cluster.index("filer")
    restart_with_a_hung(filer, agent)
    with chainload.open(ref, socket=agent.socket, timeout=100) as model:
        assert (model.path / "w").read_bytes() == b"weights"
