"""Steady requests to a server that follows a tag, be it a real vLLM or the stand-in."""

import json
import threading
import time
from urllib.request import Request, urlopen

import pytest

FOLLOW = ["--follow", "--poll-interval=100ms"]
NAMED = ["--served-model-name=m"]
# The prompt is longer than a block, so the prefix cache would answer it from the old weights.
QUESTION = {
    "prompt": list(range(100, 300)),
    "temperature": 0,
    "max_tokens": 6,
    "logprobs": 0,
    "ignore_eos": True,
}
# Batches change a log-probability in FP32 by about 1e-6, and another version by about 0.1.
TOLERANCE = 1e-4


def ask(port, **changes):
    """The version that the answer names, and its tokens' log-probabilities."""
    url, headers = f"http://127.0.0.1:{port}/v1/completions", {"Content-Type": "application/json"}
    with urlopen(Request(url, json.dumps(QUESTION | changes).encode(), headers)) as reply:
        parts = [json.loads(line[line.index(b"{") :]) for line in reply if b"{" in line]
    numbers = [number for it in parts for number in it["choices"][0]["logprobs"]["token_logprobs"]]
    return reply.headers["x-model-version"], numbers


def write(cluster, label, files):
    (folder := cluster.store / str(label)).mkdir()
    for name, content in files.items():
        (folder / name).write_bytes(content)
    return folder


def tag(cluster, ref, label="prod"):
    cluster.command("tag", ref, label, "--store", cluster.store, check=True)


def leased(agent):
    return {it["model"] for it in json.loads(agent.command("ls", "--json").stdout or "[]") if it["leased"]}


def servers(agent):
    fleet = json.loads(agent.command("status", "--json").stdout or "{}")
    return [server for node in fleet.get("nodes", []) for server in node.get("servers", [])]


class Traffic:
    """Four clients, of which two stream. Each answer must be `expected` of the version that it names."""

    def __init__(self, port, expected):
        self.port, self.expected = port, expected
        self.versions, self.failures, self._done = [], [], threading.Event()
        self._clients = [threading.Thread(target=self._keep_asking, args=[it < 2]) for it in range(4)]

    def _keep_asking(self, stream):
        try:
            while not self._done.is_set():
                ref, numbers = ask(self.port, stream=stream)
                assert numbers == pytest.approx(self.expected[ref], abs=TOLERANCE), (
                    ref,
                    numbers,
                    self.expected,
                )
                self.versions.append(ref)
        except Exception as failure:
            self.failures.append(failure)

    def until(self, condition):
        while not condition():
            assert not self.failures, self.failures
            time.sleep(0.02)

    def await_version(self, ref):
        count = len(self.versions)
        self.until(lambda: self.versions[count:][-8:] == [ref] * 8)

    def __enter__(self):
        for client in self._clients:
            client.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        for client in self._clients:
            client.join()
        assert not self.failures, self.failures


def room_for_two(files):
    return int(2.7 * sum(map(len, files.values())))


def swap_ten_times(cluster, agents, port, expected):
    """Among three versions, from the first. The last agent is killed as the fifth swap takes its lease."""
    refs = list(expected)
    old = refs[0]
    with Traffic(port, expected) as traffic:
        traffic.await_version(old)
        for count, new in enumerate(refs[it] for it in [1, 0, 1, 2, 0, 2, 1, 2, 0, 2]):
            tag(cluster, new)
            if count == 4:
                traffic.until(lambda new=new: new in leased(agents[-1]))
                agents[-1].kill()
                answers = len(traffic.versions)
                traffic.until(lambda answers=answers: len(traffic.versions) > answers + 20)
                agents[-1].start()
            traffic.await_version(new)
            shown = {"tag": "m:prod", "model": new, "before": old, "note": None}
            traffic.until(lambda shown=shown: servers(agents[0]) == [shown])
            traffic.until(lambda new=new: all(leased(it) == {new} for it in agents))
            old = new
    for agent in agents:
        assert len(json.loads(agent.command("ls", "--json").stdout)) == 2
