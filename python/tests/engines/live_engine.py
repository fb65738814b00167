"""A `vllm.LLM` in a process of its own, which a test drives."""

import json
import os
import signal
import subprocess
import sys

from server import ENVIRONMENT, PROMPTS

import chainload
from chainload.vllm import swap


class LiveEngine:
    def __init__(self, agent, ref, **options):
        self.process = subprocess.Popen(
            [sys.executable, __file__, ref, json.dumps(options)],
            env=ENVIRONMENT | {"CHAINLOAD_SOCKET": str(agent.socket), "VLLM_DISABLE_COMPILE_CACHE": "1"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    def __call__(self, step, *args):
        """What that method of `Steps` returns, or the name and message of what it raises."""
        print(json.dumps([step, *args]), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        try:
            self.process.communicate(timeout=60)
        except subprocess.TimeoutExpired:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()


class Steps:
    def __init__(self, ref, options):
        from vllm import LLM, SamplingParams

        self.greedy = SamplingParams(temperature=0, max_tokens=12, logprobs=5, ignore_eos=True)
        self.model = chainload.open(ref, early=options.pop("early", False))
        defaults = {"enforce_eager": True, "max_model_len": 2048, "skip_tokenizer_init": True}
        self.engine = LLM(str(self.model.path), **defaults | options)

    def answer(self):
        """Each token's best log-probabilities. One prompt at a time: batching may change the rounding."""
        results = (self.engine.generate({"prompt_token_ids": it}, self.greedy)[0] for it in PROMPTS)
        places = (place for result in results for place in result.outputs[0].logprobs)
        return [{token: it.logprob for token, it in place.items()} for place in places]

    def chat(self):
        """vLLM reads the sampling defaults, the template and the grammar's tokenizer on their first use."""
        from vllm.sampling_params import StructuredOutputsParams

        sampling = self.engine.get_default_sampling_params()
        sampling.seed, sampling.structured_outputs = 0, StructuredOutputsParams(regex="[a-z ]+")
        [result] = self.engine.chat([{"role": "user", "content": "Hello"}], sampling)
        return [sampling.temperature, result.prompt_token_ids, result.outputs[0].text]

    def swap(self, ref):
        self.model = swap(self.engine, self.model, ref)

    def swap_while_answering(self, ref):
        long = self.greedy.clone()
        long.max_tokens = 2000
        self.engine.llm_engine.add_request("long", {"prompt_token_ids": PROMPTS[0]}, long)
        try:
            self.swap(ref)
        finally:
            self.engine.llm_engine.abort_request(["long"])

    def traits(self):
        return self.call_workers("chainload_traits", str(self.model.path))[0]

    def call_workers(self, method, *args):
        return self.engine.collective_rpc(method, args=args)


class Saboteur:
    """A worker extension."""

    def fail_half_way(self):
        def some(weights):
            for count, weight in enumerate(weights):
                if count == 10:
                    raise MemoryError("half way")
                yield weight

        model = self.get_model()
        load = model.load_weights
        model.load_weights = lambda weights: load(some(weights))


if __name__ == "__main__":
    replies = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    steps = Steps(sys.argv[1], json.loads(sys.argv[2]))
    for step, *args in map(json.loads, sys.stdin):
        try:
            reply = getattr(steps, step)(*args)
        except Exception as error:
            reply = f"{type(error).__name__}: {error}"
        print(json.dumps(reply, allow_nan=False), file=replies, flush=True)
