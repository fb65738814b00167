import os
import ssl
import subprocess
from pathlib import Path
from urllib.parse import unquote

import pytest
from checks import BAD_REQUEST, DENIED, assert_fails, checkpoint, load, load_on_a_fleet, size
from conftest import Cluster
from server import Server, ranged


@pytest.fixture
def site(cluster, tmp_path, monkeypatch):
    """The cluster's store, behind TLS from a private CA, for whoever shows `site.wanted`."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    script = f"""{new} -subj /CN=ca -keyout ca.key -out ca.pem &&
        {new} -subj /CN=site -keyout key.pem -out cert.pem -CA ca.pem -CAkey ca.key \
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"""
    subprocess.run(script, shell=True, cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))

    def answer(exchange):
        if exchange.headers.get("Authorization") != site.wanted:
            return 401, {}, b""
        if site.moved_to:
            return 307, {"Location": site.moved_to + exchange.path}, b""
        return serve(exchange)

    def serve(exchange):
        path = Path(f"{cluster.store}{unquote(exchange.path)}")
        return ranged(exchange, path.read_bytes()) if path.is_file() else (404, {}, b"")

    with Server(answer, tls) as site, Server(serve, tls) as site.mirror:
        site.wanted, site.moved_to = "Bearer first", None
        yield site


def test_a_fleet_reads_one_copy_with_a_bearer_token(cluster, site, monkeypatch):
    files = checkpoint()
    ref = cluster.publish("m", files)
    monkeypatch.setenv("CHAINLOAD_STORE_TOKEN", "first")
    assert load_on_a_fleet(cluster, ref, store=site.url) == [files] * 4
    assert site.file_bytes() == size(files)


def test_a_token_file_is_replaced_without_a_restart(cluster, site, monkeypatch, tmp_path):
    files = checkpoint()
    ref = cluster.publish("m", files)
    (tmp_path / "token").write_text("first\n")
    monkeypatch.setenv("CHAINLOAD_STORE_TOKEN_FILE", str(tmp_path / "token"))
    agent = cluster.add_agent(store=site.url)
    assert load(agent, ref) == files
    agent.command("evict", ref, check=True)
    site.wanted = "Bearer second"
    (tmp_path / "token").write_text("second\n")
    assert load(agent, ref) == files


def test_a_password_in_the_url_is_sent_but_not_to_where_the_store_redirects(cluster, site):
    files = checkpoint()
    ref = cluster.publish("m", files)
    site.wanted, site.moved_to = "Basic bWU6cEBzcw==", site.mirror.url
    assert load(cluster.add_agent(store=f"https://me:p%40ss@{site.host}"), ref) == files
    assert site.mirror.log and not any("Authorization" in exchange.headers for exchange in site.mirror.log)


def test_a_credential_is_never_ignored_or_shown(cluster, site):
    def resolve(store, **variables):
        process = cluster.command("resolve", "m:prod", "--store", store, env=os.environ | variables)
        assert "hunter2" not in process.stderr
        return process

    assert_fails(resolve(site.url, CHAINLOAD_STORE_TOKEN="hunter2"), DENIED, "credentials")
    assert_fails(resolve(f"https://me:hunter2@{site.host}"), DENIED, "credentials")
    assert_fails(
        resolve(f"https://me:hunter2@{site.host}", CHAINLOAD_STORE_TOKEN="t"), BAD_REQUEST, "not both"
    )
    assert_fails(resolve(site.url, CHAINLOAD_STORE_TOKEN_FILE="/absent"), BAD_REQUEST, "/absent")
    assert_fails(resolve("s3://me:hunter2@bucket"), BAD_REQUEST, "would be ignored")
    assert_fails(resolve(cluster.store, CHAINLOAD_STORE_TOKEN="hunter2"), BAD_REQUEST, "would be ignored")


def test_a_buckets_ca_may_be_named_as_for_aws(cluster: Cluster, site: Server, tmp_path: Path) -> None:
    words = ["resolve", "m:prod", "--store", f"s3://bucket?endpoint={site.url}&skip_signature=true"]
    env = {"PATH": os.environ["PATH"]}
    assert_fails(cluster.command(*words, env=env), 1, "UnknownIssuer", "SSL_CERT_FILE")
    assert_fails(cluster.command(*words, env=env | {"AWS_CA_BUNDLE": tmp_path / "ca.pem"}), DENIED, "401")
