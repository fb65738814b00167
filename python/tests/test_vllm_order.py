"""When a worker takes its weights last, in a stand-in for vLLM. `engines/` has real ones."""

import os
import random
import subprocess
import sys
from types import SimpleNamespace

import numpy
import pytest
from safetensors.numpy import save

import chainload
from chainload.vllm import proofs, weights_last
from chainload.vllm.coverage import Coverage


@pytest.mark.parametrize("seed", range(20))
def test_coverage_counts_each_written_byte_once(seed):
    draw = random.Random(seed)
    parameter = numpy.zeros([draw.randint(1, 6) for _ in range(seed % 5)], "int16")
    coverage = Coverage()
    for _ in range(50):
        cuts = (
            slice(draw.randrange(it), draw.randint(0, 2 * it), draw.randint(1, 2)) for it in parameter.shape
        )
        view = parameter[(*cuts, ...)].transpose(draw.sample(range(parameter.ndim), parameter.ndim))
        view[...] = 1
        offset = (view.ctypes.data - parameter.ctypes.data) // 2
        coverage.add(offset, view.shape, [it // 2 for it in view.strides], 2)
        assert coverage.written_bytes() == 2 * parameter.sum()


@pytest.fixture
def engine(cluster, held, monkeypatch, caplog):
    """One with an untested trait, whose weights have not arrived. `start()` says why it loaded them first."""

    class Loader:
        def load_weights(self, model, _):
            loaded.append(model)

    def start():
        loaded.clear()
        caplog.clear()
        worker = SimpleNamespace(load_model=lambda: Loader().load_weights("the model", None))
        weights_last._load_model(SimpleNamespace(vllm_config=config, worker=worker), version)
        assert loaded == ["the model"]
        [line] = caplog.messages
        return line.partition("before the warm-up, because ")[2]

    loaded, loader = [], SimpleNamespace(DefaultModelLoader=Loader)
    caplog.set_level("INFO")
    monkeypatch.setitem(sys.modules, "vllm.model_executor.model_loader.default_loader", loader)
    monkeypatch.setattr(weights_last, "unprovable", lambda _: [])
    monkeypatch.setattr(proofs, "traits_of", lambda *_: ["vLLM 0.32", "the device cuda"])
    monkeypatch.setattr(proofs, "_describe", lambda *_: {})
    ref = cluster.publish("m", {"model.safetensors": save({"w": numpy.zeros(8)})})
    agent = cluster.add_agent(store=held.url)
    with chainload.open(ref, socket=agent.socket, early=True) as version:
        config = SimpleNamespace(model_config=SimpleNamespace(model=str(version.path)))
        yield SimpleNamespace(start=start, config=config, agent=agent)


def test_an_untested_engine_is_told_what_is_untested_and_how_to_prove_it(engine):
    assert "not proven with the device cuda; `python -m chainload.vllm.prove`" in engine.start()


def test_an_engine_does_not_wait_for_a_proof_that_cannot_be_looked_up(engine):
    engine.agent.kill()
    assert "cannot be looked up" in engine.start()


def test_a_proof_that_failed_later_does_not_count(cluster, engine):
    for tag in "passed", "tried":
        cluster.publish(tag, {"proof.json": tag.encode()})
        record = cluster.index(cluster.store / tag, name=proofs.name_of({}))
        cluster.command("tag", "--store", cluster.store, record, tag, check=True)
    assert engine.start().endswith(f"failed; see {record}")


@pytest.mark.parametrize("setting", ["off", "0", "false"])
def test_any_setting_but_auto_keeps_the_plain_order(engine, monkeypatch, setting):
    monkeypatch.setenv("CHAINLOAD_WEIGHTS_LAST", setting)
    assert engine.start() == f"CHAINLOAD_WEIGHTS_LAST is {setting}, and not auto"


def test_a_model_from_elsewhere_keeps_the_plain_order(engine):
    engine.config.model_config.model = "some/repository"
    assert engine.start().startswith("the model is not the directory of m@")


@pytest.mark.parametrize(("module", "name"), [(weights_last, "unprovable"), (proofs, "_describe")])
def test_a_vllm_that_cannot_be_described_still_starts(engine, monkeypatch, module, name):
    monkeypatch.setattr(module, name, lambda config, *_: config.renamed)
    assert "does not know a part of this vLLM" in engine.start()


@pytest.mark.parametrize("ref", ["m@" + "0" * 64, "m:absent", "no version"])
def test_proving_what_is_no_version_fails_and_records_nothing(cluster, ref):
    binary = os.path.dirname(os.environ.get("CHAINLOAD_TEST_BINARY", ""))
    variables = {
        "CHAINLOAD_SOCKET": str(cluster.add_agent().socket),
        "PATH": f"{binary}:{os.environ['PATH']}",
    }
    command = [sys.executable, "-m", "chainload.vllm.prove", "--store", cluster.store, ref]
    proof = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)
    assert (proof.returncode, proof.stdout) == (1, "") and "not proven: " in proof.stderr
    assert not list(cluster.store.iterdir())
