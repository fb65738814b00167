"""Serves with vLLM, and swaps to another version of the same architecture without a restart.

chainload prefetch $NEW               # while the old version is still serving
python examples/live_swap.py $OLD $NEW
"""

import filecmp
import json
import sys

import chainload


def differences(old: chainload.Model, new: chainload.Model) -> list[str]:
    """The files that differ, apart from the weights that vLLM reloads."""
    names = {name for name in old.names() + new.names() if "/" in name or not name.endswith(".safetensors")}
    _, changed, unpaired = filecmp.cmpfiles(old.path, new.path, names, shallow=False)
    return sorted(changed + unpaired)


def swap(engine, old: chainload.Model, ref: str) -> chainload.Model:
    """Call this between batches. If the engine itself fails, it may hold a mix of weights: restart it."""
    # The old lease is still held, so queueing for its room would wait for ever.
    new = chainload.open(ref, wait_for_room=False)
    # The engine keeps its tokenizer and its settings, which would make a mix of two versions.
    if changed := differences(old, new):
        new.close()
        raise ValueError(f"{ref} needs a restart: it differs in more than its weights ({', '.join(changed)})")
    engine.collective_rpc("reload_weights", kwargs={"weights_path": str(new.path)})
    # What the engine remembers of earlier prompts was computed with the old weights.
    engine.reset_prefix_cache()
    old.close()
    return new


def answer(engine, model: chainload.Model) -> None:
    [result] = engine.generate("The capital of France is", SamplingParams(temperature=0, max_tokens=24))
    print("\nRESULT", json.dumps({"model": model.ref, "text": result.outputs[0].text}), flush=True)


if __name__ == "__main__":
    from vllm import LLM, SamplingParams

    model = chainload.open(sys.argv[1])
    engine = LLM(str(model.path), enforce_eager=True, max_model_len=256)
    answer(engine, model)
    model = swap(engine, model, sys.argv[2])
    answer(engine, model)
    sys.stdin.read()
