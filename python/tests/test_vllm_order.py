"""When a worker takes its weights last, in a stand-in for vLLM. `engines/` has real ones."""

import os
import random
import subprocess
import sys
import threading
from types import SimpleNamespace

import numpy
import pytest
from safetensors.numpy import save

import chainload
from chainload.vllm import proofs, swap_worker, weights_last
from chainload.vllm.cache_key import architecture
from chainload.vllm.coverage import Coverage
from chainload.vllm.proofs import LOOKUP_SECONDS

SHARD = save({"w": numpy.zeros(8)})
INDEX = {"model.safetensors.index.json": b'{"weight_map": {"w": "model.safetensors"}}'}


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
def engine(cluster, held, monkeypatch, caplog, request):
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
    monkeypatch.setattr(proofs, "_describe", lambda *args: architecture(args[-1]) and {})
    monkeypatch.setattr(proofs, "LOOKUP_SECONDS", 1000)  # A busy machine may take longer than it allows.
    ref = cluster.publish("m", {"model.safetensors": SHARD} | getattr(request, "param", {}))
    agent = cluster.add_agent(store=held.url)
    with chainload.open(ref, socket=agent.socket, early=True) as version:
        config = SimpleNamespace(
            model_config=SimpleNamespace(model=str(version.path)),
            parallel_config=SimpleNamespace(nnodes=1, distributed_executor_backend="uni"),
        )
        yield SimpleNamespace(start=start, config=config, agent=agent, version=version)


def test_an_untested_engine_is_told_what_is_untested_and_how_to_prove_it(engine):
    assert "not proven with the device cuda; `python -m chainload.vllm.prove`" in engine.start()


def test_an_engine_does_not_wait_for_a_proof_that_cannot_be_looked_up(engine, monkeypatch):
    monkeypatch.setattr(proofs, "LOOKUP_SECONDS", LOOKUP_SECONDS)
    engine.agent.kill()
    assert "cannot be looked up" in engine.start()


def test_an_engine_whose_weights_are_there_needs_no_agent(engine, held):
    held.release_all()
    engine.version.wait()
    engine.agent.kill()
    assert engine.start() == "they have arrived already"


def test_a_look_up_ends_when_the_weights_arrive(engine, held, monkeypatch):
    answered = threading.Event()
    monkeypatch.setattr(proofs, "resolve", lambda *_, **__: held.release_all() or answered.wait())
    assert engine.start() == "they have arrived already"
    answered.set()


@pytest.mark.parametrize(
    ("engine", "reason"),
    [
        ({"patch.safetensors": SHARD}, "they have w in both model.safetensors and patch.safetensors"),
        ({"stale.safetensors": SHARD} | INDEX, "the other order is not proven"),
        ({"draft/model.safetensors": SHARD}, "the other order is not proven"),
        ({"training_args.bin": b"arguments"}, "the other order is not proven"),
        ({"unknown.bin": b"settings"}, "unknown.bin may hold settings"),
    ],
    indirect=["engine"],
)
def test_the_order_is_chosen_without_waiting_for_a_file(engine, reason):
    assert engine.start().startswith(reason)


def test_a_tensor_that_is_stored_twice_also_rules_out_a_swap(tmp_path, monkeypatch):
    monkeypatch.setattr(swap_worker, "traits_of", lambda *_: [])
    config = SimpleNamespace(model_config=SimpleNamespace(model=str(tmp_path)))
    worker = SimpleNamespace(vllm_config=config, get_model=lambda: None)
    for shard, traits in ("a", []), ("b", ["w in both a.safetensors and b.safetensors"]):
        (tmp_path / f"{shard}.safetensors").write_bytes(SHARD)
        assert swap_worker.chainload_traits(worker, str(tmp_path)) == traits


def test_a_header_that_the_manifest_lacks_is_not_awaited(engine, monkeypatch):
    monkeypatch.setattr(engine.version, "_header_in_manifest", lambda *_: None)
    assert engine.start() == "the manifest lacks the header of model.safetensors"


def test_a_rank_takes_the_first_ranks_word(engine, monkeypatch):
    ranks = SimpleNamespace(is_first_rank=False, broadcast_object=lambda _: "the first rank says so")
    monkeypatch.setitem(sys.modules, "vllm.distributed", SimpleNamespace(get_tp_group=lambda: ranks))
    engine.config.parallel_config.distributed_executor_backend = "mp"
    engine.agent.kill()
    assert engine.start() == "the first rank says so"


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
