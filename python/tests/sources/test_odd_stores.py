"""A store that is absent, silent, unusual or hostile ends in a load, or in a clear error."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from urllib.parse import unquote

import pytest
from bucket import Bucket
from checks import BAD_DATA, BAD_REQUEST, DENIED, assert_fails, checkpoint, hanging, load
from conftest import BINARY, Cluster, known_bug, wait_until
from server import Exchange, Server, served

import chainload


@pytest.fixture(autouse=True)
def no_login_of_this_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")


def test_a_folders_marker_is_no_file_and_an_empty_file_is_no_marker(cluster):
    files = {"w": b"weights", "empty": b""}
    markers = dict.fromkeys(["m/", "m/logs/", "new/"], b"")
    with Bucket(markers | {f"m/{name}": content for name, content in files.items()}) as bucket:
        assert cluster.index("m", store=bucket.store) == cluster.publish("m", files)
        assert_fails(cluster.try_index("new", store=bucket.store), BAD_REQUEST, "no files")


def test_a_silent_connection_to_a_bucket_is_given_up_and_the_command_goes_on(cluster):
    ref, over = cluster.publish("m", {"w": b"weights"}), threading.Event()
    cluster.dir.chmod(0o755)
    files = {
        str(it.relative_to(cluster.store)): it.read_bytes() for it in cluster.store.rglob("*") if it.is_file()
    }

    def outcome(words):
        first = iter([True])

        def ignore_first_listing_or_write(exchange):
            if (exchange.method == "PUT" or "list-type" in exchange.path) and next(first, False):
                over.wait()

        with Bucket(dict(files), ignore_first_listing_or_write) as bucket:
            return cluster.command(*words, "--store", bucket.store, timeout=90).returncode

    commands = [["tag", ref, "prod"], ["versions"], ["resolve", ref[:14]], ["publish", "m", "--name=m"]]
    commands.append(["publish", cluster.store / "m", "--name=m", "--upload"])
    with ThreadPoolExecutor(len(commands)) as pool:
        assert list(pool.map(outcome, commands)) == [0] * len(commands)
    over.set()


ODD_HEADERS = {
    "streamed": lambda _: {"Transfer-Encoding": "chunked"},
    "odd date": lambda _: {"Last-Modified": "yesterday", "Content-Disposition": "inline; filename=\xe9"},
    "unknown size": lambda headers: {name: re.sub(r"/\d+", "/*", it) for name, it in headers.items()},
}


@pytest.mark.parametrize("oddity", ODD_HEADERS)
def test_a_web_server_needs_only_the_right_bytes(cluster, oddity):
    def answer(exchange):
        status, headers, body = served(exchange, cluster.store)
        return status, headers | ODD_HEADERS[oddity](headers) if status < 300 else headers, body

    files = checkpoint()
    ref = cluster.publish("m", files)
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    with Server(answer) as server:
        assert cluster.command("resolve", "m:prod", "--store", server.url).stdout.strip() == ref
        assert load(cluster.add_agent(store=server.url), ref) == files


@pytest.mark.parametrize(
    ("status", "phrase"), [(400, "refuses"), (451, "refuses"), (301, "refuses"), (206, "Range")]
)
def test_an_answer_that_will_never_do_fails_the_load(cluster, status, phrase):
    def answer(exchange):
        return (status, {}, b"") if "Range" in exchange.headers else served(exchange, cluster.store)

    ref = cluster.publish("m", {"w": b"weights"})
    with Server(answer) as server, pytest.raises(chainload.BadSource, match=phrase):
        chainload.open(ref, socket=cluster.add_agent(store=server.url).socket, timeout=30)


@pytest.mark.parametrize(
    ("who", "code"),
    [("login", "Throttling"), ("login", "IDPCommunicationError"), ("bucket", "KMS.ThrottlingException")],
)
def test_a_passing_trouble_that_aws_reports_with_400_fails_no_load(cluster, monkeypatch, who, code):
    keys = {"AccessKeyId": "a", "SecretAccessKey": "b", "Token": "c", "Expiration": "2200-01-01T00:00:00Z"}
    (token := cluster.dir / "token").write_text("secret")
    with Bucket({"m/w": b"weights"}) as bucket:
        ref, refusals = cluster.index("m", store=bucket.store), iter(range(4))

        def answer(exchange):
            is_login = exchange.path == "/login"
            if is_login == (who == "login") and next(refusals, None) is not None:
                return 400, {}, f"<Error><Code>{code}</Code></Error>".encode()
            return (200, {}, keys) if is_login else bucket.answer(exchange)

        with Server(answer) as aws:
            monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(token))
            monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{aws.url}/login")
            assert load(cluster.add_agent(store=f"s3://bucket?endpoint={aws.url}"), ref) == {"w": b"weights"}


def test_a_read_whose_first_byte_is_late_is_not_made_twice(cluster):
    ref, asked, again = cluster.publish("m", {"w": b"weights"}), [], threading.Event()

    def answer(exchange):
        if "Range" in exchange.headers:
            asked.append(exchange)
            again.set() if len(asked) > 1 else again.wait(50)
        return served(exchange, cluster.store)

    with Server(answer) as server:
        assert load(cluster.add_agent(store=server.url), ref) == {"w": b"weights"}
    with known_bug("P14a", "read twice"):
        assert len(asked) == 1, "the chunk was read twice"


def test_a_short_digest_waits_for_a_store_that_is_not_mounted_yet(cluster):
    short, late = cluster.publish("m", {"w": b"weights"})[:14], cluster.dir / "late"
    agent = cluster.add_agent(store=late)
    assert_fails(cluster.command("resolve", short, "--store", late), 1, "is not a directory")
    assert agent.command("run", short, "--timeout=2", "--", "true").returncode == 124

    def mount(progress):
        if "is not a directory" in (progress.waiting_for or "") and not late.exists():
            late.symlink_to(cluster.store)

    with chainload.open(short, socket=agent.socket, timeout=60, on_progress=mount) as model:
        assert (model.path / "w").read_bytes() == b"weights"


def test_a_mount_point_with_nothing_on_it_is_named_as_the_cause(cluster):
    ref, point = cluster.publish("m", {"w": b"weights"}), cluster.dir / "point"
    point.mkdir()
    agent = cluster.add_agent(store=point)
    assert_fails(cluster.command("resolve", "m:prod", "--store", point), 1, "is empty")
    assert_fails(cluster.command("tag", ref, "prod", "--store", point), 1, "is empty")
    timed_out = agent.command("run", ref, "--timeout=10", "--", "true", stderr=subprocess.PIPE)
    assert timed_out.returncode == 124 and "is empty" in timed_out.stderr
    assert "is empty" in agent.command("doctor").stdout
    assert "is empty" in cluster.command("versions", "--store", point).stderr

    def mount(progress):
        if "is empty" in (progress.waiting_for or "") and not any(point.iterdir()):
            cluster.store.rename(point)

    with chainload.open(ref[:14], socket=agent.socket, timeout=60, on_progress=mount) as model:
        assert (model.path / "w").read_bytes() == b"weights"


def test_a_stores_token_file_that_hangs_does_not_stop_the_agent(cluster, monkeypatch):
    ref, token = cluster.publish("m", {"w": b"weights"}), cluster.dir / "token"
    other = cluster.publish("other", {"w": b"other"})
    token.write_text("secret")
    monkeypatch.setenv("CHAINLOAD_STORE_TOKEN_FILE", str(token))
    with Server(lambda exchange: served(exchange, cluster.store)) as server:
        agent = cluster.add_agent(store=server.url)
        load(agent, ref)
        with hanging(token, lambda: agent.spawn("run", other, "--", "true")):
            assert load(agent, ref) == {"w": b"weights"}


def test_a_workloads_token_file_that_hangs_does_not_stop_the_agent(cluster, monkeypatch):
    token = cluster.dir / "token"
    monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(token))
    monkeypatch.setenv("AWS_ROLE_ARN", "role")
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", "https://127.0.0.1:1")
    with hanging(
        token,
        lambda: cluster.add_agent(store="s3://bucket?endpoint=http://127.0.0.1:1").spawn(
            "run", f"m@{0:064}", "--", "true"
        ),
    ):
        assert cluster.agents[0].command("ls", timeout=60).returncode == 0


def test_a_workload_logs_in_with_its_token_file(cluster, monkeypatch):
    (token := cluster.dir / "token").write_text("secret")
    keys = {
        "AccessKeyId": "granted",
        "SecretAccessKey": "key",
        "Token": "t",
        "Expiration": "2200-01-01T00:00:00Z",
    }
    with Server(lambda _: (200, {}, keys)) as logins, Bucket({"m/w": b"weights"}) as bucket:
        monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(token))
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", logins.url)
        store = f"s3://bucket?endpoint={bucket.url}"
        ref = cluster.index("m", "--manifests-guarded", store=store)
        assert load(cluster.add_agent(store=store), ref) == {"w": b"weights"}
        assert all("granted" in exchange.headers["Authorization"] for exchange in bucket.log)


def test_large_manifests_share_one_allowance_of_memory(cluster):
    sound, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    digests = [f"{number:064}" for number in range(8)]
    for digest in digests:
        with (cluster.store / ".chainload/manifests" / digest).open("wb") as manifest:
            manifest.truncate(200 << 20)
    loads = [agent.spawn("run", f"m@{digest}", "--", "true", stderr=subprocess.DEVNULL) for digest in digests]
    assert load(agent, sound) == {"w": b"weights"}
    assert [it.wait() for it in loads] == [BAD_DATA] * len(loads)
    peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{agent.process.pid}/status").read_text())[1]
    assert int(peak_kib) < 800 << 10


@pytest.mark.parametrize("junk", [b"junk", bytes(20), b"x" * 9000], ids=["text", "zeros", "long"])
def test_a_tag_with_every_file_damaged_is_not_taken_for_absent(cluster: Cluster, junk: bytes) -> None:
    ref, store = cluster.publish("m", {"w": b"weights"}), ["--store", cluster.store]
    cluster.command("tag", ref, "prod", *store, check=True)
    for path in (cluster.store / ".chainload/tags").iterdir():
        path.write_bytes(junk)
    assert_fails(cluster.command("versions", *store), 1, "prod", "damaged")
    assert "damaged" in cluster.command("gc", "--keep=0", "--without-fleet", *store).stderr
    cluster.command("tag", ref, "prod", *store, check=True)
    assert cluster.command("resolve", "m:prod", *store).stdout.strip() == ref


@pytest.mark.parametrize(
    ("junk", "lacking"),
    [*product([b"junk", bytes(20), b"x" * 9000], ["404", "403", "a page"]), (None, "404"), (None, "a page")],
    ids=lambda it: str(it)[:9],
)
def test_over_plain_http_a_damaged_tag_is_neither_absent_nor_stale(
    cluster: Cluster, junk: bytes | None, lacking: str
) -> None:
    refs, tags = [], cluster.store / ".chainload/tags"
    for name in ["old", "new"]:
        (cluster.store / name).write_text(name)
        refs.append(cluster.index(name))
    for ref in refs:
        cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    (tags / "m@prod@moves").write_text("1\n")  # As when its write lands late.
    damaged: set[str] = set()

    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        status, headers, body = served(exchange, cluster.store)
        if status == 404:
            return (int(lacking), {}, b"") if lacking.isdigit() else (200, {}, f"No {exchange.path}".encode())
        if junk is None and unquote(exchange.path).rpartition("/")[2] in damaged:
            return 403, {}, b""
        return status, headers, body

    def resolve_after_damage_to(*paths: Path) -> subprocess.CompletedProcess[str]:
        for path in paths:
            damaged.add(path.name) if junk is None else path.write_bytes(junk)
        return cluster.command("resolve", "m:prod", "--store", web.url)

    with Server(answer) as web:
        found = resolve_after_damage_to(tags / "m@prod@moves@2.taken")
        if lacking == "403":
            assert_fails(found, DENIED, "404")
        else:
            assert found.stdout.strip() == refs[1]
        failure = (
            (DENIED,)
            if junk is None
            else (BAD_DATA, "damaged")
            if len(junk) > 4096
            else (BAD_REQUEST, "damaged")
        )
        failure = (DENIED,) if lacking == "403" else failure
        assert_fails(resolve_after_damage_to(*tags.iterdir()), *failure)
        if junk:
            for path in tags.glob("m@prod@moves@*"):
                path.unlink()
            assert_fails(resolve_after_damage_to(), *failure)


def test_a_damaged_tag_or_record_is_named_and_hides_no_other_version(cluster):
    sound, damaged = (cluster.publish(name, {"w": b"weights"}) for name in ["sound", "damaged"])
    cluster.command("tag", sound, "prod", "--store", cluster.store, check=True)
    for entry in ["tags/sound@old", f"versions/{damaged}"]:
        (cluster.store / ".chainload" / entry).write_text("")
    listed = cluster.command("versions", "--store", cluster.store)
    assert sound in listed.stdout and "prod" in listed.stdout
    assert_fails(listed, 1, "not whole", "sound:old", damaged)
    assert cluster.command("versions", "--json", "--store", cluster.store).returncode == 1


@pytest.mark.parametrize(
    ("line", "phrase"),
    [
        ('etcd = "http://me:hunter2@127.0.0.1:1"', "--etcd-user"),
        ('etcd = "me:hunter2@127.0.0.1:1"', "--etcd-user"),
        ('store = "http://me:hunter2@127.0.0.1:1', "line 2"),
    ],
)
def test_a_password_in_the_settings_is_never_shown(cluster, line, phrase):
    (config := cluster.dir / "config").write_text(f'listen = "127.0.0.1:0"\n{line}\n')
    places = [f"--{name}={cluster.dir / name}" for name in ["socket", "ram-dir", "state-dir", "store"]]
    flags = [*places, "--ram-size=1MB", "--secret-file", cluster.secret, "--config", config]
    ended = cluster.command("agent", *flags, timeout=30)
    assert phrase in ended.stdout + ended.stderr and "hunter2" not in ended.stdout + ended.stderr


@pytest.mark.parametrize("part", ["manifests", "versions", "tags"])
def test_an_answer_with_no_length_that_is_cut_short_is_tried_again(cluster, part):
    ref, cuts = cluster.publish("m", {"w": b"weights"}), iter(range(4))
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)

    def answer(exchange):
        status, headers, body = served(exchange, cluster.store)
        is_cut = f"/{part}/" in exchange.path and next(cuts, None) is not None
        return status, headers | {"Connection": "close"}, body[: len(body) // 2] if is_cut else body

    with Server(answer) as server:
        assert cluster.command("resolve", "m:prod", "--store", server.url).stdout.strip() == ref
        assert load(cluster.add_agent(store=server.url), ref) == {"w": b"weights"}
        (cluster.store / ".chainload/tags/m@prod@moves@1").write_text("cut")
        assert_fails(cluster.command("resolve", "m:prod", "--store", server.url), BAD_REQUEST, "damaged")


def test_a_login_that_is_not_found_is_not_taken_for_a_tag_that_is_not(cluster, monkeypatch):
    (token := cluster.dir / "token").write_text("secret")
    with Server(lambda _: (404, {}, b"")) as aws:
        monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(token))
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{aws.url}/login")
        outcome = cluster.command("resolve", "m:prod", "--store", f"s3://bucket?endpoint={aws.url}")
    assert_fails(outcome, DENIED, "credentials", "404")


@pytest.mark.parametrize("fault", ["none", "late listing", "flipped bit"])
def test_an_upload_that_does_not_read_back_is_not_published(cluster, fault):
    files = {"a.so": bytes(600_000), "a/b": b"x", "a-": b"", "b.so": b"more"}
    cluster.dir.chmod(0o755)
    ref = cluster.publish("m", files)

    def answer(exchange):
        status, headers, body = bucket.answer(exchange)
        if fault == "late listing" and "list-type" in exchange.path:
            body = re.sub(rb"<Contents><Key>[^<]*/b.so</Key>.*?</Contents>", b"", body)
        return status, headers, b"mord" if fault == "flipped bit" and body == b"more" else body

    with Bucket({}) as bucket, Server(answer) as gateway:
        store = bucket.store.replace(bucket.url, gateway.url)
        outcome = cluster.try_index(cluster.store / "m", "--upload", store=store)
        if fault == "none":
            assert outcome.stdout.split()[-1] == ref
        else:
            assert_fails(outcome, 1, "does not read back")
            assert not any("/versions/" in it for it in bucket.objects)


def move_all(source, target):
    target.mkdir(exist_ok=True)
    for entry in list(source.iterdir()):
        entry.rename(target / entry.name)


def test_a_store_that_is_unmounted_in_mid_load_is_waited_for(cluster):
    weights, away = os.urandom(30_000_000), cluster.dir / "away"
    ref, later = cluster.publish("m", {"w": weights}), cluster.publish("later", {"w": b"later"})
    agent = cluster.add_agent(max_storage_rate="1MB")

    def unmount(progress):
        if progress.held_bytes and not away.exists():
            # No read may find it half gone.
            agent.process.send_signal(signal.SIGSTOP)
            os.waitpid(agent.process.pid, os.WUNTRACED)
            move_all(cluster.store, away)
            agent.process.send_signal(signal.SIGCONT)
            assert agent.command("run", later, "--timeout", "15", "--", "true").returncode == 124
            assert "is empty" in agent.command("status").stdout
            move_all(away, cluster.store)

    with chainload.open(ref, socket=agent.socket, on_progress=unmount) as model:
        assert away.exists() and (model.path / "w").read_bytes() == weights
    chainload.open(later, socket=agent.socket).close()


def test_so_is_one_that_is_unmounted_before_the_agent_has_read_it(cluster):
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    move_all(cluster.store, cluster.dir / "away")
    load = agent.spawn("run", ref, "--", "true")
    while "is empty" not in agent.command("status").stdout:
        assert load.poll() is None, "the load has failed"
    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    move_all(cluster.dir / "away", cluster.store)
    agent.process.send_signal(signal.SIGCONT)
    assert load.wait() == 0


@pytest.mark.parametrize("strays", [[], ["NOT_MOUNTED"]])
def test_so_is_one_that_has_not_been_mounted_since_the_agent_started(cluster, strays):
    ref = cluster.publish("m", {"w": b"weights"})
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    move_all(cluster.store, cluster.dir / "away")
    for name in strays:
        (cluster.store / name).touch()
    agent = cluster.add_agent()
    runs = [agent.spawn("run", it, "--timeout=15", "--", "true") for it in (ref, ref[:14], "m:prod")]
    assert [it.wait() for it in runs] == [124] * 3
    load, mistyped = (agent.spawn("run", it, "--", "true") for it in (ref, "m@" + "0" * 64))
    wait_until(lambda: agent.command("status", "--json").stdout.count("has no .chainload/") >= 2)
    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    move_all(cluster.dir / "away", cluster.store)
    agent.process.send_signal(signal.SIGCONT)
    assert (load.wait(), mistyped.wait()) == (0, 66)


def test_a_mount_may_come_during_the_first_try(cluster):
    ref, point = cluster.publish("m", {"w": b"weights"}), cluster.dir / "point"
    (bare := cluster.dir / "bare").mkdir()
    for _ in range(2):
        cluster.add_agent(store=bare)
    point.mkdir()
    agent = cluster.add_agent(store=point)
    time.sleep(3)  # Asking its peers is what makes the try last.
    load = agent.spawn("run", ref, "--timeout=100", "--", "true")
    time.sleep(0.8)
    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    move_all(cluster.store, point)
    agent.process.send_signal(signal.SIGCONT)
    assert load.wait() == 0


def test_a_bad_source_fails_a_node_that_has_no_store(cluster):
    ref = cluster.publish("m", {"w": b"weights"})
    (empty := cluster.dir / "empty").mkdir()
    cluster.add_agent()
    agent, sound = cluster.add_agent(store=empty), cluster.publish("sound", {"v": b"sound"})
    agent.command("run", sound, "--timeout=100", "--", "true", check=True)
    next(cluster.store.rglob("w")).write_bytes(b"changed")
    assert agent.command("run", ref, "--timeout=100", "--", "true").returncode == 1


def mount(cluster: Cluster) -> None:
    for name in "m", ".chainload":
        (cluster.dir / "away" / name).rename(cluster.store / name)


@pytest.mark.parametrize("peers", [0, 2])
def test_the_rest_of_a_version_waits_for_a_store_that_has_not_been_mounted(cluster, peers):
    ref, agent = (
        cluster.publish("m", {"a": os.urandom(9 << 20), "b": os.urandom(9 << 20)}),
        cluster.add_agent(),
    )
    agent.command("run", ref, "--only=a", "--", "true", check=True)
    agent.kill()
    move_all(cluster.store, cluster.dir / "away")
    for _ in range(peers):
        cluster.add_agent()
    agent.start()
    load = agent.spawn("run", ref, "--timeout=100", "--", "true", stderr=subprocess.PIPE)
    assert any("check --store, and the mount" in line and "waiting" in line for line in load.stderr)
    mount(cluster)
    assert load.wait() == 0


@pytest.mark.parametrize("has_stray_file", [False, True])
@pytest.mark.parametrize("case", ["prefetch", "prefetch a tag", "prefetch a cached version", "pin a tag"])
def test_prefetch_and_pin_wait_for_such_a_store_too(
    cluster: Cluster, case: str, has_stray_file: bool
) -> None:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    if "prefetch" not in case or "cached" in case:
        agent.command("run", ref, "--", "true", check=True)
    agent.kill()
    move_all(cluster.store, cluster.dir / "away")
    if has_stray_file:
        (cluster.store / "not-mounted").touch()
    agent.start()
    name = "m:prod" if "tag" in case else ref
    command = agent.spawn(case.split()[0], name, stderr=subprocess.PIPE)
    if "cached" not in case:
        assert "waiting for storage" in command.stderr.readline()
        mount(cluster)
    assert command.wait() == 0


def test_pin_does_not_wait_for_ever_for_a_mount(cluster: Cluster) -> None:
    assert cluster.add_agent().spawn("pin", "m:prod").wait(timeout=100) == 124


def test_a_mistyped_prefetch_waits_for_the_mount_and_is_then_refused(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    agent.command("run", ref, "--", "true", check=True)
    agent.kill()
    move_all(cluster.store, cluster.dir / "away")
    agent.start()
    command = agent.spawn("prefetch", f"typo{ref}", "--detach", stderr=subprocess.PIPE)
    assert "waiting for storage" in command.stderr.readline()
    mount(cluster)
    assert command.wait() == 66
    assert json.loads(agent.command("status", "--json").stdout)["rollouts"] == []


@pytest.mark.parametrize("folder", ["versions", "tags"])
def test_versions_leaves_out_nothing_that_it_cannot_look_at(cluster, folder):
    ref = cluster.publish("m", {"w": b"weights"})
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    # Its entries are listed, but any look at one fails, as under an I/O error.
    (cluster.store / ".chainload" / folder).chmod(0o600)
    powerless = [] if os.geteuid() else ["setpriv", "--inh-caps=-all", "--bounding-set=-all"]
    argv = [*powerless, BINARY, "versions", "--store", cluster.store]
    listed = subprocess.run(argv, capture_output=True, text=True)
    (cluster.store / ".chainload" / folder).chmod(0o700)
    assert_fails(listed, DENIED, folder)
