"""One start of `vllm serve` for `prove.py`, which only that can reach."""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from typing import Any

from .._errors import Error

# Token numbers, which suit any vocabulary. Their lengths reach graphs and kernels of several sizes.
PROMPTS = [[10 + (7 * place + length) % 240 for place in range(length)] for length in (1, 20, 200, 2000)]
QUESTION = {
    "temperature": 0,
    "max_tokens": 16,
    "logprobs": 5,
    "ignore_eos": True,
    "return_tokens_as_token_ids": True,
}


class TrialFailed(Error):
    """The engine did not start, or did not answer."""


def answers_of(ref: str, flags: list[str], variables: dict[str, str]) -> list[Any]:
    """The log-probabilities from the model and each adapter. One prompt at a time: batches change them."""
    with tempfile.TemporaryDirectory() as folder:
        # An empty cache, or graphs that were compiled on the real weights could hide a fault.
        environment = os.environ | variables | {"VLLM_CACHE_ROOT": f"{folder}/cache"}
        environment.pop("VLLM_API_KEY", None)
        address = f"{folder}/socket"
        command = ["chainload", "run", ref, "--early", "--", "vllm", "serve", "{}", *flags, "--uds", address]
        with subprocess.Popen(command, env=environment, stdout=sys.stderr) as server:
            try:
                models = _await_models(server, address)
                room = (
                    min(it["max_model_len"] for it in models if it["max_model_len"]) - QUESTION["max_tokens"]
                )
                questions = [
                    {"model": it["id"], "prompt": prompt[:room]} for it in models for prompt in PROMPTS
                ]
                return [
                    _ask(address, "completions", QUESTION | it)["choices"][0]["logprobs"] for it in questions
                ]
            except (OSError, HTTPException) as error:
                raise TrialFailed(f"the server did not answer ({error})") from error
            finally:
                server.terminate()


def _await_models(server: "subprocess.Popen[bytes]", address: str) -> Any:
    while server.poll() is None:
        try:
            return _ask(address, "models")["data"]
        except (FileNotFoundError, ConnectionError):
            time.sleep(0.1)
    raise TrialFailed(f"the server exited with {server.returncode}; its log, above, says why")


def _ask(address: str, route: str, question: object = None) -> Any:
    with closing(HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(address)
        method, body = ("POST", json.dumps(question)) if question else ("GET", None)
        connection.request(method, f"/v1/{route}", body, {"Content-Type": "application/json"})
        reply = connection.getresponse()
        if reply.status != 200:
            raise HTTPException(f"{reply.status}: {reply.read().decode()}")
        return json.load(reply)
