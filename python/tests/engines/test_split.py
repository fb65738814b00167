"""A real `vllm serve` over two agents, each of which loads only what its ranks read."""

import json
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from importlib import resources
from urllib.request import urlopen

import pytest
import torch
from cases import small, trained, without
from endpoints import post
from quantised import FORMATS, quantised
from safetensors.torch import load, load_file, save
from server import ENVIRONMENT, OUR_MODULES, RELEASES, Server, reserve_port
from traffic import NAMED, write

from chainload import Error, TensorPlace
from chainload.vllm.rehearsal import Rehearsal

pytestmark = pytest.mark.timeout(1800)

SPLIT, PIPELINE = ["--split"], ["--pipeline-parallel-size=2"]
EXPERTS = ["--tensor-parallel-size=2", "--enable-expert-parallel"]


@contextmanager
def replica(agents, refs, run_flags, flags, variables=None):
    """The servers of two nodes, of which the first answers."""
    # On a CPU, the first model runner fails in a pipeline that is eager.
    options = {"is_compiled": flags == PIPELINE and variables != RELEASES["0.36"], "variables": variables}
    with ExitStack() as stack:
        flags = [*flags, "--nnodes=2", f"--master-port={reserve_port(stack)}"]
        yield [
            stack.enter_context(Server(agent, ref, run_flags, flags=flags + own, **options))
            for agent, ref, own in zip(agents, refs, [[], ["--node-rank=1", "--headless"]], strict=True)
        ]


def check(cluster, files, flags, variables=None):
    """Compares the answers with a plain start's. Returns the bytes that each node took in."""
    ref, size = cluster.publish("m", files), sum(map(len, files.values()))
    ports = [reserve_port(stack := ExitStack()), reserve_port(stack)]
    agents = [cluster.add_agent(ram_size=int(0.8 * size), metrics_listen=f"127.0.0.1:{it}") for it in ports]
    stranger = cluster.add_agent(registry_dir=cluster.dir / "another fleet", ram_size="1GB")
    with (
        stack,
        replica(agents, [ref] * 2, SPLIT, flags, variables) as (split, _),
        replica([stranger] * 2, [ref] * 2, [], flags, variables) as (plain, _),
    ):
        assert split.log_probabilities() == plain.log_probabilities()
    return [taken_in(it) for it in ports]


def taken_in(port):
    with urlopen(f"http://127.0.0.1:{port}/metrics") as metrics:
        return sum(int(it.split()[-1]) for it in metrics if it.startswith(b"chainload_received_bytes_total"))


def tensors_of(files):
    return {
        name: it for file in files if file.endswith(".safetensors") for name, it in load(files[file]).items()
    }


@pytest.mark.parametrize(("kind", "release"), [("llama", "0.32"), ("smollm", "0.32"), ("llama", "0.36")])
def test_each_stage_of_a_pipeline_takes_in_little_more_than_it_reads(cluster, kind, release):
    from smollm import checkpoint

    files = checkpoint() if kind == "smollm" else trained(small(kind, "5MB", num_hidden_layers=12), 1)
    settings, reads = json.loads(files["config.json"]), [0, 0]
    for name, it in tensors_of(files).items():
        layer = re.search(r"layers\.(\d+)", name)
        reads[2 * int(layer[1]) // settings["num_hidden_layers"] if layer else "embed" not in name] += (
            it.nbytes
        )
        reads[1] += it.nbytes * ("embed" in name and settings["tie_word_embeddings"])
    taken = check(cluster, files, PIPELINE, RELEASES[release])
    print("taken in:", taken, "read:", reads, "of", sum(map(len, files.values())))
    assert all(read <= it <= 1.1 * read for it, read in zip(taken, reads, strict=True))


@pytest.mark.short
def test_two_ranks_answer_as_a_plain_start_and_see_every_files_name(cluster):
    """Beside a file of this name, vLLM takes Mistral's tokenizer, and not the usual one."""
    tekken = json.loads((resources.files("mistral_common") / "data/tekken_240718.json").read_text())
    tekken["vocab"] = tekken["vocab"][:256]
    tekken["config"] |= {"default_vocab_size": 1256, "num_vocab_tokens": 256}
    files = trained(small("mistral", vocab_size=1256, sliding_window=None), 1)
    files |= {
        "tekken.json": json.dumps(tekken).encode(),
        "consolidated.safetensors": save({"w": torch.ones(1)}),
    }
    ref, agent = cluster.index(write(cluster, "m", files), "--include=*"), cluster.add_agent()
    flags = [*NAMED, "--tensor-parallel-size=2", "--load-format=hf"]
    with Server(agent, ref, SPLIT, flags=flags) as split, Server(agent, ref, flags=flags) as plain:
        assert split.log_probabilities() == plain.log_probabilities()
        question = {"prompt": "Hello"}
        assert post(split.port, "/tokenize", question) == post(plain.port, "/tokenize", question)


def test_a_tokenizers_file_that_would_look_absent_is_refused(cluster):
    ref = cluster.publish("m", small("llama") | {"tokenizer.model.bin": bytes(100_000)})
    with Server(cluster.add_agent(), ref, SPLIT) as server:
        assert "tokenizer.model.bin counts as weights" in server.await_failure()


def test_each_rank_has_its_own_experts_and_takes_in_little_more(cluster, tmp_path):
    files = trained(small("qwen3_moe", "60MB", num_experts=16, moe_intermediate_size=4096), 1)
    variables = OUR_MODULES | {"PARAMETERS_DIR": str(tmp_path)}
    taken = check(cluster, files, [*EXPERTS, "--worker-extension-cls=telltale.Worker"], variables)
    source = tensors_of(files)
    for rank in range(2):
        own = load_file(tmp_path / f"{rank}.safetensors")
        for layer, place in ((f"model.layers.{it // 8}.mlp.experts", it % 8) for it in range(16)):
            gate, up, down = (
                source[f"{layer}.{8 * rank + place}.{it}_proj.weight"] for it in ("gate", "up", "down")
            )
            both, second = (own[it] for it in sorted(own) if it.startswith(layer))
            assert torch.equal(both[place], torch.cat([gate, up])) and torch.equal(second[place], down)
        read = sum(it.nbytes for it in own.values())
        print("taken in:", taken[rank], "read:", read, "of", sum(map(len, files.values())))
        assert read <= taken[rank] <= 1.15 * read


def test_vllm_still_learns_from_the_headers_what_its_settings_leave_out(cluster):
    files = trained(small("llama", num_hidden_layers=12), 1)
    settings = json.loads(files["config.json"]) | {"tie_word_embeddings": True, "dtype": None}
    check(cluster, files | {"config.json": json.dumps(settings).encode()}, PIPELINE)


@pytest.mark.parametrize("run_flags", [SPLIT, []], ids=str)
def test_ranks_with_different_versions_never_serve(cluster, run_flags):
    refs = [cluster.publish(f"m{seed}", trained(small("llama"), seed)) for seed in range(2)]
    with replica([cluster.add_agent(), cluster.add_agent()], refs, run_flags, PIPELINE) as servers:
        while not any("have different versions" in it.log() for it in servers):
            assert not servers[0].is_healthy()
        servers[0].await_failure()


def test_a_withheld_tensor_is_refused_in_a_part_too(cluster):
    ref = cluster.publish("m", without(small("llama"), "model.layers.1.self_attn.k_proj.weight"))
    with Server(cluster.add_agent(), ref, SPLIT, flags=PIPELINE) as server:
        assert "leaves all or part of model.layers.1.self_attn.qkv_proj.weight" in server.await_failure()


def test_an_embedder_keeps_the_layer_that_lies_beside_its_shards(cluster):
    from test_engines import EMBED, ORIGINAL, parse

    files = {str(it.relative_to(ORIGINAL)): it.read_bytes() for it in ORIGINAL.rglob("*") if it.is_file()}
    modules = json.loads(files["modules.json"])
    modules.insert(2, {"path": "2_Dense", "type": "sentence_transformers.models.Dense"})
    files |= {
        "modules.json": json.dumps(modules).encode(),
        "2_Dense/config.json": b'{"in_features": 384, "out_features": 384, "bias": false}',
        "2_Dense/model.safetensors": save({"linear.weight": torch.randn(384, 384)}),
    }
    ref, agent = cluster.publish("m", files), cluster.add_agent()
    split, plain = (
        parse(agent.command("run", ref, *it, "--", *EMBED, "vllm", "{}", env=ENVIRONMENT))
        for it in (SPLIT, [])
    )
    assert split == plain


@pytest.mark.parametrize("is_other_version", [False, True])
def test_a_part_that_can_never_fit_beside_what_run_holds_is_refused(cluster, is_other_version):
    files, notes = small("llama", "1GB", num_hidden_layers=16), {"notes.txt": bytes(15_000_000)}
    ref = cluster.publish("m", files if is_other_version else files | notes)
    flags = [f"--with=notes={cluster.publish('notes', notes)}"] * is_other_version
    with Server(cluster.add_agent(ram_size="30MB"), ref, SPLIT + flags) as server:
        while server.process.poll() is None:
            assert "this rank's weights: queued" not in server.log() and not server.is_healthy()
            time.sleep(0.05)
        assert "TooLarge" in server.await_failure()


@pytest.mark.parametrize("form", FORMATS)
def test_a_quantised_checkpoint_passes_the_checks_and_answers_as_a_plain_start(cluster, form):
    ref, agent = cluster.publish("m", quantised(small("qwen2", "1GB"), form)), cluster.add_agent()
    with Server(agent, ref, SPLIT) as split, Server(agent, ref) as plain:
        assert split.log_probabilities() == plain.log_probabilities()


def test_a_tensor_that_is_kept_from_the_rehearsal_gives_no_zeros():
    program = """
import resource, torch
from chainload import TensorPlace
from chainload.vllm.rehearsal import Rehearsal
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
rehearsal = Rehearsal({"f": 8}, 0)
with rehearsal.of(torch.nn.Linear(1, 1)):
    kept = rehearsal.stand_in(TensorPlace("w", "F32", (2,), "f", 0, 8))
print("rehearsed", flush=True)
print(kept.tolist())
"""
    result = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True)
    assert (result.returncode, result.stdout) == (-signal.SIGSEGV, "rehearsed\n")


def test_nor_does_a_copy_of_one():
    rehearsal, kept = Rehearsal({"f": 8}, 0), []
    with pytest.raises(Error, match="keeps a copy of w"), rehearsal.of(torch.nn.Linear(1, 1)):
        kept.append(rehearsal.stand_in(TensorPlace("w", "F32", (2,), "f", 0, 8)).double() * 2)
