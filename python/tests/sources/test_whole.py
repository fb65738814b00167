"""`publish` and `tag` vouch only for what can be served, wherever the files come from."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from subprocess import CompletedProcess

import numpy
import pytest
import safetensors.numpy
from bucket import Bucket
from checks import BAD_DATA, NO_SUCH_VERSION, assert_fails
from conftest import Cluster
from server import Server

FIRST, SECOND = (f"model-0000{it}-of-00002.safetensors" for it in (1, 2))
INDEX = "model.safetensors.index.json"
WHOLE = {it: safetensors.numpy.save({it: numpy.arange(5000)}) for it in (FIRST, SECOND)}
WHOLE[INDEX] = json.dumps({"weight_map": {FIRST: FIRST, SECOND: SECOND}}).encode()
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 40000\n" % 7
HARMED = {
    "missing": {path: it for path, it in WHOLE.items() if path != SECOND},
    "cut short": WHOLE | {SECOND: WHOLE[SECOND][:-1]},
    "git lfs pull": WHOLE | {SECOND: POINTER},
}


def write(folder: Path, files: dict[str, bytes]) -> Path:
    for path, content in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(content)
    return folder


def tag(cluster: Cluster, ref: str, *flags: str) -> CompletedProcess[str]:
    return cluster.command("tag", ref, "prod", "--store", cluster.store, *flags)


@pytest.mark.parametrize("harm", HARMED)
@pytest.mark.parametrize("source", ["directory", "upload", "bucket"])
def test_an_unfinished_checkpoint_is_refused_unless_allowed(cluster: Cluster, source: str, harm: str) -> None:
    with Bucket({f"m/{path}": it for path, it in HARMED[harm].items()}) as bucket:
        store = bucket.store if source == "bucket" else cluster.store
        folder = write(cluster.store / "m", HARMED[harm])
        words = [folder, "--upload"] if source == "upload" else ["m"]
        assert_fails(cluster.try_index(*words, store=store), BAD_DATA, SECOND, harm, "--allow-incomplete")
        assert list(cluster.store.iterdir()) == [folder] and len(bucket.objects) == len(HARMED[harm])

        words = ["tag", cluster.index(*words, "--allow-incomplete", store=store), "prod", "--store", store]
        assert_fails(cluster.command(*words), BAD_DATA, SECOND, harm)
        cluster.command(*words, "--allow-incomplete", check=True)


def test_only_the_chosen_files_are_judged(cluster: Cluster) -> None:
    write(cluster.store / "m", WHOLE | {"pytorch_model.bin": POINTER})
    assert_fails(cluster.try_index("m"), BAD_DATA, "pytorch_model.bin")
    assert_fails(cluster.try_index("m", "--exclude=*.bin,*00002-of-*"), BAD_DATA, SECOND)
    assert "WARN" not in cluster.try_index("m", "--exclude=*.bin").stderr
    assert cluster.index("m", "--exclude=*.bin") == cluster.index(
        "m", "--exclude=*.bin", "--allow-incomplete"
    )


def test_a_stale_index_and_a_second_format_only_get_warnings(cluster: Cluster) -> None:
    write(
        cluster.store / "m", {INDEX: WHOLE[INDEX], "model.safetensors": WHOLE[FIRST], "m.onnx": b"x" * 40000}
    )
    assert_fails(cluster.try_index("m"), 0, "stale", "m.onnx", "--exclude")


def test_a_zip_is_whole_only_with_its_end(cluster: Cluster) -> None:
    numpy.savez(cluster.store / "w.npz", w=numpy.arange(50000))
    cluster.index("w.npz")
    (cluster.store / "w.npz").write_bytes((cluster.store / "w.npz").read_bytes()[:-1])
    assert_fails(cluster.try_index("w.npz"), BAD_DATA, "w.npz is cut short")


def test_a_download_that_has_yet_to_give_any_weights_is_refused(cluster: Cluster) -> None:
    write(cluster.store / "m", {"config.json": b"{}", ".cache/huggingface/download/a.b.incomplete": b"x"})
    assert_fails(cluster.try_index("m"), BAD_DATA, "unfinished download")
    write(cluster.store / "m", WHOLE)
    assert_fails(cluster.try_index("m"), 0, "unfinished download")


@pytest.mark.parametrize(
    ("phrase", "harm"),
    [
        ("missing", Path.unlink),
        ("shorter", lambda file: file.write_bytes(b"weight")),
        ("changed", lambda file: file.write_bytes(b"another")),
        ("link", lambda file: file.unlink() or file.symlink_to("nowhere")),
    ],
)
def test_a_version_is_tagged_only_while_some_place_has_its_files(
    cluster: Cluster, phrase: str, harm: Callable[[Path], object]
) -> None:
    ref = cluster.publish("m", {"empty": b"", "w": b"weights"})
    shutil.copytree(cluster.store / "m", cluster.store / "copy")
    assert cluster.index("copy") == ref
    harm(cluster.store / "copy/w")
    assert cluster.command("tag", ref, "old", "--store", cluster.store).returncode == 0
    shutil.rmtree(cluster.store / "m")
    assert_fails(tag(cluster, ref), BAD_DATA, "copy/w", phrase)
    assert_fails(cluster.command("resolve", "m:prod", "--store", cluster.store), NO_SUCH_VERSION)
    assert tag(cluster, ref, "--allow-incomplete").returncode == 0


def test_an_index_with_no_weights_beside_it_is_refused_unless_they_were_left_out(cluster: Cluster) -> None:
    write(cluster.store / "m", {f"unet/{INDEX}": WHOLE[INDEX], "vae/model.safetensors": WHOLE[FIRST]})
    assert_fails(cluster.try_index("m"), BAD_DATA, f"unet/{FIRST}", "missing")
    write(cluster.store / "m/unet", WHOLE)
    assert tag(cluster, cluster.index("m", "--include=*.json")).returncode == 0


def test_an_onnx_file_needs_all_of_its_graph(cluster: Cluster) -> None:
    whole = b"\x08\x07\x12\x07pytorch\x3a\x80\x40" + bytes(8192)
    write(cluster.store, {"whole.onnx": whole, "cut.onnx": whole[:-1]})
    cluster.index("whole.onnx")
    assert_fails(cluster.try_index("cut.onnx"), BAD_DATA, "cut.onnx is cut short")


def test_a_login_that_may_not_read_weights_cannot_tag_a_version_that_has_moved(cluster: Cluster) -> None:
    with Bucket({"old/w": b"weights", "new/w": b"weights"}) as bucket:
        [ref] = {cluster.index(it, store=bucket.store) for it in ("old", "new")}
        del bucket.objects["old/w"]
        with Server(lambda it: (403, {}, b"") if "/new/" in it.path else bucket.answer(it)) as gateway:
            store = bucket.store.replace(bucket.url, gateway.url)
            assert_fails(cluster.command("tag", ref, "prod", "--store", store), 77, "may be gone")


@pytest.mark.parametrize("number", ["nan", "inf", "-inf"])
def test_an_index_counts_though_it_has_a_number_that_only_python_writes(
    cluster: Cluster, number: str
) -> None:
    last = "NaN-Infinity.safetensors"
    index = json.dumps({"metadata": {'"\\': float(number)}, "weight_map": {FIRST: FIRST, SECOND: last}})
    write(cluster.store / "m", {INDEX: index.encode(), FIRST: WHOLE[FIRST]})
    assert_fails(cluster.try_index("m"), BAD_DATA, last, "missing")
    write(cluster.store / "m", {last: WHOLE[SECOND]})
    assert "WARN" not in cluster.try_index("m").stderr
    write(cluster.store / "m", {INDEX: index[: index.index("}") - 1].encode()})
    assert_fails(cluster.try_index("m"), BAD_DATA, f"{INDEX} is cut short")


def test_an_index_that_names_an_absent_tensor_is_refused(cluster: Cluster) -> None:
    index = json.loads(WHOLE[INDEX])
    index["weight_map"]["lost"] = FIRST
    write(cluster.store / "m", WHOLE | {INDEX: json.dumps(index).encode()})
    assert_fails(cluster.try_index("m"), BAD_DATA, '"lost"')


@pytest.mark.parametrize(
    "name", ["pytorch_model.bin", "flax_model.msgpack", "protocol-2.pkl", "protocol-5.pkl"]
)
def test_a_cut_pickle_or_msgpack_file_is_refused(cluster: Cluster, name: str) -> None:
    whole = (Path(__file__).parents[3] / "crates/store/tests/fixtures/walked" / name).read_bytes()
    cluster.publish("m", {name: whole})
    (cluster.store / "m" / name).write_bytes(whole[:-1])
    assert_fails(cluster.try_index("m"), BAD_DATA, f"{name} is cut short")
