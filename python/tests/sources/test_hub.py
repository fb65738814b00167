import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from checks import (
    BAD_DATA,
    BAD_REQUEST,
    DENIED,
    NO_SUCH_VERSION,
    assert_fails,
    checkpoint,
    hanging,
    load,
    load_on_a_fleet,
    read_folder,
    size,
)
from checks import agents_log_in as agents_log_in
from conftest import Cluster, known_bug, wait_until
from hub import Hub, sha256
from server import Exchange, Server
from test_whole import HARMED

import chainload

# What `publish` reads of each weights file, to learn whether it is whole.
GLANCE_BYTES = 4096


@pytest.fixture
def hub(monkeypatch, tmp_path):
    hub = Hub()
    for inherited in [name for name in os.environ if name.startswith("HF_")]:
        monkeypatch.delenv(inherited)
    monkeypatch.setenv("HF_ENDPOINT", hub.site.url)
    monkeypatch.setenv("HF_HOME", str(tmp_path / "home"))
    monkeypatch.setenv("HF_TOKEN", "hf_member")
    with hub.site, hub.cdn:
        yield hub


def download(repo, folder):
    code = "import sys, huggingface_hub as hub; hub.snapshot_download(sys.argv[1], local_dir=sys.argv[2])"
    return subprocess.run([sys.executable, "-c", code, repo, folder], capture_output=True, text=True)


def test_the_real_client_and_we_get_the_same_version(hub, cluster):
    files = checkpoint() | {"empty": b""}
    hub.push("org/llama", files)
    hub.private.add("org/llama")
    downloaded = download("org/llama", cluster.store / "downloaded")
    assert downloaded.returncode == 0, downloaded.stderr
    found = read_folder(cluster.store / "downloaded")
    assert files.items() < found.items(), "the client leaves its .cache beside the files"
    assert cluster.index("downloaded") == cluster.index("hf://org/llama")


def test_publishing_from_the_hub_again_does_not_undo_a_download_into_the_store(hub, cluster):
    files = checkpoint()
    hub.push("org/llama", files)
    ref = cluster.publish("m", files)
    assert cluster.index("hf://org/llama") == ref
    hub.site.log.clear()
    assert load(cluster.add_agent(), ref) == files
    assert not hub.site.log


def test_a_fleet_reads_one_copy_of_the_commit_that_was_published(hub, cluster):
    files = checkpoint(20_000_000)
    hub.push("org/llama", checkpoint())
    hub.push("org/llama", files, branch="refs/pr/1")
    hub.gated.add("org/llama")
    ref = cluster.index("hf://org/llama@refs/pr/1")
    header_bytes = 8 + 256 * 1024
    assert hub.site.file_bytes() + hub.cdn.file_bytes() == size(files) + header_bytes + 2 * GLANCE_BYTES
    assert size(read_folder(cluster.store)) < 10_000, "the store gets no copy"

    hub.push("org/llama", checkpoint(), branch="refs/pr/1")
    hub.site.log.clear()
    hub.cdn.log.clear()
    assert load_on_a_fleet(cluster, ref) == [files] * 4
    assert hub.site.file_bytes() + hub.cdn.file_bytes() == size(files)
    assert len(hub.site.log) <= 4 * len(files) + 1 < len(hub.cdn.log), "a lookup serves a whole file"


def test_an_agent_with_a_wrong_token_loads_through_one_that_has_the_right_one(hub, cluster, monkeypatch):
    files = checkpoint()
    hub.push("org/llama", files)
    ref, trusted = cluster.index("hf://org/llama"), cluster.add_agent()
    monkeypatch.setenv("HF_TOKEN", "hf_wrong")
    refused = cluster.add_agent()
    while not refused.command("status").stdout.startswith("2 nodes"):
        time.sleep(0.02)
    assert load(refused, ref) == files
    assert any(exchange.status == 401 for exchange in hub.site.log)
    assert not trusted.command("ls", "--json").stdout.strip("[]\n"), "it only lent its access"


def test_only_the_chosen_files_are_read(hub, cluster):
    files = checkpoint()
    hub.push("org/llama", files)
    ref = cluster.index(
        "hf://org/llama", "--include", "*.json", "--include", "*.pth", "--exclude", "config.*x"
    )
    del files["model.safetensors"]
    # One byte shows that the model is public.
    assert hub.site.file_bytes() + hub.cdn.file_bytes() == size(files) + GLANCE_BYTES + 1
    assert load(cluster.add_agent(), ref) == files


def test_a_renamed_repository_and_an_expired_link_are_followed(hub, cluster):
    files = checkpoint()
    hub.renamed["old/llama"] = "new/llama"
    hub.push("new/llama", files)
    hub.private.add("new/llama")
    ref, agent = cluster.index("hf://old/llama"), cluster.add_agent()
    assert load(agent, ref) == files
    agent.command("evict", ref, check=True)
    hub.signature = "second"
    assert load(agent, ref) == files
    assert any(exchange.status == 403 for exchange in hub.cdn.log)


@pytest.mark.parametrize("nodes", [1, 8])
def test_a_fleet_looks_each_file_up_about_once(hub: Hub, cluster: Cluster, nodes: int) -> None:
    files = {f"{number}.bin": os.urandom(4 << 20) for number in range(8)}
    hub.push("org/llama", files)
    ref, agents = cluster.index("hf://org/llama"), [cluster.add_agent() for _ in range(nodes)]
    wait_until(lambda: all(it.command("status").stdout.startswith(f"{nodes} node") for it in agents))
    hub.site.log.clear()
    hub.delay = 0.1
    with ThreadPoolExecutor(nodes) as pool:
        assert all(pool.map(lambda agent: load(agent, ref) == files, agents))
    lookups = sum(exchange.status == 302 for exchange in hub.site.log)
    with known_bug("B27", "lookups for") if nodes > 1 else nullcontext():
        assert lookups <= 2 * len(files), f"{lookups} lookups for {len(files)} files"


def test_a_rate_limit_is_waited_out_in_silence(hub, cluster):
    files = checkpoint()
    hub.push("org/llama", files)
    hub.limited_until = time.monotonic() + 2
    published = cluster.try_index("hf://org/llama")
    assert published.returncode == 0 and "limits our rate" in published.stderr
    assert [exchange.status for exchange in hub.site.log].count(429) == 1

    agent = cluster.add_agent()
    hub.site.log.clear()
    hub.limited_until = time.monotonic() + 3
    assert load(agent, published.stdout.strip()) == files
    # Requests that were under way when the first was refused cannot be called back.
    assert 1 <= [exchange.status for exchange in hub.site.log].count(429) <= len(files)


@pytest.mark.parametrize(
    ("repo", "token", "code", "phrase", "real_error"),
    [
        ("org/open", "hf_wrong", DENIED, "does not accept the token", "Invalid credentials"),
        ("org/gated", "hf_stranger", DENIED, "is gated, and the token's account has no", "GatedRepoError"),
        ("org/gated", "", DENIED, "is gated, and there is no token", "GatedRepoError"),
        ("org/absent", "hf_member", NO_SUCH_VERSION, "does not exist", "RepositoryNotFoundError"),
        ("org/private", "", NO_SUCH_VERSION, "private and there is no token", "401 Unauthorized"),
    ],
)
def test_each_refusal_says_what_is_wrong(hub, cluster, monkeypatch, repo, token, code, phrase, real_error):
    for name in ["org/open", "org/gated", "org/private"]:
        hub.push(name, checkpoint(1000))
    hub.gated.add("org/gated")
    hub.private.add("org/private")
    monkeypatch.setenv("HF_TOKEN", token)
    assert_fails(cluster.try_index(f"hf://{repo}"), code, f"hf://{repo}", phrase)
    assert real_error in download(repo, cluster.dir / "downloaded").stderr
    assert not read_folder(cluster.store)


def test_the_token_that_hf_auth_login_saved_is_used(hub, cluster, monkeypatch, tmp_path):
    hub.push("org/llama", checkpoint(1000))
    hub.private.add("org/llama")
    monkeypatch.delenv("HF_TOKEN")
    (tmp_path / "home").mkdir()
    (tmp_path / "home/token").write_text("hf_member\n")
    cluster.index("hf://org/llama")


def test_a_revision_that_has_moved_fails_the_load_and_says_so(hub, cluster):
    commit = hub.push("org/llama", checkpoint())
    ref, agent = cluster.index("hf://org/llama@main"), cluster.add_agent()
    hub.push("org/llama", checkpoint())
    assert_fails(cluster.try_index("hf://org/llama@v2"), NO_SUCH_VERSION, "no branch, tag or commit `v2`")

    hub.ignores_revisions = True
    assert_fails(cluster.try_index(f"hf://org/llama@{commit}"), NO_SUCH_VERSION, "the revision has moved")
    with pytest.raises(chainload.Error, match="the revision has moved"):
        load(agent, ref)

    hub.ignores_revisions = False
    del hub.commits["org/llama", commit]
    with pytest.raises(chainload.Error, match=f"does not have commit {commit}"):
        load(cluster.add_agent(registry_dir=cluster.dir / "apart"), ref)


def test_a_file_that_the_hub_will_never_give_fails_the_load(hub, cluster):
    hub.push("org/llama", checkpoint())
    ref = cluster.index("hf://org/llama")
    hub.withheld = 451
    with pytest.raises(chainload.BadSource, match="451"):
        chainload.open(ref, socket=cluster.add_agent().socket, timeout=30)


def test_a_passing_trouble_of_the_bucket_behind_the_hub_fails_no_load(hub, cluster):
    hub.push("org/llama", checkpoint())
    ref = cluster.index("hf://org/llama")
    hub.troubles = ["RequestTimeout", "KMS.ThrottlingException"] * 4
    load(cluster.add_agent(), ref)
    assert not hub.troubles


def test_bytes_that_the_hub_does_not_vouch_for_are_not_published(hub, cluster):
    files = checkpoint()
    hub.push("org/llama", files)
    weights = files["model.safetensors"]
    hub.large_files[sha256(weights)] = weights[:-1] + bytes([weights[-1] ^ 1])
    assert_fails(cluster.try_index("hf://org/llama"), BAD_DATA, "model.safetensors", "checksum")
    assert not read_folder(cluster.store)


def test_an_agent_reads_only_the_sources_that_it_is_allowed(hub, cluster):
    hub.push("org/llama", checkpoint())
    ref = cluster.index("hf://org/llama")
    hub.site.log.clear()
    with pytest.raises(chainload.Error, match="--sources does not list it"):
        load(cluster.add_agent(sources="hf://other,oci://"), ref)
    assert not hub.site.log


@pytest.mark.parametrize("form", ["unquoted", "second header", "comma", "lost", "broken"])
def test_a_listing_of_several_pages_is_published_whole_or_not_at_all(hub, cluster, form):
    files, page = {f"shard-{number}": b"%d" % number for number in range(5)}, hub.page
    hub.push("org/llama", files)
    rewrite = {
        "unquoted": lambda link: link.replace('"', ""),
        "second header": lambda link: ["</>; rel=preconnect", link],
        "comma": lambda link: link.replace(">", "&more=a,b>"),
        "lost": lambda link: [],
        "broken": lambda link: link.replace("<", ""),
    }[form]

    def rewritten(*args):
        status, headers, body = page(*args)
        return status, {name: rewrite(link) for name, link in headers.items()}, body

    hub.page = rewritten
    if form in ["lost", "broken"]:
        assert_fails(cluster.try_index("hf://org/llama"), BAD_REQUEST, "the listing of")
    else:
        assert cluster.index("hf://org/llama") == cluster.publish("m", files)


def test_a_mirror_that_lists_only_the_top_folder_is_refused(hub, cluster):
    hub.push("org/llama", {"config.json": b"{}", "experts/w.bin": b"weights"})

    def answer(exchange):
        status, headers, body = hub.answer(exchange)
        if "/revision/" in exchange.path:
            del body["siblings"]
        elif "/tree/" in exchange.path:
            headers, body = {}, [it for it in body if "/" not in it["path"]]
        return status, headers, body

    with Server(answer) as mirror, pytest.MonkeyPatch.context() as patch:
        patch.setenv("HF_ENDPOINT", mirror.url)
        assert_fails(cluster.try_index("hf://org/llama"), BAD_REQUEST, "lacks what is in experts")


def test_a_token_file_that_hangs_holds_up_no_other_load(hub, cluster, monkeypatch, tmp_path):
    hub.push("org/llama", checkpoint(1000))
    ref, token = cluster.index("hf://org/llama"), tmp_path / "token"
    monkeypatch.delenv("HF_TOKEN")
    monkeypatch.setenv("HF_HOME", str(tmp_path))
    agent = cluster.add_agent()
    with hanging(token, lambda: agent.spawn("run", ref, "--", "true")):
        assert load(agent, cluster.publish("sound", {"a": b"a"})) == {"a": b"a"}


def test_an_answer_with_no_length_that_is_cut_short_fails_no_load(hub, cluster):
    files, cuts = checkpoint(), iter(range(12))
    hub.push("org/llama", files)
    ref = cluster.index("hf://org/llama")

    def deliver(exchange):
        status, headers, body = hub.deliver(exchange)
        return status, headers | {"Connection": "close"}, body if next(cuts, None) is None else body[:-1]

    with Server(deliver) as hub.cdn:
        assert load(cluster.add_agent(), ref) == files


def test_a_download_that_begins_whole_goes_on_in_ranges(hub: Hub, cluster: Cluster) -> None:
    files, misses = {"weights.bin": os.urandom(9 << 20)}, iter(range(2))
    hub.push("org/llama", files)

    def deliver(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        if next(misses, None) is None:
            return hub.deliver(exchange)
        return 200, {"Connection": "close", "Content-Length": str(9 << 20)}, files["weights.bin"][: 5 << 20]

    with Server(deliver) as hub.cdn:
        ref = cluster.index("hf://org/llama", "--upload")
    assert load(cluster.add_agent(), ref) == files


@pytest.mark.parametrize("times", [1, 99])
def test_a_download_in_ranges_takes_a_whole_answer_too(hub: Hub, cluster: Cluster, times: int) -> None:
    files, misses = {"weights.bin": os.urandom(17 << 20)}, iter(range(times))
    hub.push("org/llama", files)

    def deliver(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        is_miss = f"={8 << 20}-" in exchange.headers.get("Range", "") and next(misses, None) is not None
        return (200, {}, files["weights.bin"]) if is_miss else hub.deliver(exchange)

    with Server(deliver) as hub.cdn:
        ref = cluster.index("hf://org/llama", "--upload")
    assert load(cluster.add_agent(), ref) == files


def test_a_repository_whose_description_takes_many_megabytes_is_listed(hub: Hub, cluster: Cluster) -> None:
    files, cards = checkpoint(), {"cardData": "x" * (26 << 20)}
    hub.push("org/llama", files)

    def answer(exchange: Exchange) -> tuple[int, dict[str, str], object]:
        status, headers, body = hub.answer(exchange)
        return status, headers, body | cards if "/revision/" in exchange.path else body

    with Server(answer) as hub.site, pytest.MonkeyPatch.context() as patch:
        patch.setenv("HF_ENDPOINT", hub.site.url)
        assert load(cluster.add_agent(), cluster.index("hf://org/llama")) == files


def test_a_copy_in_the_store_rescues_a_load_that_waits_for_the_hub(hub, cluster):
    files = checkpoint()
    hub.push("org/llama", files)
    ref, hub.withheld = cluster.index("hf://org/llama"), 503
    server = cluster.add_agent().spawn("run", ref, "--timeout=60", "--", "true")
    wait_until(lambda: any(it.status == 503 for it in hub.cdn.log))
    assert cluster.publish("m", files) == ref
    assert server.wait() == 0


def test_a_repository_that_lacks_a_shard_is_refused(hub: Hub, cluster: Cluster) -> None:
    for phrase, files in HARMED.items():
        hub.push("org/llama", files)
        assert_fails(cluster.try_index("hf://org/llama"), BAD_DATA, phrase)


def test_an_absent_token_is_no_error_but_one_that_we_cannot_use_is(
    hub: Hub, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    hub.push("org/llama", checkpoint(1000))
    monkeypatch.delenv("HF_TOKEN")
    monkeypatch.setenv("HF_TOKEN_PATH", str(token := cluster.dir / "token"))
    cluster.index("hf://org/llama")
    token.write_text("hf_wrong")
    assert_fails(cluster.try_index("hf://org/llama"), DENIED, str(token))
    token.write_text("hf_two\nlines")
    assert_fails(cluster.try_index("hf://org/llama"), BAD_REQUEST, str(token), "one line")
    monkeypatch.setenv("HF_PROFILE", "work")
    assert_fails(cluster.try_index("hf://org/llama"), BAD_REQUEST, "HF_PROFILE")
