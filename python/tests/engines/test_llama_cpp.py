"""An engine with no Python in it, started before its weights. `scripts/test-engines` runs this."""

import subprocess

import pytest
from server import await_the_gate
from smollm import GGUF, source

pytestmark = pytest.mark.timeout(600)

COMPLETE = [
    "llama-completion",
    "-no-cnv",
    "--temp",
    "0",
    "-n",
    "24",
    "-t",
    "2",
    "-p",
    "The capital of France is",
]


@pytest.mark.parametrize("gate", ["auto", "binds"])
def test_llama_cpp_waits_for_each_shard_and_answers_as_from_the_original_folder(cluster, held, gate):
    folder = cluster.store / "smollm"
    folder.mkdir()
    subprocess.run(
        ["llama-gguf-split", "--split-max-tensors", "100", source() / GGUF, folder / "m"], check=True
    )
    shards = sorted(path.name for path in folder.iterdir())
    expected = subprocess.check_output([*COMPLETE, "-m", folder / shards[0]], input="", text=True)
    assert len(shards) == 3 and "Paris" in expected

    ref, agent = cluster.index(folder, name="smollm"), cluster.add_agent(store=held.url, gate=gate)
    engine = agent.spawn("run", ref, "--early", "--", *COMPLETE, "-m", f"{{}}/{shards[0]}")
    for shard in shards:
        await_the_gate(engine)
        held.release(shard)
    assert (engine.communicate()[0], engine.returncode) == (expected, 0)
