"""The plug-in's hooks, in a stand-in for vLLM. `engines/test_plug_in.py` has them in real ones."""

import json
import sys
from types import SimpleNamespace

import numpy
import pytest
from safetensors.numpy import save

import chainload
import chainload.vllm
from chainload.vllm.revision import revision_of

HOOKS = [
    "name_versions_in_configs",
    "share_between_versions",
    "teach_workers",
    "check_plain_loads",
    "keep_log_probabilities_apart",
    "compare_versions",
    "take_weights_last",
    "read_headers_early",
]
SHARD = save({"w": numpy.zeros(8)})


@pytest.mark.parametrize("broken", HOOKS)
def test_a_hook_that_no_longer_fits_fails_alone(monkeypatch, caplog, tmp_path, broken):
    def hook(name):
        def install(*_):
            if name == broken:
                raise TypeError("renamed")
            installed.append(name)

        return install

    (tmp_path / "late.safetensors").symlink_to("nothing")
    installed, arriving = [], [{"model": "m@0", "path": str(tmp_path), "socket": "/nowhere"}]
    monkeypatch.setenv("CHAINLOAD_ARRIVING", json.dumps(arriving))
    for name in HOOKS:
        monkeypatch.setattr(chainload.vllm, name, hook(name))
    chainload.vllm.register.__wrapped__()
    assert installed == [name for name in HOOKS if name != broken]
    [warning] = caplog.messages
    assert "renamed" in warning


def test_a_models_revision_names_its_version_by_whatever_path(cluster, held, tmp_path):
    ref = cluster.publish("m", {"config.json": b"{}", "draft/config.json": b"{}", "w.safetensors": SHARD})
    expected = f"chainload-{ref.partition('@')[2]}"
    with chainload.open(ref, socket=cluster.add_agent(store=held.url).socket, early=True) as model:
        assert revision_of(str(tmp_path)) is revision_of("some/repository") is None
        (tmp_path / "w.safetensors").symlink_to(model.path / "w.safetensors")
        paths = [
            model.path,
            model.path.resolve(),
            model.path / "draft",
            model.path / "w.safetensors",
            tmp_path,
        ]
        assert {revision_of(str(path)) for path in paths} == {expected}
        held.release_all()
        model.wait()
        assert {revision_of(str(path)) for path in paths} == {expected}


@pytest.mark.parametrize("method", ["compute_hash", "compile_factors"])
def test_that_revision_is_no_part_of_a_compile_caches_key(monkeypatch, method):
    kind = type("VllmConfig", (), {method: lambda config: config.model_config.revision})
    monkeypatch.setitem(sys.modules, "vllm.config", SimpleNamespace(VllmConfig=kind))
    chainload.vllm.share_between_versions(None)
    config = kind()
    config.model_config = SimpleNamespace(model="/model", revision="chainload-9f2c")
    assert eval(f"config.{method}()", {"__name__": "vllm.compilation.caching", "config": config}) is None
    assert getattr(config, method)() == "chainload-9f2c"
