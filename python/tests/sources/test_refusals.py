"""What is sound is accepted, and what can never work fails with its cause."""

import shutil
import tarfile
import time
from subprocess import PIPE

import pytest
import test_copying
from bucket import Bucket
from checks import BAD_DATA, DENIED, NO_SUCH_VERSION, assert_fails, load
from conftest import BINARY, Cluster, wait_until
from hub import Hub
from server import Exchange, Server, served

from chainload.vllm import prove

hub, registry = test_copying.hub, test_copying.registry
FILES = {"w": b"weights"}


def run_with_answer(cluster, answer, *flags):
    ref = cluster.publish("m", FILES)
    with Server(lambda it: answer if it.path == "/m/w" else served(it, cluster.store)) as store:
        return cluster.add_agent(store=store.url).command(
            "run", ref, *flags, "--", "cat", "{}/w", stderr=PIPE
        )


def test_a_whole_file_may_come_as_a_plain_answer(cluster):
    assert run_with_answer(cluster, (200, {}, b"weights")).stdout == "weights"


def test_an_archived_file_fails_the_load(cluster):
    assert_fails(run_with_answer(cluster, (409, {}, b"BlobArchived"), "--timeout=60"), BAD_DATA, "409")


def test_a_denied_file_is_not_called_bad_data(cluster):
    code = run_with_answer(cluster, (403, {}, b"")).returncode
    assert code == DENIED, f"it exited with {code}"


def test_each_of_many_denied_versions_is_called_denied(cluster: Cluster) -> None:
    refs = [cluster.publish(f"m{n}", {"w": b"weights %d" % n}) for n in range(40)]
    with Server(lambda it: (403, {}, b"") if it.path.endswith("/w") else served(it, cluster.store)) as store:
        agent = cluster.add_agent(store=store.url)
        loads = [agent.spawn("run", ref, "--", "true") for ref in refs]
        assert {it.wait(120) for it in loads} == {DENIED}


def test_a_cached_digest_loads_only_under_a_name_that_it_has(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    assert load(agent, ref) == FILES
    assert agent.command("run", "other" + ref, "--", "true").returncode == NO_SUCH_VERSION
    assert load(agent, cluster.index("m", name="otherm")) == FILES


def test_a_node_with_no_store_refuses_a_wrong_name(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    assert load(agent, ref) == FILES
    second = cluster.index("m", name="second")
    away = cluster.store.rename(cluster.dir / "away")
    agent.kill()
    agent.start()
    assert load(agent, ref) == FILES
    unverified = [agent.spawn("run", it, "--", "true") for it in (second, "other" + ref)]
    waited = agent.command("run", "other" + ref, "--timeout=3", "--", "true", stderr=PIPE)
    assert waited.returncode, "it loaded"
    assert "storage" in waited.stderr
    away.rename(cluster.store)
    assert [it.wait(60) for it in unverified] == [0, NO_SUCH_VERSION]


def test_peers_give_a_version_only_under_a_name_that_it_has(cluster: Cluster) -> None:
    ref, holder, other = cluster.publish("m", FILES), cluster.add_agent(), cluster.add_agent()
    assert load(holder, ref) == FILES
    wait_until(lambda: other.command("status").stdout.startswith("2 nodes"))
    cluster.store.rename(cluster.dir / "away")
    code = other.command("run", "other" + ref, "--timeout=30", "--", "true").returncode
    assert load(other, ref) == FILES
    assert code, "it loaded"


def test_a_peer_that_verified_a_name_earlier_answers_for_a_store_that_is_down(cluster: Cluster) -> None:
    ref, holder, warm = cluster.publish("m", FILES), cluster.add_agent(), cluster.add_agent()
    assert load(warm, ref) == FILES
    second = cluster.index("m", name="second")
    assert load(holder, second) == FILES
    cluster.store.rename(cluster.dir / "away")
    holder.kill()
    holder.start()
    assert load(warm, second) == FILES


def test_a_name_that_nobody_confirmed_is_not_vouched_for_to_a_peer(cluster: Cluster) -> None:
    ref, misled, other = cluster.publish("m", FILES), cluster.add_agent(), cluster.add_agent()
    assert load(misled, ref) == load(other, ref) == FILES
    wait_until(lambda: other.command("status").stdout.startswith("2 nodes"))
    away = cluster.store.rename(cluster.dir / "away")
    misled.command("run", "other" + ref, "--timeout=30", "--", "true")
    away.rename(cluster.store)
    wait_until(lambda: other.command("run", "absent:tag", "--", "true").returncode == NO_SUCH_VERSION)
    assert other.command("run", "other" + ref, "--", "true").returncode == NO_SUCH_VERSION


def test_a_short_digest_in_a_store_that_denies_the_agent_is_called_denied(cluster: Cluster) -> None:
    with Bucket({}) as bucket, Server(lambda _: (403, {}, b"")) as gateway:
        agent = cluster.add_agent(store=bucket.store.replace(bucket.url, gateway.url))
        assert_fails(agent.command("run", "m@" + "1" * 12, "--", "true", stderr=PIPE), DENIED, "whole digest")


def test_a_writer_of_the_store_cannot_use_an_agents_token_by_default(hub, cluster, monkeypatch):
    hub.push("org/secret", FILES)
    hub.private.add("org/secret")
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    ref = cluster.index("hf://org/secret")
    assert_fails(cluster.add_agent().command("run", ref, "--", "true", stderr=PIPE), BAD_DATA, "--sources")
    assert load(cluster.add_agent(sources="hf://org"), ref) == FILES


def test_a_key_that_is_refused_is_read_again(cluster, monkeypatch):
    keys = cluster.dir / "keys"
    for name, value in {
        "SHARED_CREDENTIALS_FILE": keys,
        "EC2_METADATA_DISABLED": "true",
        "PROFILE": "p",
    }.items():
        monkeypatch.setenv(f"AWS_{name}", str(value))

    def answer(exchange):
        key = exchange.headers["Authorization"].split("Credential=")[1].split("/")[0]
        return bucket.answer(exchange) if key in keys.read_text() else (403, {}, b"InvalidAccessKeyId")

    with Bucket({"a/w": b"1", "b/w": b"2"}) as bucket, Server(answer) as gateway:
        keys.write_text("[p]\naws_access_key_id=FIRST\naws_secret_access_key=s\n")
        first, second = (cluster.index(it, store=bucket.store) for it in "ab")
        agent = cluster.add_agent(store=f"s3://bucket?endpoint={gateway.url}")
        assert load(agent, first) == {"w": b"1"}
        keys.write_text(keys.read_text().replace("FIRST", "SECOND"))
        assert_fails(agent.command("run", second, "--", "true", stderr=PIPE), 0)


def test_an_attribute_with_a_line_feed_spoils_no_layer(registry, cluster):
    entry = tarfile.TarInfo("w")
    entry.pax_headers = {"SCHILY.xattr.user.note": "two\nlines"}
    registry.layers = [(None, entry.tobuf(tarfile.PAX_FORMAT) + bytes(1024))]
    assert_fails(cluster.try_index(registry.artifact), 0)


def test_a_base_whose_files_have_gone_hides_no_published_version(cluster):
    base = cluster.publish("a", {"w": b"1" * 9999})
    cluster.publish("b", {"w": b"2" * 9999})
    (cluster.store / "a/w").unlink()
    assert cluster.try_index("b", f"--base={base}", "--packs-guarded").stdout.startswith("m@"), (
        "it is not printed"
    )


def test_an_upload_of_a_private_source_is_private(hub, cluster, monkeypatch):
    hub.push("org/secret", FILES)
    hub.private.add("org/secret")
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    cluster.command(
        "publish", "hf://org/secret", "--upload", "--name=m", "--store", cluster.store, umask=0o022
    )
    [copy] = cluster.store.glob("chainload-uploads/**/w")
    assert not copy.stat().st_mode & 0o004, "anyone may read it"


def test_filling_a_store_from_an_older_one_moves_no_url(hub, cluster):
    def release(content):
        hub.push("org/m", {"w": content})
        return cluster.index("hf://org/m", store=bucket.store)

    with Bucket({}) as bucket:
        release(b"1"), release(b"2")
        old, bucket.objects = bucket.objects, {}
        latest = release(b"3")
        bucket.objects = old | bucket.objects
        now = cluster.command("resolve", "hf://org/m", "--store", bucket.store, check=True).stdout.strip()
    assert now == latest, "it went back"


def test_a_warm_node_whose_mirror_lags_takes_a_peers_word_for_a_name(cluster: Cluster) -> None:
    ref = cluster.publish("m", FILES)
    warm = cluster.add_agent(store=shutil.copytree(cluster.store, cluster.dir / "mirror"))
    assert load(warm, ref) == FILES
    second = cluster.index("m", name="second")
    cluster.add_agent()
    wait_until(lambda: warm.command("run", second, "--", "true").returncode == 0)
    assert warm.command("run", "other" + ref, "--", "true").returncode == NO_SUCH_VERSION


def test_a_bucket_takes_a_proof(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("chainload._publishing.find_binary", lambda: BINARY)
    with Bucket({}) as bucket:
        assert prove._publish("proof", {"failure": None}, bucket.store).startswith("proof@")


def test_a_limit_on_strangers_fails_no_upload_that_has_a_login(
    hub: Hub, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    hub.push("org/m", FILES)
    limit = 429, {"Retry-After": "21600"}, b""
    with Server(lambda it: hub.answer(it) if "Authorization" in it.headers else limit) as gateway:
        monkeypatch.setenv("HF_ENDPOINT", gateway.url)
        monkeypatch.setenv("HF_TOKEN", "hf_member")
        assert_fails(cluster.try_index("hf://org/m", "--upload"), 0, "only you can read")


def test_a_version_whose_files_change_before_it_is_packed_is_not_printed(cluster: Cluster) -> None:
    def save(exchange: Exchange) -> None:
        if exchange.method == "PUT" and "/versions/" in exchange.path:
            files["a/w"] = b"2" * 9999

    with Bucket(files := {"a/w": b"1" * 9999}, save) as bucket:
        published = cluster.try_index("a", "--pack", "--packs-guarded", store=bucket.store)
    assert (published.returncode, published.stdout) == (BAD_DATA, "")


def test_a_denied_node_waits_for_a_slow_lenders_word_on_a_name(cluster: Cluster) -> None:
    def slowly(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        time.sleep(3.5 * ("/versions/" in exchange.path))
        return served(exchange, cluster.store)

    ref = cluster.publish("m", FILES)
    with Server(slowly) as slow, Server(lambda _: (403, {}, b"")) as denying:
        cluster.add_agent(store=slow.url)
        denied = cluster.add_agent(store=denying.url)
        wait_until(lambda: denied.command("status").stdout.startswith("2 nodes"))
        assert load(denied, ref) == FILES
