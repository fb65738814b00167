"""A worker extension that can bring back a fault of vLLM's reload: a tied output layer keeps old values."""

import os
from contextlib import nullcontext

from chainload.vllm import loading

if os.environ.get("FORGET_TO_PACK"):
    loading._packing = lambda *_: nullcontext()


class Worker:
    pass
