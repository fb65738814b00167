"""Which versions a client can have a server load. `engines/test_adapters.py` has a real vLLM load them."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

import chainload
from chainload.vllm import adapters
from chainload.vllm.adapters import doubt_of_base, is_allowed, lease_adapter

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


@pytest.mark.parametrize(
    ("base", "doubt"),
    [
        ("org/m", None),
        ("Org/M", None),
        ("/data/models/m/", None),
        ("./m", None),
        ("/cache/hub/models--org--m/snapshots/0e9e39f2", None),
        ("/cache/hub/models--other--m/snapshots/0e9e39f2", "add it to --served-model-name"),
        ("/data/m/checkpoint-500", "add it to --served-model-name"),
        ("other/m", "add it to --served-model-name"),
        (f"any@{DIGEST}", None),
        (f"/dev/shm/chainload-ram/{DIGEST}/", None),
        (f"org/m@{'b' * 64}", "another version"),
        ("org/m-instruct", "add it to --served-model-name"),
        ("", "add it to --served-model-name"),
        (None, "has no base_model_name_or_path"),
    ],
)
def test_an_adapter_must_say_that_it_is_for_this_model(tmp_path, base, doubt):
    (tmp_path / "adapter_config.json").write_text(json.dumps({"base_model_name_or_path": base}))
    found = doubt_of_base(tmp_path, ["org/m"], f"chainload-{DIGEST}")
    assert doubt in found if doubt else found is None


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


def test_requests_for_one_adapter_share_one_try(monkeypatch):
    async def ask_thrice():
        await server.start(state)
        adapters._request.set(adapters._Request([]))
        return await asyncio.gather(
            *(server._use(f"lora/a@{DIGEST}") for _ in range(3)), return_exceptions=True
        )

    server, state, lease = adapters.Adapters(None), MagicMock(), MagicMock(side_effect=chainload.TimedOut())
    state.engine_client.collective_rpc = AsyncMock(return_value=[])
    state.engine_client.vllm_config.model_config.model = "m"
    monkeypatch.setattr(adapters.launch, "read", lambda: SimpleNamespace(first=SimpleNamespace(ref="m@0")))
    monkeypatch.setattr(adapters, "lease_adapter", lease)
    monkeypatch.setattr(adapters, "_refuse_unless_fit", lambda _: None)
    monkeypatch.setattr(server, "_load_what_requests_name", lambda: None)
    assert list(map(type, asyncio.run(ask_thrice()))) == [chainload.TimedOut] * 3 and lease.call_count == 1
