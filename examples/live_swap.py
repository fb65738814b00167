"""Serves with vLLM, and swaps to another version of the same architecture without a restart.

chainload prefetch $NEW               # while the old version is still serving
python examples/live_swap.py $OLD $NEW
"""

import json
import sys

import chainload
from chainload.vllm import swap


def main(old: str, new: str) -> None:
    from vllm import LLM, SamplingParams

    def answer() -> None:
        greedy = SamplingParams(temperature=0, max_tokens=24)
        [result] = engine.generate("The capital of France is", greedy)
        said = {"model": model.ref, "text": result.outputs[0].text}
        print("\nRESULT", json.dumps(said), flush=True)

    model = chainload.open(old)
    engine = LLM(str(model.path), enforce_eager=True, max_model_len=256)
    answer()
    model = swap(engine, model, new)
    answer()
    sys.stdin.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
