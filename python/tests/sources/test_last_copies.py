"""`gc` deletes only what it can show to be unneeded, and still deletes that."""

import itertools
import json
import os
import signal
import time
from pathlib import Path

import pytest
from conftest import Agent, Cluster, wait_until
from test_pauses import FILES, move_config_aside, retire

# What is done to the path of a record's draft.
FAULTS = {"sound": None, "failing": Path.mkdir, "hung": os.mkfifo}


def use(agent: Agent, ref: str) -> None:
    agent.command("run", ref, "--", "true", check=True)
    wait_until(lambda: agent.command("evict", ref).returncode == 0)


def end(agent: Agent, how: signal.Signals) -> None:
    agent.process.send_signal(how)
    agent.process.wait()


def wait_for_record(agent: Agent, files: list[Path], versions: int) -> None:
    for file in files:
        wait_until(lambda it=file: it.exists() and len(json.loads(it.read_text())["known"]) == versions)
    wait_until(lambda: agent.socket.with_suffix(".new").exists() == bool(files))


def start_with_records(cluster: Cluster) -> tuple[Agent, list[Path]]:
    """Gives the spare record, and that in the state folder. Both were begun long ago."""
    agent = cluster.add_agent(registry_dir=None)
    use(agent, cluster.publish("earlier", {"w": b"earlier"}))
    wait_until(lambda: len(list(agent.dir.glob("*state/*uses-*.json"))) == 2)
    records = sorted(agent.dir.glob("*state/*uses-*.json"))
    wait_for_record(agent, records, 1)
    end(agent, signal.SIGTERM)
    for file in agent.dir.glob("*state/*uses*.json"):
        file.write_text(json.dumps(json.loads(file.read_text()) | {"since": 1}))
    return agent, records


def reboot(agent: Agent) -> None:
    for suffix in (".lock", ".new", ".gap"):
        agent.socket.with_suffix(suffix).unlink(missing_ok=True)


def publish_retired(cluster: Cluster, name: str) -> str:
    retire(cluster, ref := cluster.publish(name, {"w": name.encode()}))
    return ref


def would_free(cluster: Cluster, agent: Agent, *flags: str) -> set[str]:
    plan = agent.command(
        "gc",
        "--single-agent",
        "--keep=0",
        "--dry-run",
        "--json",
        "--store",
        cluster.store,
        *flags,
        check=True,
    )
    return {it["model"] for it in json.loads(plan.stdout) if it["fate"] == "free"}


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
@pytest.mark.parametrize("faults", list(itertools.product(FAULTS, repeat=2)), ids="-".join)
def test_a_node_vouches_for_its_uses_just_if_it_lost_none(
    cluster: Cluster, faults: tuple[str, str], ending: signal.Signals
) -> None:
    used, idle = (publish_retired(cluster, name) for name in ("used", "idle"))
    agent, records = start_with_records(cluster)
    sound = [record for record, fault in zip(records, faults, strict=True) if fault == "sound"]
    for record, fault in zip(records, faults, strict=True):
        if spoil := FAULTS[fault]:
            record.with_suffix(".draft").unlink(missing_ok=True)
            spoil(record.with_suffix(".draft"))
    agent.start()
    use(agent, used)
    if sound or ending == signal.SIGKILL:
        wait_for_record(agent, sound, 2)
    end(agent, ending)
    for record in set(records) - set(sound):
        (draft.rmdir if (draft := record.with_suffix(".draft")).is_dir() else draft.unlink)()
        # Such a disk would have taken no other file. Half of the cases are as if this had been the first use.
        for name in ["uses.json", "loads.json", *[record.name] * (ending == signal.SIGKILL)]:
            record.with_name(name).unlink(missing_ok=True)
    agent.start()
    assert would_free(cluster, agent) == ({idle} if sound else set())

    wait_until(agent.socket.with_suffix(".new").exists)
    end(agent, ending)
    reboot(agent)
    agent.argv = [it.replace("--node=", "--node=new-") for it in map(str, agent.argv)]
    (agent.dir / "state/owner").unlink()
    (agent.dir / "state/uses.json").unlink(missing_ok=True)
    (agent.dir / "state/loads.json").unlink(missing_ok=True)
    agent.start()
    assert would_free(cluster, agent) == ({idle} if sound else set())


def test_a_record_that_a_power_cut_has_emptied_may_have_had_any_use(cluster: Cluster) -> None:
    publish_retired(cluster, "m")
    agent, (spare, _) = start_with_records(cluster)
    spare.write_text("")
    reboot(agent)
    agent.start()
    assert not would_free(cluster, agent)


@pytest.mark.parametrize("dated", ["use", "gap", "file"])
def test_a_neighbours_date_in_the_future_counts_as_the_present(cluster: Cluster, dated: str) -> None:
    ref, ahead = publish_retired(cluster, "m"), time.time() + 1e8
    agent, (_, record) = start_with_records(cluster)
    key = int.from_bytes(bytes.fromhex(ref[-64:])[:8], "little")
    texts = {"use": {"known": {key: ahead}, "others": 0}, "gap": {"known": {}, "others": ahead}}
    (theirs := record.with_name("uses-of-a-neighbour.json")).write_text(json.dumps(texts.get(dated)))
    os.utime(theirs, (ahead, ahead))
    agent.start()
    assert not would_free(cluster, agent)
    version, later = cluster.store / ".chainload/versions" / ref, int(time.time()) + 1
    version.write_text(json.dumps(json.loads(version.read_text()) | {"retired_unix_seconds": later}))
    wait_until(lambda: ref in would_free(cluster, agent, "--grace=1s"))


@pytest.mark.parametrize("saved", [{"other": b"new"}, {"weights": FILES["weights"].upper()}])
def test_a_refused_tag_puts_no_old_file_into_a_new_checkpoint(
    cluster: Cluster, saved: dict[str, bytes]
) -> None:
    retire(cluster, ref := cluster.publish("m", FILES))
    move_config_aside(cluster.store / "m")
    (cluster.store / "m/weights").unlink()
    for name, content in saved.items():
        (cluster.store / "m" / name).write_bytes(content)
    assert cluster.command("tag", ref, "rollback", "--store", cluster.store).returncode
    assert not (cluster.store / "m/config").exists()
