"""Keeps one request's choice of log-probabilities from replacing those of the rest of its batch.

If any request names tokens to score, as `/generative_scoring` does, the sampler of vLLM's first model runner
drops every other request's most likely tokens. A beam search then goes astray, with no error.
"""

from typing import Any


def keep_log_probabilities_apart() -> None:
    try:
        from vllm.v1.sample.sampler import Sampler
    except ModuleNotFoundError:  # It went with that runner.
        return

    forward, gather_named = Sampler.forward, Sampler.gather_specific_token_logprobs

    def note_and_forward(sampler: Any, logits: Any, sampling_metadata: Any, *args: Any, **kwargs: Any) -> Any:
        sampler.chainload_most_likely = sampling_metadata.max_num_logprobs or 0
        return forward(sampler, logits, sampling_metadata, *args, **kwargs)

    def gather_both(sampler: Any, logprobs: Any, tokens_by_row: dict[int, list[int]], sampled: Any) -> Any:
        named = gather_named(sampler, logprobs, tokens_by_row, sampled)
        if named is None or sampler.chainload_most_likely <= 0:
            return named
        # Each request takes from its row only as many as it asked for.
        width, rows = named.logprobs.shape[1], [row for row, tokens in tokens_by_row.items() if tokens]
        both = sampler.gather_logprobs(logprobs, max(sampler.chainload_most_likely, width - 1), sampled)
        both.logprob_token_ids[rows, :width] = named.logprob_token_ids[rows]
        both.logprobs[rows, :width] = named.logprobs[rows]
        return both

    Sampler.forward, Sampler.gather_specific_token_logprobs = note_and_forward, gather_both
