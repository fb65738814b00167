"""Agents under QEMU, which faults on an instruction that their processor lacks. See `scripts/test-arm`."""

import json
import os
import random
import struct

import pytest
from conftest import BINARY, Cluster, wait_until


@pytest.mark.parametrize(
    "cpu", ["qemu64", "Nehalem", "Westmere", "SandyBridge", "Haswell", "cortex-a53", "neoverse-n1"]
)
def test_an_agent_reads_storage_and_exchanges_models_with_a_native_one(cluster: Cluster, cpu: str) -> None:
    program = ["qemu-x86_64", "-cpu", cpu, BINARY]
    if "-" in cpu:
        program = [
            "qemu-aarch64",
            "-L",
            "/usr/aarch64-linux-gnu",
            "-cpu",
            cpu,
            os.environ["CHAINLOAD_TEST_ARM_BINARY"],
        ]
    native, emulated = (
        cluster.add_agent(gate="off", disk_dir=cluster.dir / it, disk_size="64MB") for it in "ab"
    )
    emulated.kill()
    emulated.argv[:1] = program
    emulated.start()
    wait_until(lambda: emulated.command("status").stdout.startswith("2 nodes") or emulated.process.poll())

    for name, order in {"out": [emulated, native], "in": [native, emulated]}.items():
        weights = b"".join(struct.pack("<f", random.gauss(0, 0.02))[2:] for _ in range(1 << 19))
        version = cluster.publish(name, {"w.bin": weights})
        (cluster.dir / name).write_bytes(weights)
        for agent in order:
            agent.command(
                "run", version, "--timeout=60s", "--", "cmp", "{}/w.bin", cluster.dir / name, check=True
            )
            (cluster.store / name / "w.bin").unlink(missing_ok=True)
    wait_until(
        lambda: all(
            it["tiers"].get("disk") == it["total_bytes"]
            for it in json.loads(emulated.command("ls", "--json").stdout)
        )
    )
    assert emulated.process.poll() is None
