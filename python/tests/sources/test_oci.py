"""Against the real `docker-registry`, filled by the real ORAS client."""

import base64
import hashlib
import io
import json
import os
import re
import tarfile
import urllib.request
from contextlib import chdir, contextmanager
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import oras.client
import pytest
from checks import (
    BAD_DATA,
    BAD_REQUEST,
    DENIED,
    NO_SUCH_VERSION,
    assert_fails,
    checkpoint,
    free_port,
    load,
    load_on_a_fleet,
    service,
    size,
)
from checks import agents_log_in as agents_log_in
from conftest import Cluster, wait_until
from server import Exchange, Server

import chainload

# The user `me`, with the password `secret`.
HTPASSWD = "me:$2b$04$3rjGOO5lb5CIRdHynpThjeHLbNX64xybtzHUKr8bWIkf5LEAXNbeW"
MODELPACK = "application/vnd.cncf.model.weight.v1"
ORAS_FILE = "application/vnd.oci.image.layer.v1.tar"


class Registry:
    def __init__(self, directory):
        self.dir, self.log = directory, directory / "log"

    @contextmanager
    def running(self, **settings):
        port = free_port()
        self.host = f"127.0.0.1:{port}"
        storage = {"filesystem": {"rootdirectory": str(self.dir / "data")}}
        config = {"version": 0.1, "storage": storage, "http": {"addr": self.host}, **settings}
        (self.dir / "config").write_text(json.dumps(config))
        with service(["docker-registry", "serve", self.dir / "config"], port, self.log):
            yield self

    def push_files(self, files):
        (self.dir / "files").mkdir(exist_ok=True)
        with chdir(self.dir / "files"):
            titles = {}
            for number, (path, content) in enumerate(files.items()):
                (self.dir / "files" / str(number)).write_bytes(content)
                titles[str(number)] = {"org.opencontainers.image.title": path}
            (self.dir / "titles").write_text(json.dumps(titles))
            pushed = oras.client.OrasClient(insecure=True).push(
                f"{self.host}/models/llama:v1", files=list(titles), annotation_file=str(self.dir / "titles")
            )
        return pushed.headers["Docker-Content-Digest"]

    def push_layers(self, layers):
        """Each is a media type, annotations and bytes."""
        config, *layers = (
            self.upload(*it) for it in [("application/vnd.cncf.model.config.v1+json", {}, b"{}"), *layers]
        )
        kind = "application/vnd.oci.image.manifest.v1+json"
        manifest = {"schemaVersion": 2, "mediaType": kind, "config": config, "layers": layers}
        self.send(
            "PUT", f"http://{self.host}/v2/models/llama/manifests/v1", json.dumps(manifest).encode(), kind
        )

    def upload(self, kind, annotations, content):
        place = self.send("POST", f"http://{self.host}/v2/models/llama/blobs/uploads/", b"")["Location"]
        self.send("PUT", f"{place}&digest={digest(content)}", content)
        return {
            "mediaType": kind,
            "digest": digest(content),
            "size": len(content),
            "annotations": annotations,
        }

    def send(self, method, url, body, kind="application/octet-stream"):
        with urllib.request.urlopen(
            urllib.request.Request(url, body, {"Content-Type": kind}, method=method)
        ) as answer:
            return answer.headers

    def blob(self, content):
        [path] = self.dir.glob(f"data/**/blobs/sha256/*/{digest(content)[7:]}/data")
        return path

    def served_bytes(self):
        """From its own access log."""
        return sum(map(int, re.findall(r'"GET /v2/\S+/blobs/\S+ HTTP/1.1" 206 (\d+)', self.log.read_text())))


def digest(content):
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def archive(files, mode="w"):
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode=mode) as tar:
        for path, content in files.items():
            entry = tarfile.TarInfo(f"./{path}")
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))
    return packed.getvalue()


@pytest.fixture
def registry(tmp_path, monkeypatch):
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    with Registry(tmp_path).running() as registry:
        yield registry


def log_in(host, login="me:secret", **more):
    entry = {"auth": base64.b64encode(login.encode()).decode(), **more}
    with open(f"{os.environ['DOCKER_CONFIG']}/config.json", "w") as config:
        json.dump({"auths": {host: entry}}, config)


def test_a_fleet_reads_one_copy_of_the_digest_that_was_published(registry, cluster):
    files = checkpoint(20_000_000)
    pushed = registry.push_files(files)
    ref = cluster.index(f"oci://{registry.host}/models/llama:v1")
    assert ref == cluster.publish("n", files).replace("n@", "m@"), (
        "a version does not depend on where it lies"
    )
    assert ref == cluster.index(f"oci://{registry.host}/models/llama@{pushed}")
    registry.push_files(checkpoint())

    before = registry.served_bytes()
    assert load_on_a_fleet(cluster, ref) == [files] * 4
    # Each agent asks for one byte of a blob, to learn where the rest is.
    assert 0.9 * size(files) < registry.served_bytes() - before <= size(files) + 4 * len(files)


def test_files_inside_uncompressed_archives_are_read_in_place(registry, cluster):
    packed = checkpoint(20_000_000) | {"deep/" * 30 + "empty": b"", "z": b"last"}
    raw = {"org.cncf.model.filepath": "raw.bin"}
    leftovers = {".cache/lock": b"x", "notes.md": os.urandom(20_000)}
    registry.push_layers(
        [(f"{MODELPACK}.tar", {}, archive(leftovers | packed)), (f"{MODELPACK}.raw", raw, b"raw")]
    )
    files = packed | {"raw.bin": b"raw"}
    in_store = cluster.publish("n", files).replace("n@", "m@")
    ref = cluster.index(f"oci://{registry.host}/models/llama:v1", "--exclude", "*.md")
    assert ref == in_store
    assert load(cluster.add_agent(), ref) == files
    assert registry.served_bytes() > 1.9 * size(files)


def test_an_outage_while_an_archive_is_indexed_is_waited_out(registry: Registry, cluster: Cluster) -> None:
    files, outage = checkpoint(20_000_000), list[float]()
    registry.push_layers([(f"{MODELPACK}.tar", {}, archive(files))])

    def forward(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        asked = {name: exchange.headers[name] for name in ["Accept", "Range"] if name in exchange.headers}
        if not asked.get("Range", "bytes=0-").startswith("bytes=0-"):
            outage.append(exchange.at)
            if exchange.at < outage[0] + 8:
                return 503, {}, b""
        request = urllib.request.Request(f"http://{registry.host}{exchange.path}", headers=asked)
        with urllib.request.urlopen(request) as answer:
            return answer.status, {}, answer.read()

    with Server(forward) as front:
        assert load(cluster.add_agent(), cluster.index(f"oci://{front.host}/models/llama:v1")) == files


def test_what_cannot_be_served_exactly_is_refused(registry, cluster):
    url = f"oci://{registry.host}/models/llama"
    assert_fails(cluster.try_index(f"{url}@{digest(b'')}"), NO_SUCH_VERSION, "does not have", "deleted")
    titled = {"org.opencontainers.image.title": "model"}
    for layer, phrase in [
        ((f"{MODELPACK}.tar+gzip", {}, archive(checkpoint(), "w:gz")), "is compressed"),
        ((f"{MODELPACK}.tar+gzip", titled, archive(checkpoint(), "w:gz")), "is compressed"),
        ((ORAS_FILE, titled, archive(checkpoint(), "w:gz")), "is compressed"),
        ((ORAS_FILE, titled, archive(checkpoint())), "is a tar with a file's name"),
        ((f"{MODELPACK}.raw", {}, b"nameless"), "has no file name"),
        ((f"{MODELPACK}.tar", {}, archive({"../escape": b"x"})), "has `..` in its path"),
        ((f"{MODELPACK}.tar", {}, archive(checkpoint())[:100_000]), "cannot index the archive"),
    ]:
        registry.push_layers([layer])
        assert_fails(cluster.try_index(f"{url}:v1"), BAD_REQUEST, phrase)

    files = checkpoint()
    registry.push_files(files)
    ref, weights = cluster.index(f"{url}:v1"), registry.blob(files["model.safetensors"])
    weights.write_bytes(weights.read_bytes()[:-8] + b"tampered")
    assert_fails(cluster.try_index(f"{url}:v1"), BAD_DATA, "checksum")
    weights.unlink()
    with pytest.raises(chainload.Error, match="deleted or replaced"):
        load(cluster.add_agent(), ref)


def test_a_password_comes_from_docker_login(registry, cluster):
    files = checkpoint()
    registry.push_files(files)
    (registry.dir / "users").write_text(HTPASSWD)
    with registry.running(auth={"htpasswd": {"realm": "models", "path": str(registry.dir / "users")}}):
        url = f"oci://{registry.host}/models/llama:v1"
        assert_fails(cluster.try_index(url), DENIED, "no credentials for", "docker login")
        log_in(registry.host, "me:wrong")
        assert_fails(cluster.try_index(url), DENIED, "does not accept the credentials")
        log_in(registry.host)
        assert load(cluster.add_agent(), cluster.index(url)) == files


@pytest.mark.parametrize(
    "login", [{}, {"login": "0:", "identitytoken": "lasting"}], ids=["password", "identity"]
)
def test_tokens_expire_blobs_redirect_and_rates_are_limited_as_at_public_registries(registry, cluster, login):
    """`docker-registry` does none of these by itself, so a front does them."""
    files, state = checkpoint(), {"token": "first", "is_limited": True}
    registry.push_files(files)

    def forward(exchange):
        asked = {name: exchange.headers[name] for name in ["Accept", "Range"] if name in exchange.headers}
        request = urllib.request.Request(
            f"http://{registry.host}{urlsplit(exchange.path).path}", headers=asked
        )
        with urllib.request.urlopen(request) as answer:
            return answer.status, {}, answer.read()

    def grant(exchange):
        fields = parse_qs(exchange.body.decode() or urlsplit(exchange.path).query)
        knows_password = exchange.headers.get("Authorization") == "Basic bWU6c2VjcmV0"
        is_known = knows_password or fields.get("refresh_token") == ["lasting"]
        is_scoped = (fields["scope"], fields["service"]) == (["repository:models/llama:pull"], ["front"])
        return (200, {}, {"access_token": state["token"]}) if is_known and is_scoped else (401, {}, b"")

    def guard(exchange):
        if state.pop("is_limited", False):
            return 429, {"Retry-After": "1"}, b""
        if exchange.headers.get("Authorization") != f"Bearer {state['token']}":
            return 401, {"WWW-Authenticate": f'Bearer realm="{tokens.url}/token",service="front"'}, b""
        if "/blobs/" in exchange.path:
            return 307, {"Location": f"{cdn.url}{exchange.path}?{state['token']}"}, b""
        return forward(exchange)

    def deliver(exchange):
        is_signed = exchange.path.endswith(state["token"]) and "Authorization" not in exchange.headers
        return forward(exchange) if is_signed else (403, {}, b"")

    with Server(grant) as tokens, Server(guard) as front, Server(deliver) as cdn:
        log_in(front.host, **login)
        ref, agent = cluster.index(f"oci://{front.host}/models/llama:v1"), cluster.add_agent()
        assert front.log[1].at - front.log[0].at >= 1
        assert load(agent, ref) == files
        agent.command("evict", ref, check=True)
        state["token"] = "second"
        assert load(agent, ref) == files
        assert [it.status for it in tokens.log] == [200, 401, 200, 200], (
            "publish, as a stranger too; two loads"
        )

        log_in(front.host, "me:wrong")
        assert_fails(cluster.try_index(f"oci://{front.host}/models/llama:v1"), DENIED, "does not accept")


def test_a_credential_helper_is_asked_and_one_that_hangs_holds_up_nobody(registry, cluster, monkeypatch):
    files, helper, calls = checkpoint(), registry.dir / "docker-credential-test", registry.dir / "calls"
    registry.push_files(files)
    (registry.dir / "users").write_text(HTPASSWD)
    (registry.dir / "config.json").write_text(json.dumps({"credsStore": "test"}))
    helper.write_text("""#!/bin/sh\ngrep -q 127 && echo '{"Username": "me", "Secret": "secret"}'""")
    helper.chmod(0o755)
    monkeypatch.setenv("PATH", f"{registry.dir}:{os.environ['PATH']}")
    with registry.running(auth={"htpasswd": {"realm": "models", "path": str(registry.dir / "users")}}):
        ref, agent = cluster.index(f"oci://{registry.host}/models/llama:v1"), cluster.add_agent()
        assert load(agent, ref) == files

        helper.write_text(f"#!/bin/sh\nsleep 100 & echo $! >> {calls}; wait")
        record = (cluster.store / ".chainload/versions" / ref).read_text()
        for n in range(8):
            other = cluster.publish(f"other{n}", {"config.json": b"%d" % n})
            (cluster.store / ".chainload/versions" / other).write_text(record.replace("llama", f"other{n}"))
            agent.spawn("run", other, "--", "true")
        wait_until(lambda: calls.exists() and len(calls.read_text().split()) >= 8)
        assert agent.command("ls", timeout=15).returncode == 0
        assert load(agent, cluster.publish("sound", {"a": b"a"})) == {"a": b"a"}
        first = Path(f"/proc/{calls.read_text().split()[0]}/cwd")
        wait_until(lambda: not first.exists())
