"""The plug-in's hooks, in a stand-in for vLLM. `engines/test_plug_in.py` has them in real ones."""

import json
import subprocess
import sys
from types import SimpleNamespace

import numpy
import pytest
from safetensors.numpy import save

import chainload
import chainload.vllm
from chainload.vllm import hooks
from chainload.vllm.adapter_fit import widths_of_part
from chainload.vllm.one_version import refuse_a_mix
from chainload.vllm.revision import name_versions_in_configs, revision_of

HOOKS = [
    "name_versions_in_configs",
    "share_between_versions",
    "teach_workers",
    "note_origins",
    "check_plain_loads",
    "keep_log_probabilities_apart",
    "compare_versions",
    "take_weights_last",
    "read_headers_early",
]
GUARDS = ["name_versions_in_configs", "check_plain_loads", "keep_log_probabilities_apart", "compare_versions"]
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
    monkeypatch.setattr(hooks, "_unfit_guards", [])
    for name in HOOKS:
        monkeypatch.setattr(chainload.vllm, name, hook(name))
    chainload.vllm.register.__wrapped__()
    assert installed == [name for name in HOOKS if name != broken]
    [warning] = caplog.messages
    assert "renamed" in warning
    if broken in GUARDS:
        with pytest.raises(chainload.Error, match="renamed"):
            hooks.require_guards()
        monkeypatch.setenv(hooks.WAIVER, "1")
    hooks.require_guards()


def test_only_a_doubt_can_be_waived_and_never_a_mix(monkeypatch):
    refuse_a_mix({"rank 0": "", "rank 1": ""})
    refuse_a_mix({"rank 0": "a", "rank 1": "a"})
    with pytest.raises(chainload.Error, match="rank 1 lacks the plug-in"):
        refuse_a_mix({"rank 0": "a", "rank 1": ""})
    monkeypatch.setenv(hooks.WAIVER, "1")
    refuse_a_mix({"rank 0": "a", "rank 1": ""})
    with pytest.raises(chainload.Error, match="rank 0 has a, and rank 2 has b"):
        refuse_a_mix({"rank 0": "a", "rank 1": "", "rank 2": "b"})


def test_each_part_of_a_fused_layer_has_its_own_width():
    assert [widths_of_part([8, 2, 3], it, 3) for it in range(3)] == [{8}, {2}, {3}]
    assert widths_of_part([8, 2, 3], 0, 1) == {13}
    assert [widths_of_part([8, 2, 3], it, 2) for it in range(2)] == [{8, 10}, {5, 3}]


@pytest.mark.parametrize("inside", ["", "/draft"])
@pytest.mark.parametrize("flags", [[], ["--early"]], ids=["whole", "gated"])
def test_a_version_is_known_behind_a_mount(cluster, held, gates, tmp_path, flags, inside):
    ref = cluster.publish("m", {"config.json": b"{}", "draft/config.json": b"{}", "w.safetensors": SHARD})
    if not flags:
        held.release_all()
    (point := tmp_path / "a model").mkdir()
    look = f"from chainload.vllm.revision import revision_of; print(revision_of('{point}'))"
    script = 'mount --bind "$0" "$1" && "$2" -c "$3" && mount -t tmpfs none "$1" && "$2" -c "$3"'
    command = ["unshare", "-m", "sh", "-c", script, "{}" + inside, point, sys.executable, look]
    run = cluster.add_agent(store=held.url).spawn(
        "run", ref, *flags, "--", *command, stdin=subprocess.DEVNULL
    )
    assert [run.stdout.readline().strip() for _ in range(2)] == [f"chainload-{ref.partition('@')[2]}", "None"]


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


def test_a_config_from_the_hub_is_not_looked_for_at_our_revision(monkeypatch):
    class ModelConfig:
        model, hf_config_path = f"/dev/shm/chainload-ram/{'a' * 64}", "org/other"

        def __post_init__(self):
            self.revision = self._hf_config_revision = None

    monkeypatch.setitem(sys.modules, "vllm.config", SimpleNamespace(ModelConfig=ModelConfig))
    monkeypatch.setattr(hooks, "_unfit_guards", [])
    name_versions_in_configs()
    (config := ModelConfig()).__post_init__()
    assert (config.revision, config._hf_config_revision) == (f"chainload-{'a' * 64}", "main")
