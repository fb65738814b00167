"""The usual ways to make `vllm serve` run its model, or use a file of it."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

SETTINGS = {
    "chat_template.jinja": b"{{ messages[0].content }}",
    "generation_config.json": b'{"temperature": 0.0, "repetition_penalty": 1.5}',
}
TEXT = "The capital of France is"
MESSAGES = [{"role": "user", "content": TEXT}]
SHORT = {"max_tokens": 6}
CHAT = SHORT | {"messages": MESSAGES, "logprobs": True}
# None sets a temperature, so that each depends on the version's generation_config.json.
QUESTIONS = [
    ("/v1/completions", SHORT | {"prompt": [TEXT, "Hi"], "logprobs": 0}),
    ("/v1/completions", SHORT | {"prompt": TEXT, "use_beam_search": True, "n": 2}),
    ("/v1/chat/completions", CHAT | {"bad_words": ["a"]}),
    ("/v1/chat/completions", CHAT | {"structured_outputs": {"choice": ["a", "b"]}}),
    ("/v1/chat/completions/batch", CHAT | {"messages": [MESSAGES, MESSAGES]}),
    ("/v1/responses", {"input": TEXT, "max_output_tokens": 16}),
    ("/v1/messages", SHORT | {"messages": MESSAGES}),
    ("/invocations", CHAT),
    ("/generative_scoring", {"query": TEXT, "items": ["a", "b"], "label_token_ids": [5, 6]}),
    ("/tokenize", {"messages": MESSAGES}),
]
TELLING = {"text", "content", "logprob", "token_logprobs", "score", "tokens", "finish_reason"}


def post(port, path, question, headers=()):
    """The version that the answer names, and all in it that the model decides."""
    url, headers = f"http://127.0.0.1:{port}{path}", {"Content-Type": "application/json"} | dict(headers)
    try:
        with urlopen(Request(url, json.dumps({"model": "m"} | question).encode(), headers)) as reply:
            found = list(_telling(json.load(reply)))
    except HTTPError as refusal:
        raise AssertionError((path, refusal.code, refusal.read())) from None
    assert found, path
    return reply.headers["x-model-version"], found


def _telling(value, key=None):
    if isinstance(value, dict | list):
        for name, it in value.items() if isinstance(value, dict) else ((key, it) for it in value):
            yield from _telling(it, name)
    elif key in TELLING and value is not None:
        yield value
