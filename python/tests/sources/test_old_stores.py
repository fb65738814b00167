"""All that earlier releases stored still opens. `make-store` and `make-home` made the archives."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from checks import BAD_REQUEST, NO_SUCH_VERSION, assert_fails, load, read_folder
from conftest import Cluster
from hub import Hub
from test_first_run import Machine
from test_first_run import machine as machine
from test_hub import hub as hub
from test_tags import resolve, tag


def fill(cluster: Cluster, release: str) -> list[str]:
    """Adds what the store lacks, and gives the three steps of `m`."""
    archive = Path(__file__).parent / f"store-{release}.tar.gz"
    subprocess.run(["tar", "--skip-old-files", "-xmf", archive, "-C", cluster.store], check=True)
    return json.loads((cluster.store / "said.json").read_text())["refs"]


@pytest.mark.parametrize("release", ["a2ab202c", "55530738", "2571b83c"])
def test_a_store_is_listed_as_its_writer_listed_it_and_all_of_it_loads(
    cluster: Cluster, release: str
) -> None:
    refs, agent = fill(cluster, release), cluster.add_agent()
    listed = json.loads(cluster.command("versions", "--json", "--store", cluster.store, check=True).stdout)
    said = json.loads((cluster.store / "said.json").read_text())["versions"]
    assert len(said) == len(listed) == 4
    assert all(any(old.items() <= new.items() for new in listed) for old in said)
    assert sum("retired_unix_seconds" in it for it in listed) == (release != "a2ab202c")
    for step, ref in [(0, "copy" + refs[0][1:]), *enumerate(refs)]:
        assert load(agent, ref) == read_folder(cluster.store / str(step))
    assert resolve(cluster, cluster.store) == refs[2]
    tag(cluster, refs[0], cluster.store)
    moves = json.loads(cluster.command("tag-history", "m:prod", "--json", "--store", cluster.store).stdout)
    assert [refs.index(it["model"]) for it in moves] == ([0, 2] if release == "a2ab202c" else [0, 2, 1])


@pytest.mark.parametrize("release", ["55530738", "2571b83c"])
def test_urls_removals_packs_and_differences_hold(cluster: Cluster, release: str) -> None:
    refs, agent = fill(cluster, release), cluster.add_agent(sources="hf://nobody")
    assert resolve(cluster, cluster.store, "hf://org/m") == refs[2]
    assert_fails(cluster.command("resolve", "m:removed", "--store", cluster.store), NO_SUCH_VERSION)
    packs = cluster.store / ".chainload/packs"
    old = read_folder(packs)
    cluster.command("publish", refs[0], "--pack", "--packs-guarded", "--store", cluster.store, check=True)
    assert read_folder(packs) == old
    load(agent, refs[0])
    # Only its differences can give the last step now.
    last = read_folder(cluster.store / "2")
    shutil.rmtree(cluster.store / "2")
    shutil.rmtree(packs / refs[2][2:] / "floats-1")
    assert load(agent, refs[2]) == last


def test_filling_a_new_store_from_one_of_55530738_moves_no_tag(cluster: Cluster) -> None:
    tag(cluster, ref := cluster.publish("m", {"w": b"new"}), cluster.store)
    fill(cluster, "55530738")
    assert_fails(
        cluster.command("resolve", "m:prod", "--store", cluster.store), BAD_REQUEST, "in doubt", ref[2:]
    )
    tag(cluster, ref, cluster.store)
    assert resolve(cluster, cluster.store) == ref


def test_a_tag_that_2571b83c_moved_back_keeps_its_history(cluster: Cluster) -> None:
    refs = fill(cluster, "2571b83c")
    assert resolve(cluster, cluster.store, "m:back") == refs[1]
    moves = json.loads(cluster.command("tag-history", "m:back", "--json", "--store", cluster.store).stdout)
    assert [refs.index(it["model"]) for it in moves] == [1, 2, 1]


def test_a_users_own_store_of_2571b83c_spares_a_download(machine: Machine, hub: Hub) -> None:
    archive = Path(__file__).parent / "home-2571b83c.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", machine.home], check=True)
    assert machine.run("hf://org/m", "--", "cat", "{}/config.json", "{}/model.safetensors") == "{}weights"
    assert not hub.cdn.log
