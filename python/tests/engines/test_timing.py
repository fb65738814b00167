"""Seconds from launching `vllm serve` to its first token. `scripts/test-engines` runs this."""

import os
import shutil
import time

import pytest
from cases import small
from conftest import make_mutable, unmount_below
from server import Server, await_the_gate
from smollm import checkpoint

import chainload

pytestmark = [pytest.mark.timeout(3600), pytest.mark.timed]

# Set this to about as long as the engine takes to boot.
TRANSFER_SECONDS = float(os.environ.get("TRANSFER_SECONDS", 40))
ROOM = {"ram_size": "700MB"}


def restart(cluster, label, ref, *flags, **options):
    """On a new node, whose memory is empty."""
    agent = cluster.add_agent(**ROOM)
    with Server(agent, ref, *flags, **options) as server:
        text, seconds = server.answer()
        transfer = [line for line in server.log().splitlines() if line.startswith("smollm@")][-1:]
    print(f"{label:10} {seconds:5.1f} s  {text!r}  {transfer}  load {os.getloadavg()[0]:.0f}", flush=True)
    agent.kill()
    unmount_below(agent.dir)
    make_mutable(agent.dir / "ram")
    shutil.rmtree(agent.dir / "ram")
    return text


def test_plain_against_early(cluster):
    files = checkpoint()
    ref = cluster.publish("smollm", files)
    # BF16 travels in about 0.67 of its size.
    rate = int(0.67 * sum(map(len, files.values())) / TRANSFER_SECONDS)
    cluster.add_agent(max_send_rate=rate, **ROOM).command("run", ref, "--", "true", check=True)
    runs = [("plain", []), ("early", ["--early"])] * 3
    assert len({restart(cluster, label, ref, flags) for label, flags in runs}) == 1


MODELS = {
    "smollm": checkpoint,
    "experts": lambda: small("qwen3_moe", "100MB", hidden_size=1024, num_experts=128, num_hidden_layers=16),
}


@pytest.mark.parametrize("order", ["first", "last"])
@pytest.mark.parametrize(("name", "is_compiled"), [("smollm", True), ("smollm", False), ("experts", False)])
@pytest.mark.parametrize("run", range(3))
def test_weights_first_against_last(cluster, held, run, name, is_compiled, order):
    """The last shard comes once the engine waits for it, as when a transfer outlasts the warm-up."""
    files = MODELS[name]()
    ref, size = cluster.publish(name, files), sum(map(len, files.values()))
    agent = cluster.add_agent(store=held.url, ram_size=2 * size)
    for shard in sorted(it for it in files if it.endswith(".safetensors"))[:-1]:
        held.release(shard)
    variables = {"CHAINLOAD_WEIGHTS_LAST": "auto" if order == "last" else "off"}
    with Server(agent, ref, ["--early"], is_compiled, variables=variables) as server:
        await_the_gate(server.process)
        held.release_all()
        with chainload.open(ref, socket=agent.socket):
            last_byte = time.monotonic() - server.launched
        text, token = server.answer()
    label = f"{name} of {size / 1e6:.0f} MB, {'compiled' if is_compiled else 'eager'}, weights {order}"
    print(f"{label}: {token - last_byte:.2f} s  {text[:12]!r}  load {os.getloadavg()[0]:.0f}")
    assert order == "first" or token - last_byte < 2


def test_compiling_against_a_published_cache(cluster, tmp_path):
    ref, place = cluster.publish("smollm", checkpoint()), tmp_path / "cache"
    flags, texts, cache = ["--early", f"--compile-cache-dir={place}"], set(), None
    for _ in range(3):
        texts.add(restart(cluster, "compiling", ref, flags, is_compiled=True))
        cache = cache or cluster.upload("kernels", place)
        shutil.rmtree(place)
        texts.add(restart(cluster, "cached", ref, [*flags, f"--compile-cache={cache}"], is_compiled=True))
        shutil.rmtree(place)
    assert len(texts) == 1
