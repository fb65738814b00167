"""An operator proves an engine that our own cases do not cover. `scripts/test-engines` runs this."""

import subprocess
import sys
from pathlib import Path

import pytest
from cases import small, trained, without
from server import ENVIRONMENT, FIRST, RELEASES, WARM, Server

from chainload.vllm.proofs import PROVING_VARIABLE

pytestmark = pytest.mark.timeout(1800)

EARLY = ["--early"]


def prove(cluster, ref, *flags, variables=None):
    """On a node of its own."""
    agent = cluster.add_agent(registry_dir=cluster.dir / f"fleet {len(cluster.agents)}")
    places = {"CHAINLOAD_SOCKET": str(agent.socket), "CHAINLOAD_STORE": str(cluster.store)}
    command = [
        sys.executable,
        "-m",
        "chainload.vllm.prove",
        ref,
        "--max-model-len=256",
        "--enforce-eager",
        *flags,
    ]
    result = subprocess.run(
        command, env=ENVIRONMENT | places | (variables or {}), capture_output=True, text=True
    )
    print(result.stderr, file=sys.stderr)
    return result


def reason_for_loading_first(agent, ref, **options):
    with Server(agent, ref, EARLY, **options) as server:
        server.await_line("Loading safetensors checkpoint shards")
        assert WARM not in server.log()
        return server.log().partition(FIRST)[2].splitlines()[0]


@pytest.mark.parametrize(
    ("release", "kind", "untested"),
    [("0.32", "gemma2", "the architecture Gemma2"), ("0.36", "qwen3_moe", "vLLM 0.36")],
)
def test_a_proof_serves_other_nodes_and_versions_but_no_other_engine(cluster, held, release, kind, untested):
    flags = ["--tensor-parallel-size=2"]
    files, agent = small(kind, tie_word_embeddings=True), cluster.add_agent(store=held.url)
    old, new = cluster.publish("old", trained(files, 1)), cluster.publish("new", trained(files, 2))
    options = {"flags": flags, "variables": RELEASES[release]}
    assert f"not proven with {untested}" in reason_for_loading_first(agent, new, **options)

    proof = prove(cluster, old, *flags, variables=RELEASES[release])
    assert proof.returncode == 0 and proof.stdout.startswith("proven: chainload-proofs/")

    other = cluster.publish("other", small(kind, tie_word_embeddings=True, num_hidden_layers=4))
    assert "not proven" in reason_for_loading_first(agent, other, **options)
    assert "not proven" in reason_for_loading_first(agent, new, variables=RELEASES[release])
    switched = RELEASES[release] | {"VLLM_USE_DEEP_GEMM": "0"}
    assert "not proven" in reason_for_loading_first(agent, new, flags=flags, variables=switched)
    with Server(agent, new, EARLY, **options) as last:
        last.await_warm_up(2)
        held.release_all()
        answers = last.log_probabilities()
    with Server(agent, new, **options) as plain:
        assert answers == plain.log_probabilities()


def test_the_newest_vllm_refuses_a_withheld_tensor_too(cluster, tmp_path):
    ref = cluster.publish("m", without(small("llama"), "model.layers.0.self_attn.k_proj.weight"))
    variables = RELEASES["0.36"] | {PROVING_VARIABLE: str(tmp_path)}
    with Server(cluster.add_agent(), ref, EARLY, variables=variables) as server:
        assert (
            "leaves all or part of model.layers.0.self_attn.qkv_proj.weight without" in server.await_failure()
        )


def test_wrong_answers_fail_a_proof_and_withdraw_an_earlier_one(cluster, held):
    ref, agent = (
        cluster.publish("m", trained(small("granite", tie_word_embeddings=True), 1)),
        cluster.add_agent(store=held.url),
    )
    flag, path = "--worker-extension-cls=forgetful.Worker", [str(Path(__file__).parent), *sys.path]
    sound = {"PYTHONPATH": ":".join(path)}
    assert prove(cluster, ref, flag, variables=sound).returncode == 0
    proof = prove(cluster, ref, flag, variables=sound | {"FORGET_TO_PACK": "1"})
    assert proof.returncode == 1 and proof.stdout.startswith("failed: chainload-proofs/")
    assert "not proven: the log-probabilities differ" in proof.stderr
    assert proof.stdout.split()[1] in reason_for_loading_first(agent, ref, flags=[flag], variables=sound)


def test_what_a_few_prompts_cannot_prove_is_not_recorded(cluster):
    ref = cluster.publish("m", small("llama"))
    proof = prove(cluster, ref, '--hf-overrides={"tie_word_embeddings": true}')
    assert (proof.returncode, proof.stdout) == (1, "")
    assert "a tied output layer that is stored too" in proof.stderr and "never takes" in proof.stderr
    assert not list(cluster.store.rglob("chainload-proofs*"))
