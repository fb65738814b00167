"""Which versions a client can have a server load. `engines/test_adapters.py` has a real vLLM load them."""

import json
from types import SimpleNamespace

import pytest

import chainload
from chainload.vllm.adapters import is_allowed, lease_adapter

DIGEST = "a" * 64


@pytest.mark.parametrize(
    "ref",
    [
        f"other@{DIGEST}",
        f"x/lora/a@{DIGEST}",
        f"lora/a@{DIGEST[:12]}",
        f"lora/a@{DIGEST}\n",
        f"lora/{'a' * 200}@{DIGEST}",
        "lora/a:prod",
        "lora/a",
    ],
)
def test_only_an_exact_version_of_a_listed_name_is_allowed(ref):
    assert is_allowed(f"lora/a@{DIGEST}", ["b", "lora/*"]) and not is_allowed(ref, ["b", "lora/*"])


@pytest.mark.parametrize("is_http", [False, True])
def test_nothing_is_loaded_but_an_adapter_that_was_published_under_that_name(cluster, held, is_http):
    agent = cluster.add_agent(store=held.url if is_http else cluster.store)
    ours = cluster.publish("lora/a", {"adapter_config.json": b"{}"})
    theirs = cluster.publish("theirs", {"adapter_config.json": b"{ }"})
    whole = cluster.publish("lora/whole", {"config.json": b"{}"})
    with chainload.open(theirs, socket=agent.socket) as cached:
        launch = SimpleNamespace(first=cached, tier="ram")
        for ref in whole, theirs.replace("theirs", "lora/a"), f"lora/../{theirs}", f"lora/a@{DIGEST}":
            assert lease_adapter(ref, launch) is None
        with lease_adapter(ours, launch):
            assert {it["model"] for it in json.loads(agent.command("ls", "--json").stdout)} == {ours, theirs}
