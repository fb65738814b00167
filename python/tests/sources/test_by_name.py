"""Code under `run hf://…` that loads the model by its name. ../hub_clients has the libraries that do so."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from checks import checkpoint, read_folder, size
from conftest import BINARY, Cluster, known_bug, require
from hub import Hub
from test_first_run import PROBE_BYTES, URL, Machine, fingerprint, output_of, sent
from test_first_run import machine as machine
from test_hub import hub as hub

WEIGHTS = "import os; print(os.path.realpath(hf_hub_download('org/llama', 'model.safetensors')))"


def by_name(code: str) -> list[str]:
    return [sys.executable, "-uc", f"from huggingface_hub import *\n{code}"]


def snapshot(machine: Machine, meanwhile: Any = lambda: None, **variables: str) -> dict[str, bytes]:
    """What a command has in the folder that the client gives it."""
    run = machine.start(
        URL, "--", *by_name("print(snapshot_download('org/llama')); open(0).read()"), **variables
    )
    assert run.stdout and (folder := run.stdout.readline().strip())
    meanwhile()
    files = read_folder(Path(folder))
    output_of(run)
    return files


def own_main() -> bytes:
    """The weights that the user has offline, without `run`."""
    found = "hf_hub_download('org/llama', 'model.safetensors', local_files_only=True)"
    return Path(subprocess.check_output(by_name(f"print({found})"), text=True).strip()).read_bytes()


def test_unchanged_code_gets_our_copy_and_the_users_cache_stays_as_it_is(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    hub.private.add("org/llama")
    machine.cache.mkdir(parents=True)
    machine.cache.with_name("token").write_text(os.environ.pop("HF_TOKEN"))
    folder = machine.run(URL, "--", "sh", "-c", "realpath {}")
    before = sent(hub)
    for options in "", "local_files_only=True":
        found = machine.python(f"""import os
print(os.path.realpath(hf_hub_download("org/llama", "model.safetensors", {options})))
print(os.path.realpath(snapshot_download("org/llama", {options}) + "/original/100% é.pth"))""")
        assert found.splitlines() == [f"{folder}/model.safetensors", f"{folder}/original/100% é.pth"]
    assert sent(hub) == before <= size(files) + PROBE_BYTES
    assert not any(machine.cache.iterdir())


def test_other_models_and_revisions_are_as_without_us(hub: Hub, machine: Machine) -> None:
    sources = {("llama", "main"): checkpoint(), ("llama", "old"): checkpoint()}
    sources |= {("llama", "new"): checkpoint(), ("kept", "main"): checkpoint()}
    sources |= {("draft", "main"): checkpoint()}
    for (name, branch), files in sources.items():
        hub.push(f"org/{name}", files, branch)

    def weights(name: str, branch: str, options: str = "") -> str:
        found = f"snapshot_download('org/{name}', revision='{branch}', {options}) + '/model.safetensors'"
        return f"import hashlib; print(hashlib.sha256(open({found}, 'rb').read()).hexdigest() + '  -')\n"

    def without_us(code: str) -> list[str]:
        words = [sys.executable, "-c", f"from huggingface_hub import *\n{code}"]
        return subprocess.check_output(words, text=True).splitlines()

    without_us(weights("kept", "main") + weights("llama", "old"))
    everything = "".join(weights(*it) for it in sources)
    assert machine.python(everything).splitlines() == [*map(fingerprint, sources.values())]
    assert sent(hub) <= sum(map(size, sources.values())) + PROBE_BYTES
    ours = sources.pop(("llama", "main"))
    offline = "".join(weights(*it, "local_files_only=True") for it in sources)
    assert without_us(offline) == [*map(fingerprint, sources.values())]
    assert without_us("from huggingface_hub import scan_cache_dir as s; print(s().warnings)") == ["[]"]

    hub.push("org/llama", newer := checkpoint())
    assert machine.python(weights("llama", "main")) == fingerprint(newer)
    assert machine.python(weights("llama", "main", "local_files_only=True")) == fingerprint(ours)
    assert without_us(weights("llama", "main", "local_files_only=True")) == [fingerprint(newer)]


def test_a_prune_spares_the_users_own_branch(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true")
    hub.push("org/llama", newer := checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    machine.run(URL, "--", sys.executable, "-m", "huggingface_hub.cli.hf", "cache", "prune", "--yes")
    assert own_main() == newer["model.safetensors"]
    assert os.listdir(machine.cache / "models--org--llama/refs") == ["main"]


def test_a_long_command_does_not_set_the_users_branch_back(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true")
    hub.push("org/llama", checkpoint())
    run = machine.start(URL, "--", *by_name("print(snapshot_download('org/llama')); open(0).read()"))
    assert run.stdout and run.stdout.readline()
    hub.push("org/llama", newest := checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    output_of(run)
    assert own_main() == newest["model.safetensors"]


def test_a_snapshot_of_the_users_with_no_blobs_can_be_added_to(hub: Hub, machine: Machine) -> None:
    commit = hub.push("org/llama", {"old": b"old"})
    hub.push("org/llama", checkpoint())
    (machine.cache / "models--org--llama/snapshots" / commit).mkdir(parents=True)
    assert (
        machine.python(f"print(open(hf_hub_download('org/llama', 'old', revision='{commit}')).read())")
        == "old"
    )


def test_what_the_command_saves_stays_where_it_was_saved(hub: Hub, machine: Machine) -> None:
    commit = hub.push("org/llama", checkpoint())
    hub.push("org/other", {"small": b"small"})
    (tuned := machine.home / "tuned").write_text("saved")
    os.utime(tuned, (0, 0))
    paths = machine.python(f"""import os, shutil
from huggingface_hub import constants
paths = [snapshot_download(it) + "/notes" for it in ["org/llama", "org/other"]]
for path in paths + [constants.HF_HUB_CACHE + "/{commit}"]:
    print(path)
    open(path, "w").write("saved")
print(shutil.move("{tuned}", hf_hub_download("org/llama", "model.safetensors")))""").splitlines()
    machine.python("snapshot_download('org/llama')")
    assert [Path(it).read_text() for it in paths] == ["saved"] * 4
    assert [Path(it).is_relative_to(machine.cache) for it in paths] == [False, True, True, False]


@pytest.mark.parametrize("is_on_another_disk", [False, True])
def test_what_is_saved_beside_our_copy_is_in_the_users_cache_and_nothing_else_is_left(
    hub: Hub, machine: Machine, cluster: Cluster, is_on_another_disk: bool
) -> None:
    hub.push("org/llama", files := checkpoint())
    cache = {"HF_HUB_CACHE": str(cluster.dir if is_on_another_disk else machine.cache)}
    code = """import os
folder = snapshot_download("org/llama")
os.remove(f"{folder}/config.json")
for name in "config.json", "original/notes":
    open(f"{folder}/{name}", "w").write("saved")"""
    machine.run(URL, "--job=1", "--", *by_name(code), **cache)
    saved = dict.fromkeys(["config.json", "original/notes"], b"saved")
    assert snapshot(machine, **cache) == files | saved
    (kept,) = machine.home.glob(".cache/chainload-by-name/*/*/*/snapshots/*")
    assert read_folder(kept) == saved and len(os.listdir(kept.parents[4])) == 2
    (theirs,) = Path(cache["HF_HUB_CACHE"]).glob("models--org--llama/snapshots/*")
    assert read_folder(theirs) == saved
    shutil.rmtree(theirs)
    assert snapshot(machine, **cache) == files


@pytest.mark.parametrize("ending", ["-int8/model.safetensors", ".gguf"])
def test_what_is_saved_beside_the_snapshot_is_no_part_of_it(hub: Hub, machine: Machine, ending: str) -> None:
    commit = hub.push("org/llama", files := checkpoint())
    machine.python(f"""from pathlib import Path
(path := Path(snapshot_download("org/llama") + "{ending}")).parent.mkdir(exist_ok=True)
path.write_text("converted")""")
    assert read_folder(machine.cache / "models--org--llama/snapshots") == {commit + ending: b"converted"}
    assert snapshot(machine) == files
    found = machine.python(f"import os; print(os.path.exists(snapshot_download('org/llama') + '{ending}'))")
    with known_bug("E508", "the next command lacks it"):
        assert found == "True", "the next command lacks it"


def test_two_saves_beside_the_snapshot_are_not_mixed(hub: Hub, machine: Machine) -> None:
    commit = hub.push("org/llama", checkpoint())
    for names in "a", "ab":
        machine.python(f"""from pathlib import Path
(path := Path(snapshot_download("org/llama") + "-tuned")).mkdir()
[(path / it).write_text("{names}") for it in "{names}"]""")
    assert read_folder(machine.cache / f"models--org--llama/snapshots/{commit}-tuned") == {"a": b"a"}
    (second,) = machine.home.glob(".cache/chainload-by-name/*/*/*/snapshots/*-tuned/b")
    assert read_folder(second.parent) == {"a": b"ab", "b": b"ab"}


def test_what_is_saved_or_fetched_is_found_by_name_in_one_folder(hub: Hub, machine: Machine) -> None:
    commit = hub.push("org/llama", checkpoint())
    code = f"""import os
folder = os.path.dirname(hf_hub_download("org/llama", "model.safetensors"))
open(f"{{folder}}/notes", "w")
for name in "notes", "config.json":
    for find in hf_hub_download, try_to_load_from_cache:
        print(find("org/llama", name, revision="{commit}") == f"{{folder}}/{{name}}")"""
    found = machine.run(URL, "--", *by_name(code), CHAINLOAD_EXCLUDE="config.json").split()
    assert found[:2] == ["True"] * 2
    with known_bug("E507", "another folder"):
        assert found[2:] == ["True"] * 2, "it is in another folder"


def test_a_fetched_file_can_be_saved_over_and_a_running_command_sees_an_edit(
    hub: Hub, machine: Machine
) -> None:
    commit = hub.push("org/llama", checkpoint())
    theirs = machine.cache / "models--org--llama/snapshots" / commit
    code = f"""import os
hf_hub_download("org/llama", "model.safetensors")
for path in hf_hub_download("org/llama", "config.json"), "{theirs}/model.safetensors":
    open(path + ".new", "w").write("new")
    os.rename(path + ".new", path)
print(open(hf_hub_download("org/llama", "model.safetensors"), "rb").read(9))"""
    assert machine.run(URL, "--", *by_name(code), CHAINLOAD_EXCLUDE="config.json") == "b'new'"
    assert snapshot(machine)["config.json"] == b"new"


def test_a_file_of_the_model_can_be_rewritten_in_place(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    run = machine.start(
        URL, "--", *by_name("open(hf_hub_download('org/llama', 'config.json'), 'w').write('1')")
    )
    run.communicate()
    with known_bug("E505", "it fails"):
        assert run.returncode == 0, "it fails"


@pytest.mark.parametrize("edit", ["longer", "small", "large"])
def test_an_edit_that_a_later_commit_links_to_is_not_hidden(hub: Hub, machine: Machine, edit: str) -> None:
    hub.push("org/llama", files := {"notes": b"a" * (5 << 20 if edit == "large" else 9)})
    fetch = by_name("print(hf_hub_download('org/llama', 'notes'))")
    edited = files["notes"].upper() + b"!" * (edit == "longer")
    Path(subprocess.check_output(fetch, text=True).strip()).write_bytes(edited)
    hub.push("org/llama", files | {"README.md": b"later"})
    assert Path(subprocess.check_output(fetch, text=True).strip()).read_bytes() == edited
    is_seen = snapshot(machine)["notes"] == edited
    with known_bug("E506", "it is hidden") if edit == "large" else contextlib.nullcontext():
        assert is_seen, "it is hidden"


def test_a_saved_link_does_not_dangle_in_the_users_cache(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    code = """import os
folder = snapshot_download("org/llama")
os.symlink(f"{folder}/model.safetensors", f"{folder}/other")
open(f"{folder}/other")"""
    for _ in range(2):
        run = machine.start(URL, "--", *by_name(code))
        assert "it is a link" in run.communicate()[1] and run.returncode == 0
        assert all(it.exists() for it in machine.cache.rglob("*"))


def in_the_snapshot(machine: Machine, script: str) -> None:
    code = f"import os; os.chdir(snapshot_download('org/llama')); assert not os.system({script!r})"
    machine.python(code)


def test_a_second_save_replaces_the_first(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    for text in "first", "second":
        in_the_snapshot(machine, f"printf {text} >draft && mv draft merged")
    found = snapshot(machine)["merged"]
    with known_bug("E210", "the first save"):
        assert found == b"second", "it reads the first save"


@pytest.mark.parametrize("was_saved", [False, True])
def test_a_backup_of_the_users_file_keeps_its_bytes(hub: Hub, machine: Machine, was_saved: bool) -> None:
    commit = hub.push("org/llama", checkpoint())
    if was_saved:
        in_the_snapshot(machine, "printf own >notes")
    else:
        (theirs := machine.cache / "models--org--llama/snapshots" / commit).mkdir(parents=True)
        (theirs / "notes").write_text("own")
    in_the_snapshot(machine, "mv notes ~/backup && printf new >notes")
    assert (machine.home / "backup").read_text() == "own"


@pytest.mark.parametrize("backup", ["cp -r", "mv"])
def test_a_backup_keeps_its_bytes_when_its_original_is_saved_in_place(
    hub: Hub, machine: Machine, backup: str
) -> None:
    hub.push("org/llama", checkpoint())
    in_the_snapshot(machine, "mkdir tuned && printf first >tuned/weights")
    machine.python(f"""import os
os.chdir(snapshot_download("org/llama"))
assert not os.system("{backup} tuned ~/backup")
snapshot_download("org/llama")
assert not os.system("mkdir -p tuned && printf second >tuned/weights")""")
    with known_bug("E509", "it is lost"):
        assert (machine.home / "backup/weights").read_text() == "first", "it is lost"


def test_a_file_that_a_command_deletes_stays_deleted(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    for script in "printf saved >converted", "rm converted":
        in_the_snapshot(machine, script)
    found = snapshot(machine)
    with known_bug("E402", "it is back"):
        assert "converted" not in found, "it is back"


def test_a_file_that_the_commit_lacks_is_known_to_be_absent_with_no_hub(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true", CHAINLOAD_EXCLUDE="config.json")
    machine.python("open(snapshot_download('org/llama', allow_patterns='model.*') + '/notes', 'w')")
    hub.branches.clear()
    found = machine.python("""from huggingface_hub import _CACHED_NO_EXIST
for name in "absent", "config.json", "notes":
    print(try_to_load_from_cache("org/llama", name) is _CACHED_NO_EXIST)
for name in "absent", "config.json":
    try:
        hf_hub_download("org/llama", name)
    except Exception as error:
        print(f"has no {name}" in str(error))""")
    assert found.split() == ["True", "False", "False", "True", "False"]


def test_a_command_keeps_its_folder_whatever_else_ends(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint())
    assert snapshot(machine, lambda: snapshot(machine, CHAINLOAD_JOB="1"), CHAINLOAD_JOB="1") == files
    assert snapshot(machine, lambda: shutil.rmtree(machine.store.parent)) == files


def test_old_arguments_a_sandbox_and_a_read_only_home_get_our_copy(hub: Hub, machine: Machine) -> None:
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    hub.push("org/llama", checkpoint())
    assert machine.python(WEIGHTS.replace("')))", "', resume_download=True)))")).startswith("/dev/shm/")
    sandbox = ["unshare", "--pid", "--fork", "--mount-proc"]
    assert machine.run(URL, "--", *sandbox, *by_name(WEIGHTS)).startswith("/dev/shm/")
    script = 'mount --bind -o ro ~/.cache/chainload-by-name{,} && exec "$@"'
    launcher = ["unshare", "--mount", "bash", "-c", script, "-"]
    found = machine.run(URL, "--", *by_name(WEIGHTS), launcher=launcher, TMPDIR=str(machine.home))
    assert found.startswith("/dev/shm/")


def test_what_the_user_has_changed_in_that_commit_is_not_hidden(hub: Hub, machine: Machine) -> None:
    commit = hub.push("org/llama", files := checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    assert machine.python(WEIGHTS).startswith("/dev/shm/")
    theirs = machine.cache / "models--org--llama/snapshots" / commit
    (theirs / "model.safetensors").unlink()
    changes = {"config.json": files["config.json"].upper(), "model.safetensors": b"tuned", "adapter": b"mine"}
    for name, content in changes.items():
        (theirs / name).write_bytes(content)
    assert snapshot(machine) == files | changes
    assert machine.python(WEIGHTS) == str(theirs / "model.safetensors")
    (theirs / "adapter").unlink()
    assert "adapter" not in snapshot(machine)


def test_a_file_that_our_copy_lacks_goes_to_the_users_cache_by_itself(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", files := checkpoint() | {"[x].bin": b"x"})
    assert snapshot(machine, CHAINLOAD_INCLUDE="model.*") == files
    assert sent(hub) <= size(files) + PROBE_BYTES
    assert not (machine.cache / "models--org--llama/refs").exists(), "it would name a model with no weights"
    machine.python("hf_hub_download('org/llama', 'config.json')")
    offline = by_name("print(hf_hub_download('org/llama', 'config.json', local_files_only=True))")
    theirs = Path(subprocess.check_output(offline, text=True)).parent
    assert read_folder(theirs) | {"model.safetensors": files["model.safetensors"]} == files


@pytest.mark.parametrize("has_its_names", [True, False], ids=["new-copy", "copy-of-0.4.0"])
@pytest.mark.parametrize("patterns", [["original/*"], ["config.json", "original/*"]])
def test_a_file_that_our_copy_lacks_is_missed_aloud_while_the_hub_fails(
    hub: Hub, machine: Machine, patterns: list[str], has_its_names: bool
) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true", CHAINLOAD_EXCLUDE="original")
    for names in () if has_its_names else machine.store.glob(".chainload/commits/*.names"):
        names.unlink()
    hub.branches.clear()
    machine.python("snapshot_download('org/llama', allow_patterns=['*.json', '*.gguf'])")
    machine.python("snapshot_download('org/llama', allow_patterns='*.gguf', local_files_only=True)")
    run = machine.start(URL, "--", *by_name(f"snapshot_download('org/llama', allow_patterns={patterns})"))
    errors = run.communicate()[1]
    is_known = len(patterns) > 1 and not has_its_names
    with known_bug("E400", "it succeeded") if is_known else contextlib.nullcontext():
        assert "RepositoryNotFoundError" in errors, "it succeeded"


@pytest.mark.parametrize("flags", [[], ["--upload"]])
@pytest.mark.parametrize("is_offline", [True, False])
def test_so_it_is_offline_and_beside_a_partial_snapshot_of_the_users(
    hub: Hub, machine: Machine, cluster: Cluster, flags: list[str], is_offline: bool
) -> None:
    commit = hub.push("org/llama", checkpoint())
    cluster.index(URL, "--exclude=original", *flags)
    (machine.cache / "models--org--llama/snapshots" / commit).mkdir(parents=True)
    words = [URL, f"--socket={cluster.add_agent().socket}", "--"]
    machine.run(*words, "true")
    hub.branches.clear()
    call = f"snapshot_download('org/llama', local_files_only={is_offline}"
    machine.run(*words, *by_name(f"{call}, ignore_patterns='original/*')"))
    machine.run(*words, *by_name(f"{call}, allow_patterns='*.gguf')"))
    assert (
        "such as original/"
        in machine.start(*words, *by_name(f"{call}, allow_patterns='*')")).communicate()[1]
    )
    everything = machine.start(*words, *by_name(f"{call})")).communicate()[1]
    with known_bug("E400", "it succeeded") if is_offline else contextlib.nullcontext():
        assert "such as original/" in everything, "it succeeded"


def test_a_snapshot_has_our_files_though_the_hub_fails_and_only_the_users_are_asked_for(
    hub: Hub, machine: Machine
) -> None:
    hub.push("org/llama", checkpoint())
    folder = "snapshot_download('org/llama', allow_patterns='original/*')"
    code = by_name(f"import os; print('model.safetensors' in os.listdir({folder}))")
    assert machine.run(URL, "--", *code, CHAINLOAD_EXCLUDE="original") == "True"
    hub.branches.clear()
    assert machine.run(URL, "--", *code, CHAINLOAD_EXCLUDE="original") == "True"


def test_the_users_branch_never_names_a_commit_that_only_we_have(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", older := checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    hub.push("org/llama", checkpoint())
    code = """from huggingface_hub import errors
snapshot_download("org/llama", revision=HfApi().resolve_revision("org/llama"))
try:
    hf_hub_download("org/llama", "absent")
except errors.RemoteEntryNotFoundError:
    print("absent")"""
    assert machine.run(URL, "--", *by_name(code), CHAINLOAD_EXCLUDE="original") == "absent"
    assert own_main() == older["model.safetensors"]


def test_all_of_a_command_goes_by_a_branch_that_has_moved(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true")
    commit = hub.push("org/llama", checkpoint())
    worker = by_name("print(try_to_load_from_cache('org/llama', 'model.safetensors'))")
    assert commit in machine.python(
        f"import subprocess; snapshot_download('org/llama'); subprocess.run({worker})"
    )


@pytest.mark.parametrize(
    "look", ["try_to_load_from_cache(*it)", "hf_hub_download(*it, local_files_only=True)"]
)
def test_a_command_gets_one_commit_of_a_branch_that_moved_before_it_began(
    hub: Hub, machine: Machine, look: str
) -> None:
    hub.push("org/llama", checkpoint())
    machine.run(URL, "--", "true")
    hub.push("org/llama", checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    paths = machine.python(f"it = 'org/llama', 'config.json'; print({look}, hf_hub_download(*it), sep='\\n')")
    with known_bug("E500", "it has a mix"):
        assert len({Path(it).parent.name for it in paths.splitlines()}) == 1, "it has a mix"


def test_a_command_that_has_looked_in_the_cache_gets_what_is_pushed_later(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    code = """print(try_to_load_from_cache("org/llama", "config.json"))
open(0).read()
print(snapshot_download("org/llama"))"""
    run = machine.start(URL, "--", *by_name(code))
    assert run.stdout and run.stdout.readline()
    assert hub.push("org/llama", checkpoint()) in output_of(run)


@pytest.mark.parametrize("has_its_names", [True, False])
def test_a_copy_that_has_gone_keeps_its_commit(hub: Hub, machine: Machine, has_its_names: bool) -> None:
    hub.push("org/llama", checkpoint())
    subprocess.run(by_name("snapshot_download('org/llama')"), check=True)
    commit = hub.push("org/llama", checkpoint())
    subprocess.run(
        by_name(f"hf_hub_download('org/llama', 'original/100% é.pth', revision='{commit}')"), check=True
    )
    # As when a lease has been given up, and its agent has left.
    code = f"""import json, os, sys
for name in (it for it in list(os.environ) if it.startswith("_CHAINLOAD_HUB_")):
    changes = {{"directory": "/dev/null/gone"}} | (dict() if {has_its_names} else {{"names": None}})
    os.environ[name] = json.dumps(json.loads(os.environ[name]) | changes)
assert try_to_load_from_cache("org/llama", "config.json") is None, "it is of the user's older commit"
assert os.listdir(snapshot_download("org/llama", local_files_only=True)) == ["original"]
print("found", file=sys.stderr)
snapshot_download("org/llama", local_files_only=True, allow_patterns="*")"""
    errors = machine.start(URL, "--", *by_name(code)).communicate()[1]
    assert "Error: Chainload's copy of org/llama" in errors.partition("found\nTraceback")[2]


def test_a_copy_that_has_gone_leaves_no_empty_tree_to_be_taken_for_it(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    code = """import json, os, sys
for name in (it for it in list(os.environ) if it.startswith("_CHAINLOAD_HUB_")):
    os.environ[name] = json.dumps(json.loads(os.environ[name]) | {"directory": "/dev/null/gone"})
os.mkdir(snapshot_download("org/llama", allow_patterns="none") + "/pooling")
print("made", file=sys.stderr)
snapshot_download("org/llama", local_files_only=True)"""
    errors = machine.start(URL, "--", *by_name(code)).communicate()[1]
    assert "Error: Chainload's copy of org/llama" in errors.partition("made\nTraceback")[2]


def test_the_name_may_be_in_other_letters(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    hub.renamed["ORG/Llama"] = "org/llama"
    assert machine.python(WEIGHTS.replace("org/llama", "ORG/Llama")).startswith("/dev/shm/")


def test_a_job_that_has_only_the_commands_variables_is_as_without_us(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    variables = dict(it.split("=", 1) for it in machine.run(URL, "--", "env", "-0").split("\0") if it)
    assert subprocess.check_output(by_name(WEIGHTS), env=variables, text=True).startswith(str(machine.cache))


def test_a_worker_gets_our_copy_and_so_does_a_run_inside_another(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    hub.push("org/draft", checkpoint())
    worker = by_name(WEIGHTS + "\n" + WEIGHTS.replace("llama", "draft"))
    inner = [BINARY, "run", "hf://org/draft", "--", *by_name(f"import subprocess; subprocess.run({worker})")]
    assert [it[:9] for it in machine.run(URL, "--", *inner).splitlines()] == ["/dev/shm/"] * 2


def test_the_users_sitecustomize_runs_and_none_is_made_up(hub: Hub, machine: Machine) -> None:
    hub.push("org/llama", checkpoint())
    (own := machine.home / "own").mkdir()
    code = (
        "import sys; print(getattr(sys.modules.get('sitecustomize'), '__file__', None), '' in sys.path[1:])"
    )
    plain = subprocess.check_output([sys.executable, "-c", code], text=True)
    output, errors = machine.start(URL, "--", sys.executable, "-c", code, PYTHONPATH="").communicate()
    assert output == plain and "Error" not in errors
    (own / "sitecustomize.py").write_text("print('mine')")
    lines = machine.run(URL, "--", *by_name(f"{code}\n{WEIGHTS}"), PYTHONPATH=str(own)).splitlines()
    assert lines[:2] == ["mine", f"{own}/sitecustomize.py False"] and lines[2].startswith("/dev/shm/")


@pytest.mark.parametrize(
    "python", [["-I", "-c", ""], ["-c", "import huggingface_hub as it; it.__version__ = '3.0.0'"]]
)
def test_a_client_that_we_cannot_reach_or_do_not_know_is_as_without_us(
    hub: Hub, machine: Machine, python: list[str]
) -> None:
    hub.push("org/llama", files := checkpoint())
    machine.run(
        URL, "--", sys.executable, *python[:-1], f"{python[-1]}\nfrom huggingface_hub import *\n{WEIGHTS}"
    )
    assert own_main() == files["model.safetensors"]


@pytest.mark.parametrize("flags", [[], ["--upload"]])
def test_a_fleets_readers_load_by_name_with_no_home(
    hub: Hub, machine: Machine, cluster: Cluster, flags: Any
) -> None:
    commit = hub.push("org/llama", checkpoint())
    cluster.index(URL, *flags)
    words = [f"--socket={cluster.add_agent().socket}", "--", *by_name(WEIGHTS)]
    assert machine.run(URL, *words).startswith(str(cluster.dir))
    homeless = {"XDG_CACHE_HOME": "/dev/null/cache", "TMPDIR": str(machine.home)}
    assert machine.run(f"{URL}@{commit}", *words, **homeless).startswith(str(cluster.dir))
