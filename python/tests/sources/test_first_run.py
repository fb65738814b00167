"""`run hf://…` with no agent, store or variable; as a fleet; and as a job."""

import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from checks import NO_SUCH_VERSION, assert_fails, checkpoint, read_folder, size
from conftest import BINARY, Cluster, wait_until
from hub import Hub
from test_hub import hub as hub

URL = "hf://org/llama"
FINGERPRINT = ["sh", "-c", "cat {}/model.safetensors | sha256sum"]
# A download begins by asking for one byte of each file, and once more for one with no login.
PROBE_BYTES = 16


class Machine:
    """A user's home folder, with nothing of Chainload's in it."""

    def __init__(self, home: Path) -> None:
        self.home, self.runs = home, list[subprocess.Popen[str]]()
        self.cache, self.store = home / ".cache/huggingface/hub", home / ".cache/chainload/store"

    def start(self, *words: Any, launcher: Any = (), **variables: str) -> subprocess.Popen[str]:
        pipes: Any = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        self.runs.append(
            subprocess.Popen(
                [*launcher, BINARY, "run", *words], env=os.environ | variables, text=True, **pipes
            )
        )
        return self.runs[-1]

    def run(self, *words: Any, **variables: Any) -> str:
        return output_of(self.start(*words, **variables))

    def python(self, code: str, url: str = URL) -> str:
        return self.run(url, "--", sys.executable, "-c", f"from huggingface_hub import *\n{code}")

    def processes(self) -> dict[int, list[str]]:
        """All that have this home, with their words."""
        found = {}
        for folder in Path("/proc").glob("[0-9]*"):
            try:
                if f"HOME={self.home}".encode() in (folder / "environ").read_bytes().split(b"\0"):
                    found[int(folder.name)] = (folder / "cmdline").read_text().split("\0")
            except OSError:
                pass
        return found

    def agents(self) -> list[int]:
        return [pid for pid, words in self.processes().items() if words[1:2] == ["agent"]]

    def kill(self, pids: Any, how: int = signal.SIGKILL) -> None:
        for pid in pids:
            try:
                os.kill(pid, how)
            except ProcessLookupError:
                pass


@pytest.fixture
def machine(hub: Hub, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[Machine]:
    assert not Path("/run/chainload").exists(), "these tests need a machine with no agent of its own"
    for name in "HF_HOME", "XDG_CACHE_HOME", "CHAINLOAD_SOCKET", "CHAINLOAD_STORE":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HOME", str(tmp_path))
    yield (machine := Machine(tmp_path))
    for run in machine.runs:
        run.kill()
        run.communicate()
    machine.kill(machine.agents(), signal.SIGTERM)
    wait_until(lambda: not machine.agents())


def output_of(run: subprocess.Popen[str]) -> str:
    output, errors = run.communicate()
    assert run.returncode == 0, errors
    return output.strip()


def fingerprint(files: dict[str, bytes]) -> str:
    return hashlib.sha256(files["model.safetensors"]).hexdigest() + "  -"


def sent(hub: Hub) -> int:
    """Of files, in ranges or whole."""
    return sum(it.sent_bytes for it in hub.site.log + hub.cdn.log if not it.path.startswith("/api/"))


def home_of(model_dir: str) -> Path:
    return Path(*Path(model_dir).parts[:4])


def hold_downloads(hub: Hub) -> tuple[threading.Event, threading.Event]:
    """The first is set once a download waits for the second."""
    asked, go, files = threading.Event(), threading.Event(), hub.large_files

    class Held(dict[str, bytes]):
        def __getitem__(self, name: str) -> bytes:
            if len(hub.cdn.log) > 2:
                asked.set()
                go.wait()
            return super().__getitem__(name)

    hub.large_files = Held(files)
    return asked, go


def test_twenty_first_runs_start_one_agent_and_download_once(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    hub.private.add("org/llama")
    runs = [machine.start(URL, "--", *FINGERPRINT) for _ in range(20)]
    said = [run.communicate() for run in runs]
    assert {output.strip() for output, _ in said} == {fingerprint(files)}, said
    assert all(f"{URL} is org/llama@" in errors for _, errors in said)
    assert len(machine.agents()) == 1
    assert size(files) <= sent(hub) <= size(files) + PROBE_BYTES
    hub.site.log.clear()
    assert machine.run(URL, "--", *FINGERPRINT) == fingerprint(files)
    assert not hub.site.log


def test_the_agent_stays_for_a_reader_and_then_leaves_nothing(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    run = machine.start(URL, "--keep-warm=0", "--", "sh", "-c", "echo {}; cat")
    folder = run.stdout.readline().strip()
    time.sleep(2)
    assert machine.agents() and read_folder(Path(folder)) == files
    output_of(run)
    wait_until(lambda: not machine.agents())
    assert not home_of(folder).exists()


@pytest.mark.parametrize("given", [["--socket=/run/chainload/agent.sock"], ["--store=/tmp"], []])
def test_any_other_run_waits_for_its_agent(machine: Machine, given: list[str]) -> None:
    run = machine.start(URL if given else "llama:prod", *given, "--timeout=200ms", "--", "true")
    assert "an agent at /run/chainload/agent.sock" in run.communicate()[1]
    assert run.returncode == 124 and not machine.agents()


def test_what_cannot_work_fails_with_its_cause(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    assert_fails(
        subprocess.run([BINARY, "run", "hf://org/absent", "--", "true"], capture_output=True, text=True),
        NO_SUCH_VERSION,
        "does not exist",
    )
    for node, ram, code, cause in [("a", "lots", 1, "a size looks like"), ("b", "1MB", 73, "RAM_SIZE")]:
        run = machine.start(URL, "--", "true", CHAINLOAD_RAM_SIZE=ram, CHAINLOAD_NODE=node)
        assert cause in run.communicate()[1] and run.returncode == code


def test_the_next_run_clears_what_kills_have_left(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint(30_000_000))
    asked, go = hold_downloads(hub)
    machine.start(URL, "--", "true")
    asked.wait()
    wait_until(lambda: any(machine.store.glob("chainload-uploads/org/llama/*/*")))
    machine.kill(machine.processes())
    go.set()
    chance = random.Random(0)
    for step in range(20):
        run = machine.start(URL, "--", "cat")
        time.sleep(chance.random() * step / 20)
        machine.kill(pid for pid in machine.processes() if pid == run.pid or chance.random() < 0.7)
    machine.kill(machine.processes())
    wait_until(lambda: not machine.processes())
    words = machine.run(URL, "--keep-warm=0", "--", *FINGERPRINT[:2], "echo {};" + FINGERPRINT[2])
    assert words.splitlines()[1] == fingerprint(files)
    wait_until(lambda: not machine.agents())
    assert not home_of(words).exists() and not machine.cache.exists()
    # A kill just after a copy is entered leaves it published, as a second place of the version.
    copies = [it.relative_to(machine.store) for it in machine.store.glob("chainload-uploads/org/llama/*")]
    listed = subprocess.check_output([BINARY, "versions", "--store", machine.store, "--json"], text=True)
    assert all(json.dumps(str(it)) in listed for it in copies)


def test_a_run_outlasts_an_upgrade_of_its_file(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    hub.push("org/draft", checkpoint())
    asked, go = hold_downloads(hub)
    binary = shutil.copy(shutil.which(BINARY), machine.home)
    launcher = ["sh", "-c", f'exec {binary} "$@"']
    run = machine.start(URL, "--with=d=hf://org/draft", "--", "true", launcher=launcher)
    asked.wait()
    os.remove(binary)
    machine.kill(machine.agents())
    go.set()
    output_of(run)


def test_a_name_that_is_given_twice_is_looked_up_once(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    output, errors = machine.start(URL, f"--with=d={URL}", "--", "echo", "{}", "{d}").communicate()
    assert len(set(output.split())) == errors.count(f"{URL} is org/llama@") == 1


def test_a_run_restarts_its_agent_if_that_is_killed(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    asked, go = hold_downloads(hub)
    run = machine.start(URL, "--", *FINGERPRINT)
    asked.wait()
    machine.kill(machine.agents())
    go.set()
    assert output_of(run) == fingerprint(files)


def test_a_later_run_does_not_start_without_the_files_that_it_asks_for(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", {"q4": b"small", "q8": b"large"})
    assert machine.run(URL, "--", "ls", "{}", CHAINLOAD_INCLUDE="q4") == "q4"
    run = machine.start(URL, "--", "ls", "{}", CHAINLOAD_INCLUDE="q8")
    output, errors = run.communicate()
    assert (run.returncode, output) == (2, "") and "publish hf://org/llama --upload" in errors
    hub.push("org/main", {"q8": b"large"})
    assert machine.start("hf://org/main", f"--with=d={URL}", "--", "true", CHAINLOAD_INCLUDE="q8").wait() == 2
    words = ["publish", URL, "--upload", "--name=org/llama", "--include=q8", f"--store={machine.store}"]
    subprocess.run([BINARY, *words], check=True)
    assert machine.run(URL, "--", "ls", "{}", CHAINLOAD_INCLUDE="q8") == "q8"


def test_a_fleet_gets_one_version_from_one_download(hub: Hub, machine: Machine, cluster: Cluster) -> None:
    hub.push("org/llama", files := checkpoint())
    (cluster.store / ".chainload").mkdir()
    agents, (asked, go) = [cluster.add_agent(domain) for domain in "aabbcc"], hold_downloads(hub)
    flags = [[URL, "--socket", it.socket, "--store", cluster.store, "--", *FINGERPRINT] for it in agents]
    runs = [machine.start(*it) for it in flags[:4]]
    asked.wait()
    hub.branches["org/llama", "main"] = commit = "a" * 40
    hub.commits["org/llama", commit] = {"model.safetensors": b"newer"}
    runs += [machine.start(*it) for it in flags[4:]]
    go.set()
    assert {output_of(it) for it in runs} == {fingerprint(files)}
    assert sent(hub) <= size(files) + PROBE_BYTES
    lookups = [it for it in hub.site.log if it.path.endswith("/model.safetensors")]
    assert len(lookups) == 2, "one to read it, and one to learn whether it needs a login"


def test_a_first_run_leaves_a_commits_url_as_it_was(hub: Hub, machine: Machine, cluster: Cluster) -> None:
    url = f"{URL}@{hub.push('org/llama', checkpoint())}"
    cluster.index(url, "--upload", "--exclude=original")
    words = ["--socket", cluster.add_agent().socket, "--store", cluster.store, "--", "ls", "{}/"]
    before, whole, after = (machine.run(it, *words) for it in (url, URL, url))
    assert before == after == "config.json\nmodel.safetensors"
    assert whole == f"{before}\noriginal"


def test_a_frozen_download_is_taken_over(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    asked, go = hold_downloads(hub)
    first = machine.start(URL, "--", *FINGERPRINT)
    asked.wait()
    frozen = [pid for pid, words in machine.processes().items() if "publish" in words]
    machine.kill(frozen, signal.SIGSTOP)
    go.set()
    hub.push("org/llama", files := checkpoint())
    assert machine.run(URL, "--", *FINGERPRINT) == fingerprint(files)
    machine.kill(frozen, signal.SIGCONT)
    assert output_of(first) == fingerprint(files)


def test_a_job_reads_storage_once_and_leaves_nothing(hub: Hub, machine: Machine, cluster: Cluster) -> None:
    hub.push("org/llama", files := checkpoint(30_000_000))
    ref, before = cluster.index(URL), sent(hub)
    words = [ref, "--store", cluster.store, "--job=17", "--", *FINGERPRINT[:2]]
    words.append(f"echo {{}}; {FINGERPRINT[2]}; cat")
    runs = [machine.start(*words, CHAINLOAD_NODE=node, CHAINLOAD_LISTEN="127.0.0.1:0") for node in "aabcd"]
    homes = {home_of(it.stdout.readline()) for it in runs}
    assert {it.stdout.readline().strip() for it in runs} == {fingerprint(files)}
    assert len(homes) == len(machine.agents()) == 4
    assert sent(hub) - before == size(files)
    runs[2].terminate()
    for run in runs:
        run.stdin.close()
        run.stdin = None
    assert [it.wait() for it in runs[:2] + runs[3:]] == [0] * 4 and runs[2].wait() is not None
    assert not machine.agents() and not any(it.exists() for it in homes)
    assert not any(machine.store.with_name("jobs").iterdir())


def test_the_choice_of_the_hubs_files_does_not_reach_the_command(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", {"q4": b"small", "q8": b"large"})
    script = 'echo $(ls {}) "[$CHAINLOAD_INCLUDE$CHAINLOAD_EXCLUDE]"'
    assert (
        machine.run(URL, "--", "sh", "-c", script, CHAINLOAD_INCLUDE="q*", CHAINLOAD_EXCLUDE="q8") == "q4 []"
    )
