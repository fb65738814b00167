"""The units and deploying.md's commands, as far as they can be tried without a running systemd."""

import configparser
import os
import re
import subprocess
from pathlib import Path

import pytest
from conftest import require

ROOT = Path(__file__).parents[2]
AGENT, SERVER = 61_000, 61_001


@pytest.mark.parametrize("umask", [0o000, 0o077], ids=oct)
def test_the_documented_install_shows_the_secret_to_the_agent_and_not_to_its_servers(cluster, umask):
    require("root", os.geteuid() == 0)
    cluster.dir.chmod(0o755)
    [line] = re.findall(
        r"^install .* secret /etc/.*$", (ROOT / "docs/start/deploying.md").read_text(), re.MULTILINE
    )
    line = re.sub(r"(-[og]) chainload", rf"\1 {AGENT}", line).replace(" /etc/", " etc/")
    subprocess.run(line, shell=True, check=True, cwd=cluster.dir, umask=umask)

    def can_read(user):
        identity = {"user": user, "group": user, "extra_groups": [AGENT]}
        return (
            subprocess.run(["test", "-r", cluster.dir / "etc/chainload/secret"], **identity).returncode == 0
        )

    assert (can_read(AGENT), can_read(SERVER)) == (True, False)


def test_systemd_never_gives_up_on_an_agent_that_fails_at_boot():
    unit = configparser.ConfigParser(interpolation=None, strict=False)
    unit.read(ROOT / "deploy/systemd/chainload.service")
    assert (unit["Service"]["Restart"], unit["Unit"].get("StartLimitIntervalSec")) == ("always", "0")


def test_the_unit_lets_the_agent_write_to_a_disk_tier_that_is_mounted_elsewhere():
    unit = configparser.ConfigParser(interpolation=None, strict=False)
    unit.read(ROOT / "deploy/systemd/chainload.service")
    assert unit["Service"]["ProtectSystem"] == "full"


def test_the_agent_brings_up_the_gate_whose_mounts_are_the_hosts():
    agent, gate = (configparser.ConfigParser(interpolation=None, strict=False) for _ in range(2))
    agent.read(ROOT / "deploy/systemd/chainload.service")
    gate.read(ROOT / "deploy/systemd/chainload-gate.service")
    socket = agent["Service"]["Environment"].removeprefix("CHAINLOAD_GATE_SOCKET=")
    assert "chainload-gate.service" in agent["Unit"]["Wants"]
    assert gate["Service"]["ExecStart"].endswith(f"--user {agent['Service']['User']} --gate-socket {socket}")
    assert not [key for key in gate["Service"] if key.startswith(("private", "protect", "read", "bind"))]
