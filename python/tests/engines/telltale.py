"""A worker extension that saves a split rank's parameters, before its kernels rearrange them.

It also lets a CPU run expert parallelism, where vLLM's kernel crashes on another rank's expert.
"""

import os

import torch
from safetensors.torch import save_file
from vllm.model_executor.layers.fused_moe.experts.cpu_moe import CPUUnquantizedExperts

from chainload.vllm import split

load, apply = split._Split.load, CPUUnquantizedExperts.apply


def load_and_save(self, loader, model, *args):
    load(self, loader, model, *args)
    path = f"{os.environ['PARAMETERS_DIR']}/{torch.distributed.get_rank()}.safetensors"
    save_file({name: it.data for name, it in model.named_parameters()}, path)


def apply_own(self, *, topk_ids, topk_weights, expert_map, **rest):
    own = expert_map[topk_ids]
    apply(self, topk_ids=own.clamp(min=0), topk_weights=topk_weights * (own >= 0), expert_map=None, **rest)


split._Split.load, CPUUnquantizedExperts.apply = load_and_save, apply_own


class Worker:
    pass
