"""`doctor` judges what an agent's login may do in etcd now."""

import json

from conftest import Agent, Cluster, wait_until
from test_restores import Etcd
from test_restores import etcd as etcd


def verdict(agent: Agent) -> str:
    findings = json.loads(agent.command("doctor", "--json").stdout)["findings"]
    return next(f"{it['verdict']}: {it['found']}" for it in findings if it["check"] == "etcd")


def test_doctor_fails_a_login_that_may_only_read(cluster: Cluster, etcd: Etcd) -> None:
    etcd.ask("role", "add", "agent")
    for user in "root", "agent":
        etcd.ask("user", "add", f"{user}:word")
        etcd.ask("user", "grant-role", user, user)
    etcd.ask("role", "grant-permission", "agent", "--prefix", "readwrite", "/chainload/")
    etcd.ask("auth", "enable")
    (password := cluster.dir / "password").write_text("word")
    agent = cluster.add_agent(
        etcd=etcd.url(), registry_dir=None, etcd_user="agent", etcd_password_file=password
    )
    wait_until(lambda: verdict(agent).startswith("ok"))
    assert not etcd.ask("--user=root:word", "get", "--prefix", "/chainload/nothing/")

    etcd.ask("--user=root:word", "role", "grant-permission", "agent", "--prefix", "read", "/chainload/")
    while "permission denied" not in (found := verdict(agent)):
        assert found.startswith("fail"), found
    assert found.startswith("fail")
