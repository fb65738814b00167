"""`gc` beside one fleet heeds the agents of another that share its directory."""

import json
import os

import pytest
from conftest import Cluster, wait_until
from test_changing_leases import BYTES, start_engine, tell


@pytest.mark.parametrize("store_is_ahead_by", [0, 600])
def test_another_fleets_gc_keeps_the_version_of_a_released_engine(
    cluster: Cluster, store_is_ahead_by: int
) -> None:
    agent, other = cluster.add_agent(), cluster.add_agent(registry_dir=None)
    ref = cluster.publish("m", {"weights": os.urandom(BYTES)})
    run, _ = start_engine(agent, ref)
    tell(run, "pass")
    wait_until(lambda: agent.command("evict", ref).returncode == 0)
    agent.kill()
    gc = ["gc", "--keep=0", "--grace=0s", "--single-agent", "--store", cluster.store]
    assert "retired" in other.command(*gc, check=True).stdout
    record = cluster.store / f".chainload/versions/{ref}"
    retired = json.loads(record.read_text())
    retired["retired_unix_seconds"] += store_is_ahead_by
    record.write_text(json.dumps(retired))
    agent.start()
    wait_until(lambda: "would be restored" in other.command(*gc, "--dry-run").stdout)
    run.stdin.close()
    assert run.wait() == 0
