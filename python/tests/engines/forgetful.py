"""A worker extension that spoils a reload: a tied output layer keeps old values, or the second rank fails."""

import os
from contextlib import nullcontext

import torch

from chainload.vllm import loading

if os.environ.get("FORGET_TO_PACK"):
    loading._packing = lambda *_: nullcontext()
if os.environ.get("FAIL_TO_LOAD"):
    loading._packing = lambda *_: nullcontext(1 / (1 - torch.distributed.get_rank()))


class Worker:
    pass
