"""Serves with vLLM, and swaps to another version of the same architecture without a restart.

chainload prefetch $NEW               # while the old version is still serving
python examples/live_swap.py $OLD $NEW
"""

import json
import sys

from vllm import LLM, SamplingParams

import chainload


def swap(engine: LLM, old: chainload.Model, ref: str) -> chainload.Model:
    """Call this between batches. If it fails after `open`, the engine may hold a mix of weights: restart it."""
    # The old lease is still held, so queueing for its room would wait for ever.
    new = chainload.open(ref, wait_for_room=False)
    engine.collective_rpc("reload_weights", kwargs={"weights_path": str(new.path)})
    # What the engine remembers of earlier prompts was computed with the old weights.
    engine.reset_prefix_cache()
    old.close()
    return new


def answer(engine: LLM, model: chainload.Model) -> None:
    [result] = engine.generate("The capital of France is", SamplingParams(temperature=0, max_tokens=24))
    print("\nRESULT", json.dumps({"model": model.ref, "text": result.outputs[0].text}), flush=True)


if __name__ == "__main__":
    model = chainload.open(sys.argv[1])
    engine = LLM(str(model.path), enforce_eager=True, max_model_len=256)
    answer(engine, model)
    model = swap(engine, model, sys.argv[2])
    answer(engine, model)
    sys.stdin.read()
