"""`vllm serve` under `chainload run`, from its launch to its first token over HTTP."""

import json
import os
import signal
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import Request, urlopen

from chainload._early.watcher import _family, _may_be_in_fuse, _threads

ENVIRONMENT = os.environ | {
    "HF_HUB_OFFLINE": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "VLLM_CPU_KVCACHE_SPACE": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "4",
    "OMP_WAIT_POLICY": "passive",  # On a busy machine, threads that spin make a token take a second.
    "VLLM_HOST_IP": "127.0.0.1",
    "VLLM_NO_USAGE_STATS": "1",
}
ENVIRONMENT.pop("VLLM_CACHE_ROOT", None)  # It would win over --compile-cache-dir.
# The newest has no wheel for a CPU. It runs on the oldest's C++ kernels, with its Triton kernels interpreted.
RELEASES = {
    "0.32": {},
    "0.36": {
        "PYTHONPATH": ":".join(filter(None, map(os.getenv, ["CHAINLOAD_TEST_NEWEST_VLLM", "PYTHONPATH"]))),
        "VLLM_TARGET_DEVICE": "cpu",
        "CUDA_VISIBLE_DEVICES": "",
        "TRITON_INTERPRET": "1",
    },
}
# For a server that imports a module of this folder.
OUR_MODULES = {"PYTHONPATH": f"{Path(__file__).parent}:{ENVIRONMENT.get('PYTHONPATH', '')}"}
WARM = "Chainload: warm, and taking each shard"
FIRST = "Chainload: the weights come before the warm-up, because "
QUESTION = {"prompt": "The capital of France is", "temperature": 0, "max_tokens": 24, "stream": True}
# The last is longer than a block, so that the prefix cache would answer it from the old weights.
PROMPTS = [[5, 6, 7], list(range(40, 60)), list(range(100, 300))]


def await_the_gate(process):
    """Returns once a thread of this process, or of a descendant, has been held in the gate for a second."""
    looks = 0
    while looks < 10:
        assert process.poll() is None
        threads = (it for pid in _family(process.pid) for it in _threads(pid))
        looks = looks + 1 if any(map(_may_be_in_fuse, threads)) else 0
        time.sleep(0.1)


def reserve_port(stack):
    """vLLM binds its ports much later. Holding one, without listening, keeps it from others."""
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("", 0))
    return holder.getsockname()[1]


class Server:
    def __init__(
        self, agent, ref, run_flags=(), is_compiled=False, launcher=(), flags=(), variables=None, wrapper=()
    ):
        self._reserved = ExitStack()
        self.port = reserve_port(self._reserved)
        # Compilers keep caches of their own there, which a new node would not have.
        self._scratch = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self._log = tempfile.NamedTemporaryFile("a")
        engine = [
            *wrapper,
            "vllm",
            "serve",
            "{}",
            "--host=127.0.0.1",
            f"--port={self.port}",
            "--max-model-len=256",
        ]
        self.launched = time.monotonic()
        self.process = agent.spawn(
            *["run", ref, *run_flags, "--", *engine, *flags, *([] if is_compiled else ["--enforce-eager"])],
            launcher=launcher,
            env=ENVIRONMENT | {"TMPDIR": self._scratch.name} | (variables or {}),
            stdout=self._log,
            stderr=self._log,
            start_new_session=True,
        )

    def log(self):
        return Path(self._log.name).read_text()

    def processes(self):
        """Whatever has this server's scratch folder in its environment, or its log as its output."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                is_ours = self._scratch.name.encode() in (process / "environ").read_bytes()
                if is_ours or (process / "fd/2").samefile(self._log.name):
                    found.append((process / "comm").read_text().strip())
        return found

    def await_line(self, phrase):
        while phrase not in self.log():
            self.pause()

    def await_warm_up(self, ranks):
        while self.log().count(WARM) < ranks:
            assert FIRST not in self.log()
            self.pause()

    def await_failure(self):
        """The log of a server that fails without ever having been healthy."""
        while self.process.poll() is None:
            assert not self.is_healthy(), self.log()
            time.sleep(0.05)
        assert self.process.returncode != 0
        return self.log()

    def answer(self):
        """The text, and the seconds from the launch to its first token."""
        url, headers = f"http://127.0.0.1:{self.port}/v1/completions", {"Content-Type": "application/json"}
        while True:
            with suppress(OSError), urlopen(Request(url, json.dumps(QUESTION).encode(), headers)) as stream:
                events = [(line, time.monotonic()) for line in stream if line.startswith(b"data: {")]
                text = "".join(json.loads(line[6:])["choices"][0]["text"] for line, _ in events)
                return text, events[0][1] - self.launched
            self.pause()

    def is_healthy(self):
        with suppress(OSError), urlopen(f"http://127.0.0.1:{self.port}/health", timeout=5):
            return True
        return False

    def log_probabilities(self):
        """The best five for each token, once the server is up. One prompt at a time: batches change them."""
        self.answer()
        url, headers = f"http://127.0.0.1:{self.port}/v1/completions", {"Content-Type": "application/json"}
        places = []
        for prompt in PROMPTS:
            question = {
                "prompt": prompt,
                "temperature": 0,
                "max_tokens": 12,
                "logprobs": 5,
                "ignore_eos": True,
                "return_tokens_as_token_ids": True,
            }
            with urlopen(Request(url, json.dumps(question).encode(), headers)) as reply:
                places += json.load(reply)["choices"][0]["logprobs"]["top_logprobs"]
        assert len(places) == 36
        return places

    def pause(self):
        assert self.process.poll() is None, self.log()
        time.sleep(0.05)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        print(self.log(), file=sys.stderr)  # pytest shows it if the test fails.
        self._reserved.close()
        self._scratch.cleanup()
