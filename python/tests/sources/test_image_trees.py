"""An image's version is the tree that its layers make, or the image is refused."""

import io
import tarfile

import pytest
import test_layers
from checks import BAD_REQUEST, assert_fails

registry = test_layers.registry
both_ways = pytest.mark.parametrize("flags", [[], ["--upload"]], ids=["in place", "uploaded"])


def layer(entries):
    """Bytes make a file, text a link, and `None` a folder."""
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as tar:
        for name, content in entries.items():
            entry = tarfile.TarInfo(name)
            if isinstance(content, bytes):
                entry.size = len(content)
            else:
                entry.type, entry.linkname = (tarfile.SYMTYPE, content) if content else (tarfile.DIRTYPE, "")
            tar.addfile(entry, io.BytesIO(content) if entry.size else None)
    return None, packed.getvalue()


@both_ways
@pytest.mark.parametrize(
    "later",
    [
        *({name: b"new"} for name in ["/models/w", ".//models/./w", "x/../models/w", "../models/w"]),
        {"models": "elsewhere"},
        {"models": b"a file"},
        {"opt/link": "../models", "opt/link/w": b"new"},
        {"a": "/b", "b": "models", "a/w": b"new"},
        {"/models/.wh.w": b""},
        {"/.wh.models": b""},
    ],
    ids=str,
)
def test_a_file_that_a_later_layer_displaces_is_not_published(registry, cluster, later, flags):
    registry.layers = [layer({"models/w": b"old"}), layer(later)]
    assert_fails(cluster.try_index(registry.artifact, "--include=models/*", *flags), BAD_REQUEST, "models")


@both_ways
def test_paths_count_from_the_images_root_and_other_files_may_change(registry, cluster, flags):
    system = layer({"/": None, "usr/lib/a": b"1", "lib": "usr/lib", "models": "usr"})
    registry.layers = [system, layer({"lib/a": b"2", "/models": None, "/models/w": b"new"})]
    ref = cluster.index(registry.artifact, "--include=models/*", *flags)
    assert ref == cluster.publish("m", {"models/w": b"new"})


@both_ways
def test_a_path_that_no_system_could_hold_is_refused(registry, cluster, flags):
    registry.layers = [layer({"w": b"1", "a/" * 3000 + "x": b"1"})]
    assert_fails(cluster.try_index(registry.artifact, "--include=w", *flags), BAD_REQUEST, "4096")


@both_ways
def test_ollamas_repeated_layers_are_numbered(registry, cluster, flags):
    registry.layers = [(None, b"one"), (None, b"two")]
    kind = {"mediaType": "application/vnd.ollama.image.license"}
    registry.edit = lambda manifest: {"layers": [it | kind for it in manifest["layers"]]}
    files = {"license": b"one", "license-2": b"two"}
    assert cluster.index(registry.artifact, *flags) == cluster.publish("m", files)


def test_a_zip_that_is_named_as_a_tar_is_a_file(registry, cluster):
    files = {"model_best.pth.tar": b"PK\x03\x04" + bytes(600) + b"PK\x05\x06" + bytes(18)}
    registry.layers = list(files.items())
    assert cluster.index(registry.artifact) == cluster.publish("m", files)


def test_a_deletion_through_a_link_counts(registry, cluster):
    registry.layers = [layer({"models/w": b"old", "link": "models"}), layer({"link/.wh.w": b""})]
    refused = cluster.try_index(registry.artifact, "--include=models/*", "--upload")
    assert_fails(refused, BAD_REQUEST, "deletes models/w")
