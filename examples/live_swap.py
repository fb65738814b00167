"""Serves with vLLM, and swaps to another version of the same architecture without a restart.

chainload prefetch $NEW               # while the old version is still serving
python examples/live_swap.py $OLD $NEW
"""

import filecmp
import json
import sys

import chainload


def differences(old: chainload.Model, new: chainload.Model) -> list[str]:
    """The files that differ in anything but the values of the weights that vLLM reloads."""

    def is_same(name: str) -> bool:
        if "/" in name or not name.endswith(".safetensors"):
            return filecmp.cmp(old.path / name, new.path / name, shallow=False)
        # vLLM would keep the old values of a tensor that the new version lacks, or fail half way.
        return is_whole(new, name) and tensors(old, name) == tensors(new, name)

    olds, news = set(old.names()), set(new.names())
    return sorted(
        name for name in olds | news if name not in olds & news or not is_same(name)
    )


def is_whole(model: chainload.Model, name: str) -> bool:
    """A shard may have been published while it was still being written."""
    with open(model.path / name, "rb") as file:
        data_bytes = model.size(name) - 8 - int.from_bytes(file.read(8), "little")
    if data_bytes < 0:
        return False
    ends = (
        it["data_offsets"][1]
        for key, it in model.header(name).items()
        if key != "__metadata__"
    )
    return max(ends, default=0) == data_bytes


def tensors(model: chainload.Model, name: str) -> dict:
    header = model.header(name)
    return {
        key: (it["dtype"], it["shape"])
        for key, it in header.items()
        if key != "__metadata__"
    }


def swap(engine, old: chainload.Model, ref: str) -> chainload.Model:
    """Call this between batches. If the engine itself fails, it may hold a mix of weights: restart it."""
    # The old lease is still held, so queueing for its room would wait for ever.
    new = chainload.open(ref, wait_for_room=False)
    try:
        # The engine keeps its tokenizer and its settings, which would make a mix of two versions.
        if changed := ", ".join(differences(old, new)):
            raise ValueError(
                f"{ref} needs a restart: more than its weights' values differ ({changed})"
            )
    except BaseException:
        new.close()
        raise
    engine.collective_rpc("reload_weights", kwargs={"weights_path": str(new.path)})
    # What the engine remembers of earlier prompts was computed with the old weights.
    engine.reset_prefix_cache()
    old.close()
    return new


def answer(engine, model: chainload.Model) -> None:
    [result] = engine.generate(
        "The capital of France is", SamplingParams(temperature=0, max_tokens=24)
    )
    print(
        "\nRESULT",
        json.dumps({"model": model.ref, "text": result.outputs[0].text}),
        flush=True,
    )


if __name__ == "__main__":
    from vllm import LLM, SamplingParams

    model = chainload.open(sys.argv[1])
    engine = LLM(str(model.path), enforce_eager=True, max_model_len=256)
    answer(engine, model)
    model = swap(engine, model, sys.argv[2])
    answer(engine, model)
    sys.stdin.read()
