"""`run hf://…` does as the hub's own client does, and never waits for what cannot come."""

import os
import re
import shutil
import subprocess

import pytest
from checks import BAD_REQUEST, DENIED, NO_SUCH_VERSION, checkpoint
from conftest import Cluster, require
from hub import Hub
from server import Exchange, Server
from test_first_run import FINGERPRINT, PROBE_BYTES, URL, Machine, fingerprint, output_of, sent
from test_first_run import machine as machine
from test_hub import hub as hub


def test_variables_in_paths_are_expanded(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    hub.private.add("org/llama")
    (machine.home / "token").write_text(os.environ.pop("HF_TOKEN"))
    machine.run(
        URL, "--", "true", SCRATCH=str(machine.home), HF_HOME="$SCRATCH", XDG_CACHE_HOME="${SCRATCH}/c"
    )
    assert (machine.home / "c/chainload/store").exists()


@pytest.mark.parametrize("name", ["HF_HUB_OFFLINE", "TRANSFORMERS_OFFLINE"])
def test_offline_the_hub_is_never_asked(hub: Hub, machine: Machine, cluster: Cluster, name: str) -> None:
    hub.push("org/llama", files := checkpoint())
    cluster.index(URL)
    hub.site.log.clear()
    for flags, code in ([], NO_SUCH_VERSION), (["--job=1", "--store", cluster.store], DENIED):
        run = machine.start(URL, *flags, "--", "true", **{name: "yes"})
        assert "HF_HUB_OFFLINE" in run.communicate()[1] and run.returncode == code and not hub.site.log
    machine.run(URL, "--", "true", **{name: "0"})
    assert machine.run(URL, "--job=2", "--", *FINGERPRINT, **{name: "1"}) == fingerprint(files)


@pytest.mark.parametrize("lost", ["*/model.safetensors", "*"])
def test_what_a_purge_has_taken_is_fetched_again_once(hub: Hub, machine: Machine, lost: str) -> None:
    hub.push("org/llama", files := checkpoint())
    machine.run(URL, "--job=0", "--", "true")
    hub.push("org/llama", checkpoint())
    (path,) = machine.store.glob(f"chainload-uploads/org/llama/{lost}")
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    before = sent(hub)
    runs = [machine.start(URL, f"--job={it}", "--", *FINGERPRINT) for it in (1, 1, 2, 3)]
    assert {*map(output_of, runs)} == {fingerprint(files)}
    due = sum(len(it) for name, it in files.items() if lost in ("*", f"*/{name}"))
    assert due <= sent(hub) - before <= due + PROBE_BYTES


@pytest.mark.parametrize("case", ["by its version", "with its manifest", "in an outage"])
def test_what_a_purge_has_taken_is_fetched_again_however_it_is_asked_for(
    hub: Hub, machine: Machine, case: str
) -> None:
    hub.push("org/llama", files := checkpoint() | {"large.bin": os.urandom(9 << 20)})
    machine.run(URL, "--job=0", "--", "true")
    hub.push("org/llama", checkpoint())
    next(machine.store.glob("chainload-uploads/org/llama/*/model.safetensors")).unlink()
    (manifest,) = machine.store.glob(".chainload/manifests/*")
    if "manifest" in case:
        manifest.unlink()
    # A short job gives up after its seventh try, and each asks twice.
    failures = iter(range(14 if "outage" in case else 0))

    def deliver(exchange: Exchange) -> object:
        return hub.deliver(exchange) if next(failures, None) is None else (500, {}, b"")

    name = f"org/llama@{manifest.name}" if "version" in case else URL
    with Server(deliver) as hub.cdn:
        assert machine.run(name, "--job=1", "--", *FINGERPRINT) == fingerprint(files)
    assert next(failures, None) is None


def test_a_lost_manifest_is_made_again_from_the_files_that_were_chosen(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", (files := checkpoint()) | {"original/large.bin": os.urandom(1 << 20)})
    machine.run(URL, "--job=0", "--", "true", CHAINLOAD_EXCLUDE="original")
    next(machine.store.glob(".chainload/manifests/*")).unlink()
    before = sent(hub)
    assert machine.run(URL, "--job=1", "--", *FINGERPRINT) == fingerprint(files) and sent(hub) == before


def test_a_name_in_other_letters_is_not_downloaded_again(hub: Hub, machine: Machine) -> None:
    hub.push("Org/Llama", files := checkpoint())
    hub.renamed["org/llama"] = "Org/Llama"
    machine.run("hf://Org/Llama", "--", "true")
    before = sent(hub)
    assert machine.run(URL, "--", *FINGERPRINT) == fingerprint(files) and sent(hub) == before


def test_a_full_home_is_named_with_its_remedy(hub: Hub, machine: Machine) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    hub.push("org/llama", checkpoint())
    launcher = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1m home ~ && exec "$@"', "-"]
    errors = machine.start(URL, "--job=1", "--", "true", launcher=launcher).communicate()[1]
    assert "No space" in errors and str(machine.store) in errors and "XDG_CACHE_HOME" in errors


def test_the_version_that_a_run_has_printed_loads_with_no_daemon(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    assert "`chainload run hf://" in machine.start(URL, "--only=config.json", "--", "true").communicate()[1]
    found = re.search(r"org/llama@\w{64}", machine.start(URL, "--", "true").communicate()[1])
    assert found
    for name in found[0], found[0][:30]:
        assert machine.run(name, "--timeout=30", "--only=config.json", "--", "ls", "{}") == "config.json"


def test_a_pages_address_is_refused_and_a_hopeless_wait_is_announced(machine: Machine) -> None:
    run = machine.start("https://hub.test/org/llama", "--timeout=5", "--", "true")
    assert "hf://ORG/REPO" in run.communicate()[1] and run.returncode == BAD_REQUEST
    run = machine.start(f"org/llama@{'0' * 64}", "--timeout=200ms", "--", "true")
    assert "no agent may ever come" in run.communicate()[1] and run.returncode == 124
