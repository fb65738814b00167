"""`embed.py ENGINE FOLDER` embeds a few sentences, and prints a RESULT line."""

import json
import sys
from pathlib import Path

SENTENCES = ["The cat sits outside.", "A kitten is in the garden.", "Interest rates rose again."]


def with_transformers(folder):
    from transformers import AutoModel, AutoTokenizer

    model, tokenizer = AutoModel.from_pretrained(folder), AutoTokenizer.from_pretrained(folder)
    states = (model(**tokenizer(text, return_tensors="pt")).last_hidden_state for text in SENTENCES)
    embeddings = [state.mean(dim=1)[0].tolist() for state in states]
    return {"embeddings": embeddings, "bytes_by_file": bytes_by_file(model.parameters())}


def with_safetensors(folder):
    from safetensors.torch import load_file

    return {"bytes_by_file": bytes_by_file(load_file(f"{folder}/model.safetensors").values())}


def with_vllm(folder):
    from vllm import LLM

    engine = LLM(folder, runner="pooling", enforce_eager=True, dtype="float32")
    # One at a time, because batching may change the rounding.
    return {"embeddings": [engine.embed(text)[0].outputs.embedding for text in SENTENCES]}


def bytes_by_file(tensors):
    """Which file's mapping each tensor lies in; "copied" if none, or if the mapping has been written to."""
    tensors, mappings, sizes = list(tensors), [], {}
    for line in Path("/proc/self/smaps").read_text().splitlines():
        words = line.split()
        if not words[0].endswith(":"):
            start, end = (int(address, 16) for address in words[0].split("-"))
            mappings.append([start, end, words[-1] if words[-1].startswith("/") else "copied"])
        elif words[0] == "Anonymous:" and words[1] != "0":
            mappings[-1][2] = "copied"
    for tensor in tensors:
        first, size = tensor.data_ptr(), tensor.nbytes
        file = next((name for start, end, name in mappings if start <= first <= end - size), "copied")
        sizes[file] = sizes.get(file, 0) + size
    return sizes


if __name__ == "__main__":
    engines = {"transformers": with_transformers, "safetensors": with_safetensors, "vllm": with_vllm}
    result = engines[sys.argv[1]](sys.argv[2])
    print(f"\nRESULT {json.dumps(result)}", flush=True)
