"""A base model has no classifier, and each of its adapters may bring one."""

import base64
import json
import math
import struct
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
import torch
from cases import small
from conftest import Cluster
from safetensors.torch import save_file
from server import Server
from test_gaps import TASKS_LAYER, answer_of

pytestmark = pytest.mark.timeout(1800)


def test_only_an_adapter_that_brings_a_classifier_gets_an_answer(cluster: Cluster, tmp_path: Path) -> None:
    layer = f"model.{TASKS_LAYER}"
    shapes = {f"{layer}.lora_A": (8, 256), f"{layer}.lora_B": (512, 8), "score": (2, 256)}
    tensors = {f"base_model.model.{name}.weight": torch.randn(it) / 20 for name, it in shapes.items()}
    save_file(tensors, tmp_path / "adapter_model.safetensors")
    settings = {"r": 8, "lora_alpha": 8, "target_modules": ["up_proj"], "modules_to_save": ["score"]}
    (tmp_path / "adapter_config.json").write_text(json.dumps(settings))
    ref, agent = cluster.publish("m", small("qwen3")), cluster.add_agent()
    flags = ["--runner=pooling", "--convert=classify", "--enable-lora", f"--lora-modules=a={tmp_path}"]
    question = {"input": [5, 6, 7]}
    adapted = "/classify", question | {"model": "a"}
    with (
        Server(agent, ref, flags=flags) as checked,
        Server(agent, ref, flags=flags, variables={"VLLM_PLUGINS": ""}) as plain,
    ):
        assert (right := answer_of(plain, *adapted))
        assert answer_of(checked, *adapted) == right
        for path in "/classify", "/pooling":
            url, headers = f"http://127.0.0.1:{checked.port}{path}", {"Content-Type": "application/json"}
            with pytest.raises(HTTPError) as refusal:
                urlopen(Request(url, json.dumps(question).encode(), headers))
            refusal.value.close()
        (raw,) = answer_of(checked, "/pooling", question | {"encoding_format": "base64"})
        assert all(map(math.isnan, struct.unpack("2f", base64.b64decode(raw["data"]))))
        assert answer_of(checked, *adapted) == right
