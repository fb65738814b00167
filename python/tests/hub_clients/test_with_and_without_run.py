"""The same program runs with and without `run`, each in a home of its own, whose caches are then compared.

`scripts/test hub_clients` installs the clients: those of transformers 5, and those of transformers 4.
"""

import hashlib
import json
import os
import subprocess
from pathlib import Path
from typing import Any

import numpy
import pytest
from checks import checkpoint
from conftest import BINARY
from hub import Hub
from safetensors.numpy import save
from test_first_run import URL, Machine, output_of, sent
from test_first_run import machine as machine
from test_hub import hub as hub

CLIENTS = Path(os.environ["CHAINLOAD_TEST_HUB_CLIENTS"])
PICTURE = b"P5 1 1 255 \x07"
# What `from_pretrained` does for a model in shards, up to where it needs PyTorch.
LOAD = """import hashlib, sys, transformers
from transformers.utils.hub import cached_file, get_checkpoint_shard_files
for name in sys.argv[1:]:
    config = transformers.AutoConfig.from_pretrained(name)
    assert not cached_file(name, "adapter_config.json", _raise_exceptions_for_missing_entries=False)
    shards, _ = get_checkpoint_shard_files(name, cached_file(name, "model.safetensors.index.json"))
    print(config.mark, [hashlib.sha256(open(it, "rb").read()).hexdigest() for it in shards])
    print(transformers.AutoTokenizer.from_pretrained(name).encode("b a"))
"""


class User:
    def __init__(self, home: Path, client: str, launcher: list[str]) -> None:
        self.cache, self.launcher = home / "hub", launcher
        self.variables = {"HF_HOME": str(home), "PYTHONPATH": str(CLIENTS / client)}

    def start(self, *words: str, is_plain: bool = False, **variables: str) -> subprocess.Popen[str]:
        line = [*([] if is_plain else self.launcher), CLIENTS / "bin/python", *words]
        pipes: Any = dict.fromkeys(["stdout", "stderr"], subprocess.PIPE)
        return subprocess.Popen(line, env=os.environ | self.variables | variables, text=True, **pipes)

    def run(self, *words: str, **options: Any) -> str:
        return output_of(self.start(*words, **options))

    def contents(self, but: str = "nothing") -> dict[str, str]:
        """Each file's bytes, each link's target, and the names of the rest."""
        found = {}
        for path in (it for it in self.cache.rglob("*") if but not in str(it)):
            said = hashlib.sha256(path.read_bytes()).hexdigest() if path.is_file() else ""
            found[str(path.relative_to(self.cache))] = os.readlink(path) if path.is_symlink() else said
        return found


@pytest.fixture(params=["new", "old"])
def users(request: pytest.FixtureRequest, machine: Machine) -> list[User]:
    ways = {"plain": [], "ours": [BINARY, "run", URL, "--"]}
    return [User(machine.home / name, request.param, launcher) for name, launcher in ways.items()]


def model() -> dict[str, bytes]:
    shards = {it: save({it: numpy.random.rand(50_000)}) for it in ("one.safetensors", "two.safetensors")}
    words = {"type": "WordLevel", "vocab": {"a": 0, "b": 1}, "unk_token": "a"}
    documents = {
        "config.json": {"model_type": "bert", "mark": os.urandom(4).hex()},
        "model.safetensors.index.json": {"metadata": {}, "weight_map": {it: it for it in shards}},
        "tokenizer.json": {"added_tokens": [], "pre_tokenizer": {"type": "Whitespace"}, "model": words},
        "tokenizer_config.json": {"tokenizer_class": "PreTrainedTokenizerFast"},
    }
    return shards | {name: json.dumps(it).encode() for name, it in documents.items()}


def test_from_pretrained(hub: Hub, machine: Machine, users: list[User]) -> None:
    plain, ours = users
    hub.push("org/llama", model())
    hub.push("org/other", model())
    expected = plain.run("-c", LOAD, "org/llama", "org/other")
    machine.run(URL, "--", "true")
    before = sent(hub)
    for offline in "01":
        assert expected.startswith(ours.run("-c", LOAD, "org/llama", HF_HUB_OFFLINE=offline))
    assert sent(hub) == before and ours.contents() == {}
    assert ours.run("-c", LOAD, "org/llama", "org/other") == expected
    assert ours.contents() == plain.contents(but="org--llama")


def test_from_pretrained_after_the_branch_has_moved(hub: Hub, machine: Machine, users: list[User]) -> None:
    plain, ours = users
    hub.push("org/llama", model())
    machine.run(URL, "--", "true")
    hub.push("org/llama", model())
    assert ours.run("-c", LOAD, "org/llama") == plain.run("-c", LOAD, "org/llama")
    assert ours.contents() == plain.contents()


def test_from_pretrained_leaves_the_users_older_commit(hub: Hub, users: list[User]) -> None:
    plain, ours = users
    hub.push("org/llama", model())
    ours.run("-c", LOAD, "org/llama", is_plain=True)
    before = ours.contents()
    hub.push("org/llama", model())
    assert ours.run("-c", LOAD, "org/llama") == plain.run("-c", LOAD, "org/llama")
    assert ours.contents() == before


def test_a_copy_that_left_files_out_has_its_named_templates_offline(hub: Hub, users: list[User]) -> None:
    templates = {"chat_template.jinja": b"plain", "additional_chat_templates/tool_use.jinja": b"tools"}
    hub.push("org/llama", model() | templates | {"original/w.pth": b"left out"})
    users[1].run("-c", "", CHAINLOAD_EXCLUDE="original")
    code = """from transformers import AutoTokenizer
print(sorted(AutoTokenizer.from_pretrained("org/llama").chat_template))"""
    assert users[1].run("-c", code, HF_HUB_OFFLINE="1") == "['default', 'tool_use']"


def test_datasets(hub: Hub, users: list[User]) -> None:
    hub.push("org/llama", checkpoint())
    hub.push("org/pictures", {"train.pgm": PICTURE})
    train = "import datasets; print(datasets.load_dataset('org/pictures')['train'][0]['image'].tobytes())"
    for user in users:
        assert [user.run("-c", train, is_plain=it) for it in (False, False, True)] == [r"b'\x07'"] * 3
    assert users[1].contents() == users[0].contents() != {}


def test_four_ranks_at_once(hub: Hub, users: list[User]) -> None:
    hub.push("org/llama", checkpoint())
    hub.push("org/base", files := checkpoint(30_000_000))
    fetch = "import hashlib, os, sys, time, huggingface_hub as hub\nfetch = hub.hf_hub_download\n"
    rank = """os.makedirs(f"{sys.argv[1]}/{os.getpid()}")
while len(os.listdir(sys.argv[1])) < 4:
    time.sleep(0.01)
print(hashlib.sha256(open(fetch("org/base", "model.safetensors"), "rb").read()).hexdigest())"""
    for user in users:
        user.run("-c", fetch + "fetch('org/base', 'config.json')")
        before, hub.delay = sent(hub), 0.5
        ranks = [user.start("-c", fetch + rank, f"{user.cache}-ranks") for _ in range(4)]
        assert [*map(output_of, ranks)] == [hashlib.sha256(files["model.safetensors"]).hexdigest()] * 4
        assert sent(hub) - before == len(files["model.safetensors"])
        hub.delay = 0
    assert users[1].contents() == users[0].contents()


@pytest.mark.parametrize("users", ["new"], indirect=True)
def test_pruning_the_cache(hub: Hub, users: list[User]) -> None:
    files = checkpoint()
    for readme in b"first", b"second":
        hub.push("org/llama", files | {"README.md": readme})
        for user in users:
            user.run("-c", "import huggingface_hub as hub; hub.snapshot_download('org/llama')", is_plain=True)
    before = users[0].contents()
    for user in users:
        user.run("-m", "huggingface_hub.cli.hf", "cache", "prune", "--yes")
    assert users[1].contents() == users[0].contents() != before
