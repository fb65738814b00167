"""What a node holds, and has room for, should never need storage again."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable

import pytest
from conftest import Agent, Cluster, known_bug, make_mutable, require, wait_until

import chainload


def publish(cluster: Cluster, name: str, *mebibytes: int) -> str:
    return cluster.publish(name, {f"f{at}": os.urandom(size << 20) for at, size in enumerate(mebibytes)})


def with_a_disk(cluster: Cluster, ram_size: str = "50MB") -> Agent:
    return cluster.add_agent(ram_size=ram_size, disk_dir=cluster.dir / "disk", disk_size="25MB")


def is_on_disk(agent: Agent, ref: str, least_bytes: int = 1) -> bool:
    listed = json.loads(agent.command("ls", "--json", check=True).stdout)
    return any(it["model"] == ref and it["tiers"].get("disk", 0) >= least_bytes for it in listed)


def ever(is_so: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (seen := is_so()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return seen


def starts(agent: Agent, *words: str) -> bool:
    return agent.command("run", *words, "--timeout=10", "--", "true").returncode == 0


def save(agent: Agent, ref: str, mebibytes: int, *flags: str) -> None:
    agent.command("run", ref, *flags, "--", "true", check=True)
    wait_until(lambda: is_on_disk(agent, ref, mebibytes << 20))


def test_an_idle_file_beside_a_staged_part_gives_way_on_disk(cluster: Cluster) -> None:
    mixed, served, agent = publish(cluster, "v", 10, 4, 15), publish(cluster, "x", 10), with_a_disk(cluster)
    save(agent, mixed, 15, "--only=f2")
    agent.command("prefetch", mixed, "--only=f1", "--tier=disk", check=True)
    with chainload.open(served, socket=agent.socket):
        assert ever(lambda: is_on_disk(agent, served), 15), "it is kept off the disk"


def test_a_brief_read_of_a_part_evicts_nothing_in_vain(cluster: Cluster) -> None:
    large, other, agent = (
        publish(cluster, "v", 10, 20),
        publish(cluster, "x", 20),
        with_a_disk(cluster, "35MB"),
    )
    for tenths in range(20):
        save(agent, other, 20)
        agent.command("run", large, "--", "true", check=True)
        assert is_on_disk(agent, other)
        agent.command("run", large, "--only=f0", "--", "sleep", str(tenths / 10), check=True)
        if ever(lambda: not is_on_disk(agent, other), 1):
            wait_until(lambda: is_on_disk(agent, large, 10 << 20))
        agent.command("evict", large, check=True)


def test_a_part_whose_holes_were_filled_outlasts_a_load_that_fits_beside_it(cluster: Cluster) -> None:
    restored, other, agent = publish(cluster, "v", 16, 4), publish(cluster, "x", 10), with_a_disk(cluster)
    save(agent, restored, 4, "--only=f1")
    agent.kill()
    make_mutable(agent.dir)
    shutil.rmtree(agent.dir / "ram")
    subprocess.run(
        "tar -cf b.tar disk && rm -r disk && tar -xf b.tar", shell=True, cwd=cluster.dir, check=True
    )
    agent.start()
    wait_until(lambda: is_on_disk(agent, restored))
    save(agent, other, 10)
    assert is_on_disk(agent, restored), "it was evicted"


def with_less_ram_than_its_cap(cluster: Cluster, **flags: object) -> Agent:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    (ram := cluster.dir / "ram").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=755", "none", ram], check=True)
    return cluster.add_agent(ram_dir=ram, ram_size="100MB", **flags)


def fill_up(cluster: Cluster, agent: Agent, ref: str) -> "subprocess.Popen[str]":
    load: subprocess.Popen[str] = agent.spawn("run", ref, "--no-wait", "--", "true")
    wait_until(lambda: shutil.disk_usage(cluster.dir / "ram").free == 0 or load.poll() is not None)
    return load


def test_a_cached_part_outwaits_a_load_that_strangers_files_keep_out(cluster: Cluster) -> None:
    agent = with_less_ram_than_its_cap(cluster)
    cached, other = publish(cluster, "a", 1, 1), publish(cluster, "b", 20)
    with chainload.open(cached, socket=agent.socket), tempfile.TemporaryFile(dir=cluster.dir / "ram") as file:
        os.posix_fallocate(file.fileno(), 0, 20 << 20)
        load = fill_up(cluster, agent, other)
        reader = agent.spawn("run", cached, "--only=f0", "--", "true")
        ever(lambda: reader.poll() is not None, 1)
        file.close()
        assert reader.wait() == 0, "a cached part does not start"
        load.wait()


def test_a_load_that_runs_out_fails_no_reader_of_a_cached_version(cluster: Cluster) -> None:
    agent = with_less_ram_than_its_cap(cluster)
    cached, other = publish(cluster, "a", *[1] * 20), publish(cluster, "b", 20)
    with chainload.open(cached, socket=agent.socket):
        for file in range(20):
            load = fill_up(cluster, agent, other)
            assert starts(agent, cached, f"--only=f{file}"), "a cached part does not start"
            load.wait()


def test_a_load_that_lacks_real_room_queues_behind_one_that_has_it(cluster: Cluster, held) -> None:
    agent = with_less_ram_than_its_cap(cluster, store=held.url)
    first, second = cluster.publish("a", {"w.bin": os.urandom(20 << 20)}), publish(cluster, "b", 20)
    load = agent.spawn("run", first, "--", "true")
    wait_until(lambda: '"fetching"' in agent.command("status", "--json").stdout)
    code = agent.command("run", second, "--no-wait", "--", "true").returncode
    assert code == 75, "the later load did not queue"
    later = agent.spawn("run", second, "--", "true")
    wait_until(lambda: "(loading)" in agent.command("status", "--json").stdout)
    assert starts(agent, publish(cluster, "c", 10), "--no-wait"), "one that has room waits too"
    held.release_all()
    assert (load.wait(), later.wait()) == (0, 0)


def test_a_reader_that_waits_for_a_lease_leaves_a_prefetch_its_real_room(cluster: Cluster, held) -> None:
    agent = with_less_ram_than_its_cap(cluster, store=held.url)
    served, queued, small = publish(cluster, "a", 20), publish(cluster, "b", 20), publish(cluster, "c", 1)
    staged = cluster.publish("d", {"w.bin": os.urandom(5 << 20)})
    with chainload.open(served, socket=agent.socket):
        agent.command("prefetch", staged, "--detach", check=True)
        wait_until(lambda: '"fetching"' in agent.command("status", "--json").stdout)
        reader = agent.spawn("run", queued, "--", "true")
        wait_until(lambda: '"queued"' in agent.command("status", "--json").stdout)
        assert "(leased)" in agent.command("status", "--json").stdout, "it has preempted the prefetch"
        assert starts(agent, small, "--no-wait")
        held.release_all()
    assert reader.wait() == 0


def test_a_load_queues_for_a_lease_beside_another_programs_files(cluster: Cluster) -> None:
    agent = with_less_ram_than_its_cap(cluster)
    served, queued = publish(cluster, "a", 12), publish(cluster, "b", 12)
    (cluster.dir / "ram" / "other").write_bytes(bytes(12 << 20))
    with chainload.open(served, socket=agent.socket):
        reader = agent.spawn("run", queued, "--", "true")
        wait_until(lambda: reader.poll() or "(leased)" in agent.command("status", "--json").stdout)
    assert reader.wait() == 0


def test_a_half_cached_version_that_lacks_real_room_gives_75_too(cluster: Cluster) -> None:
    agent, halved = with_less_ram_than_its_cap(cluster), publish(cluster, "b", 10, 10)
    assert starts(agent, halved, "--only=f0")
    with chainload.open(publish(cluster, "a", 16), socket=agent.socket):
        assert agent.command("run", halved, "--no-wait", "--", "true").returncode == 75
    assert starts(agent, halved)


def test_a_load_evicts_again_if_an_idle_copy_has_given_back_less_than_its_charge(cluster: Cluster) -> None:
    agent = with_less_ram_than_its_cap(cluster)
    read = cluster.publish("a", {f"f{it}": os.urandom(4096) for it in range(100, 400)})
    for last in range(10):
        assert starts(agent, read, f"--only=f[12]??,f30{last}")
    idle = publish(cluster, "z", 22)
    assert all(starts(agent, idle) for _ in range(3))
    assert starts(agent, publish(cluster, "b", 14))


def test_overlapping_leases_do_not_starve_a_load_of_real_room(cluster: Cluster) -> None:
    agent = with_less_ram_than_its_cap(cluster)
    served, queued = publish(cluster, "a", 20), publish(cluster, "b", 20)
    lease = chainload.open(served, socket=agent.socket)
    reader = agent.spawn("run", queued, "--timeout=90", "--", "true")
    while reader.poll() is None:
        time.sleep(0.2)
        with lease:
            try:
                lease = chainload.open(served, socket=agent.socket, wait_for_room=False)
            except chainload.Error:
                break
    assert reader.wait() == 0, "it has starved"


def test_a_load_that_is_too_large_for_the_file_system_takes_no_page(cluster: Cluster, held) -> None:
    agent, large = with_less_ram_than_its_cap(cluster, store=held.url), {"w.bin": os.urandom(40 << 20)}
    words = ["run", cluster.publish("a", large), "--timeout=20", "--", "true"]
    refused = agent.command(*words, stderr=subprocess.PIPE)
    assert refused.returncode == 1 and "No space left" in refused.stderr, refused


def test_neither_a_stalled_prefetch_nor_its_own_set_holds_a_reader_up(cluster: Cluster, held) -> None:
    agent = with_less_ram_than_its_cap(cluster, store=held.url)
    agent.command("prefetch", cluster.publish("a", {"w.bin": os.urandom(20 << 20)}), "--detach", check=True)
    wait_until(lambda: '"fetching"' in agent.command("status", "--json").stdout)
    assert starts(agent, publish(cluster, "b", 10), f"--with=c={publish(cluster, 'c', 10)}")
    large = [publish(cluster, "d", 20), f"--with=e={publish(cluster, 'e', 20)}"]
    assert agent.command("run", *large, "--timeout=100", "--", "true").returncode == 1


def test_a_spread_version_needs_no_storage_after_a_part_has_risen(cluster: Cluster, gates: None) -> None:
    spread, other = publish(cluster, "v", 4, 4, 4, 4), publish(cluster, "i", 4)
    agent = cluster.add_agent(ram_size="13MB", accel_dir=cluster.dir / "accel", accel_size="13MB")
    with chainload.open(other, socket=agent.socket):
        agent.command("run", spread, "--", "true", check=True)
    agent.command("run", spread, "--only=f[012]", "--tier=accel", "--", "true", check=True)
    cluster.store.rename(cluster.dir / "away")
    assert starts(agent, spread), "it needs storage"


def test_no_wait_gives_75_for_a_version_that_only_its_own_pin_keeps_out(cluster: Cluster) -> None:
    ref, agent = publish(cluster, "v", 2, 2), cluster.add_agent(ram_size="3MB")
    agent.command("run", ref, "--only=f0", "--", "true", check=True)
    agent.command("pin", ref, check=True)
    other_part = ["run", ref, "--only=f1", "--no-wait", "--", "true"]
    refused = agent.command(*other_part, stderr=subprocess.PIPE)
    assert refused.returncode == 75 and "unpin" in refused.stderr and "never" not in refused.stderr, refused
    agent.command("unpin", ref, check=True)
    agent.command(*other_part, check=True)


def test_a_short_digest_needs_no_storage_under_any_of_seventeen_names(cluster: Cluster) -> None:
    refs, agent = [cluster.publish(f"n{it}", {"w": b"weights"}) for it in range(17)], cluster.add_agent()
    for ref in refs:
        agent.command("run", ref, "--", "true", check=True)
    cluster.store.rename(cluster.dir / "away")
    assert all(starts(agent, ref[:-52]) for ref in refs), "it needs storage"


def test_a_listing_says_that_a_disk_is_away(cluster: Cluster) -> None:
    ref, agent = publish(cluster, "v", 1), with_a_disk(cluster)
    save(agent, ref, 1)
    agent.kill()
    agent.argv[agent.argv.index("--disk-size=25MB")] = "--disk-size=0"
    agent.start()
    local, named = (agent.command("ls", *it, stderr=subprocess.PIPE) for it in ([], ["--nodes=node0"]))
    assert all("may have more than it lists" in it.stderr for it in (local, named)), (local, named)
    assert (local.returncode, named.returncode) == (0, 1)


def test_a_memory_tier_that_is_off_fails_no_listing(cluster: Cluster) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as accel:
        agent = cluster.add_agent(accel_dir=accel, accel_size="5MB")
        agent.kill()
        agent.argv[agent.argv.index("--accel-size=5MB")] = "--accel-size=0"
        agent.start()
        named = agent.command("ls", "--nodes=node0", stderr=subprocess.PIPE)
        assert named.returncode == 0 and "may have more than it lists" in named.stderr, named


@pytest.mark.parametrize("case", ["trimmed", "leased", "pinned"])
def test_files_that_have_risen_return_in_any_case(cluster: Cluster, gates: None, case: str) -> None:
    spread, other = publish(cluster, "v", *[2] * 9), publish(cluster, "i", 4)
    agent = cluster.add_agent(ram_size="10752KiB", accel_dir=cluster.dir / "accel", accel_size="12800KiB")
    with chainload.open(other, socket=agent.socket):
        agent.command("run", spread, "--", "true", check=True)
    only = "--only=f[0127]" if case == "trimmed" else "--only=f[01237]"
    agent.command("run", spread, only, "--tier=accel", "--", "true", check=True)
    for at in (0, 1, 2, 4, 5, 6, 7, 8):
        (cluster.store / "v" / f"f{at}").unlink()
    with contextlib.ExitStack() as leases:
        if case == "leased":
            leases.enter_context(chainload.open(spread, socket=agent.socket, only=["f7"], tier="accel"))
        if case == "pinned":
            agent.command("pin", spread, check=True)
        loaded = agent.command("run", spread, "--timeout=10", "--", "true", stderr=subprocess.PIPE)
        with known_bug("D6d", "does not start"):
            assert loaded.returncode == 0, f"it does not start: {loaded.stderr}"
