"""Against a registry that lies, changes its logins, or holds layers that are not what they seem."""

import base64
import bz2
import gzip
import io
import json
import lzma
import os
import tarfile
from subprocess import CompletedProcess

import pytest
from checks import BAD_DATA, BAD_REQUEST, DENIED, NO_SUCH_VERSION, assert_fails, load
from checks import agents_log_in as agents_log_in
from conftest import Cluster
from server import Server, ranged
from test_oci import ORAS_FILE, archive, digest, log_in
from test_whole import HARMED

FILES = {name: name.encode() * 100_000 for name in "abc"}


class Registry(Server):
    def __init__(self):
        super().__init__(self.answer)
        self.layers, self.forged, self.login = [], None, None
        self.edit = lambda manifest: manifest
        self.artifact = f"oci://{self.host}/m:1"

    def answer(self, exchange):
        if self.login:
            if "Authorization" not in exchange.headers:
                return 401, {"WWW-Authenticate": 'Basic realm="models"'}, b""
            if base64.b64decode(exchange.headers["Authorization"].split()[1]).decode() != self.login:
                return 403, {}, b""
        if "/manifests/" in exchange.path:
            return 200, {}, self.edit({"layers": [describe(*layer) for layer in self.layers]})
        [content] = [content for _, content in self.layers if exchange.path.endswith(digest(content))]
        honest = ranged(exchange, content)
        return ranged(exchange, self.forged) if self.forged and len(honest[2]) < len(content) else honest


def describe(title, content):
    annotations = {"org.opencontainers.image.title": title} if title else {}
    return {
        "mediaType": ORAS_FILE,
        "digest": digest(content),
        "size": len(content),
        "annotations": annotations,
    }


@pytest.fixture
def registry(tmp_path, monkeypatch):
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    with Registry() as registry:
        yield registry


@pytest.mark.parametrize("forged", [{"b": FILES["a"], "a": FILES["b"]}, {}], ids=["swapped", "emptied"])
def test_forged_headers_do_not_choose_an_archives_files(registry, cluster, forged):
    registry.layers = [(None, archive(FILES)), ("config.json", b"{}")]
    assert cluster.index(registry.artifact) == cluster.publish("m", FILES | {"config.json": b"{}"})
    registry.forged = archive(forged).ljust(len(archive(FILES)), b"\0")
    assert_fails(cluster.try_index(registry.artifact), BAD_DATA, "checksum")


def test_forged_first_bytes_do_not_pass_an_archive_off_as_a_file(registry, cluster):
    registry.layers, registry.forged = [("model.bin", archive(FILES))], bytes(100_000)
    assert_fails(cluster.try_index(registry.artifact), BAD_DATA, "checksum")


def sparse_archive():
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w", format=tarfile.PAX_FORMAT) as tar:
        entry = tarfile.TarInfo("GNUSparseFile.1/a")
        entry.pax_headers = {"GNU.sparse.major": "1", "GNU.sparse.name": "a", "GNU.sparse.realsize": "9"}
        tar.addfile(entry)
    return packed.getvalue()


def folder(size):
    entry = tarfile.TarInfo("d")
    entry.type, entry.size = tarfile.DIRTYPE, size
    return entry.tobuf()


def entry_of(kind: bytes, name: str, content: bytes = b"") -> bytes:
    entry = tarfile.TarInfo(name)
    entry.type, entry.size = kind, len(content)
    return entry.tobuf(tarfile.GNU_FORMAT) + content + bytes(-len(content) % 512)


def named_twice(second):
    """Unpackers differ on which name wins."""
    first = tarfile.TarInfo("a")
    first.pax_headers = {"path": "b", "pbth": "c"} if second == "pax" else {"path": "b"}
    packed = first.tobuf(tarfile.PAX_FORMAT).replace(b"pbth", b"path")
    long_name = tarfile.TarInfo("c" * 101).tobuf(tarfile.GNU_FORMAT)[:-512] if second == "gnu" else b""
    return long_name + packed + bytes(1024)


def sized_twice():
    """By the second size, the file takes in the one that follows."""
    entry = tarfile.TarInfo("a")
    entry.pax_headers = {"size": "0", "sjze": "1024"}
    return entry.tobuf(tarfile.PAX_FORMAT).replace(b"sjze", b"size") + archive({"b": b"2"})


SKIPPED_FRAME = b"\x50\x2a\x4d\x18\x04" + bytes(7)
MISLEADING = {
    "sparse": ([(None, sparse_archive())], "sparse"),
    "whiteout": ([(None, archive(FILES)), (None, archive({".wh.a": b""}))], "deletes files"),
    "two tars": ([(None, archive({"a": b"1"}) + archive({"b": b"2"}))], "more follows"),
    "blank header": (
        [(None, archive({"a": b"1"})[:-512] + bytes(512) + archive({"b": b"2"})[512:])],
        "more follows",
    ),
    "sized folder": ([(None, folder(1024) + archive({"a": b"1"})), ("b", b"2")], "folder that has a size"),
    "sized link": ([(None, entry_of(b"2", "l", entry_of(b"0", "b")) + archive(FILES))], "that has a size"),
    "Solaris": ([(None, entry_of(b"X", "x", b"13 path=real\n") + archive(FILES))], "unpackers differ"),
    "a name, then a global header": (
        [(None, entry_of(b"L", "l", b"long") + entry_of(b"g", "g") + archive(FILES))],
        "unpackers differ",
    ),
    "two PAX names": ([(None, named_twice("pax"))], "two names"),
    "a GNU and a PAX name": ([(None, named_twice("gnu"))], "two names"),
    "two PAX sizes": ([(None, sized_twice())], "two sizes"),
    "folder over a file": ([("d", b"1"), (None, folder(0) + archive({"a": b"1"}))], "a file and a folder"),
    "zeros": ([("checkpoint.tar", bytes(2048)), ("b", b"2")], "has no entries"),
    "pzstd": ([("model.zst", SKIPPED_FRAME + b"\x28\xb5\x2f\xfd")], "compressed"),
    "bzip2 -1": ([("model", bz2.compress(archive(FILES), 1))], "compressed"),
    "gzip": ([("model.gz", gzip.compress(archive(FILES)))], "compressed"),
    "xz": ([("model.xz", lzma.compress(archive(FILES)))], "compressed"),
    "unknown": ([("model.tar.br", b"no signature")], "packed"),
}


@pytest.mark.parametrize("form", MISLEADING)
def test_a_layer_that_would_be_unpacked_otherwise_is_refused(registry, cluster, form):
    registry.layers, phrase = MISLEADING[form]
    assert_fails(cluster.try_index(registry.artifact), BAD_REQUEST, phrase)


def test_a_folder_of_the_oldest_format_is_no_file(registry: Registry, cluster: Cluster) -> None:
    registry.layers = [(None, entry_of(b"\0", "empty/") + archive(FILES))]
    assert cluster.index(registry.artifact) == cluster.publish("m", FILES)


@pytest.mark.parametrize("flags", [[], ["--exclude=w.bin"]])
def test_a_file_whose_labels_give_it_two_names_is_refused(registry, cluster, flags):
    def edit(manifest):
        manifest["layers"][0]["annotations"]["org.cncf.model.filepath"] = "vae/w.bin"
        manifest["layers"][0]["mediaType"] = "application/vnd.cncf.model.weight.v1.raw"
        return manifest

    registry.layers, registry.edit = [("w.bin", b"weights"), ("b", b"2")], edit
    assert_fails(cluster.try_index(registry.artifact, *flags), BAD_REQUEST, "two names")


def test_a_config_that_is_named_as_a_file_is_taken_as_oras_takes_it(registry, cluster):
    registry.layers = [("config.json", b"{}"), ("w", b"weights")]
    registry.edit = lambda manifest: {"config": manifest["layers"].pop(0), **manifest}
    assert cluster.index(registry.artifact) == cluster.publish("m", dict(registry.layers))


@pytest.mark.parametrize("size", [0, 100, 100_000])
def test_a_gzipped_file_that_is_no_archive_stays_as_it_is(registry, cluster, size):
    packed = io.BytesIO()
    with gzip.GzipFile("vocab.txt", "w", fileobj=packed) as file:
        file.write(os.urandom(size))
    registry.layers = [("vocab.txt.gz", packed.getvalue())]
    assert cluster.index(registry.artifact) == cluster.publish("m", dict(registry.layers))


def test_a_login_that_is_refused_with_403_is_renewed(registry, cluster):
    registry.layers, agent = [("w", b"weights")], cluster.add_agent()
    for registry.login in ["me:first", "me:second"]:
        log_in(registry.host, registry.login)
        ref = cluster.index(registry.artifact)
        assert load(agent, ref) == {"w": b"weights"}
        agent.command("evict", ref, check=True)


def test_an_archive_that_lacks_a_shard_is_refused(registry: Registry, cluster: Cluster) -> None:
    for phrase, files in HARMED.items():
        registry.layers = [(None, archive(files))]
        assert_fails(cluster.try_index(registry.artifact), BAD_DATA, phrase)


@pytest.mark.parametrize("place", ["DOCKER_AUTH_CONFIG", "containers/auth.json"])
def test_a_login_is_found_where_podman_or_ci_leaves_it(
    registry: Registry, cluster: Cluster, monkeypatch: pytest.MonkeyPatch, place: str
) -> None:
    def publish_with(entry: dict[str, str]) -> CompletedProcess[str]:
        other = {"auth": base64.b64encode(b"other:word").decode()}
        text = json.dumps({"auths": {registry.host: other, f"{registry.host}/m": entry}})
        monkeypatch.setenv(place, text) if place.isupper() else (cluster.dir / place).write_text(text)
        return cluster.try_index(registry.artifact)

    registry.layers, registry.login = [("w", b"weights")], "me:right"
    (cluster.dir / "containers").mkdir()
    for name, value in {"DOCKER_CONFIG": "", "HOME": cluster.dir, "XDG_RUNTIME_DIR": cluster.dir}.items():
        monkeypatch.setenv(name, str(value))
    assert publish_with({"username": "me", "password": "right"}).returncode == 0
    assert_fails(publish_with({"username": "me", "password": "wrong"}), DENIED, place)
    assert_fails(publish_with({"registrytoken": "token"}), DENIED, place, "registrytoken")


def test_an_index_stands_for_its_only_image(registry: Registry, cluster: Cluster) -> None:
    registry.layers = [("w", b"weights")]
    image = describe(None, json.dumps({"layers": [describe(*registry.layers[0])]}).encode())
    other = describe(None, b"other")
    attestation = other | {"annotations": {"vnd.docker.reference.type": "attestation-manifest"}}

    def publish(*manifests: object) -> CompletedProcess[str]:
        index = {"manifests": manifests}
        with Server(lambda it: (200, {}, index) if it.path.endswith("/1") else registry.answer(it)) as front:
            return cluster.try_index(f"oci://{front.host}/m:1")

    assert publish(image, attestation).stdout.strip() == cluster.index(registry.artifact)
    assert_fails(publish(image, other), BAD_REQUEST, "is an index", image["digest"])
    assert_fails(publish(other), NO_SUCH_VERSION, "the registry answers")
