"""Choosing files by pattern, and versions by a short digest."""

from checks import BAD_REQUEST, NO_SUCH_VERSION, assert_fails, checkpoint, load

import chainload


def shorten(ref):
    return ref[: ref.index("@") + 13]


def test_leftovers_and_excluded_files_do_not_change_the_version(cluster):
    files = checkpoint(1000)
    clean = cluster.publish("m", files)
    cluster.publish("downloaded", files | {".git/HEAD": b"x", ".cache/a.lock": b"", "old/w.bin": b"x"})
    # A leftover's name above the checkpoint is no leftover.
    (cluster.store / ".cache").mkdir()
    folder = (cluster.store / "downloaded").rename(cluster.store / ".cache/m")
    (folder / ".git/broken").symlink_to("nowhere")
    (folder / "broken.bin").symlink_to("nowhere")
    assert cluster.index(folder, "--exclude", "*.bin") == clean

    part = cluster.index("m", "--include", "*.json,original")
    assert load(cluster.add_agent(), part).keys() == files.keys() - {"model.safetensors"}
    assert_fails(
        cluster.try_index("m", "--include", "*.json", "--include", "*.safetensor"),
        BAD_REQUEST,
        "adds no file",
    )
    assert_fails(cluster.try_index("m", "--include", "*.safetensor"), BAD_REQUEST, "--include")


def test_an_exclude_that_matches_nothing_is_reported(cluster):
    cluster.publish("m", checkpoint(1000))
    published = cluster.try_index("m", "--exclude", "original,*.jsno")
    assert published.returncode == 0
    assert "'*.jsno' left out no file" in published.stderr and "original" not in published.stderr


def test_a_short_digest_does_wherever_it_leaves_no_doubt(cluster):
    ref, agent = cluster.publish("org/m", {"weights": b"heavy"}), cluster.add_agent()
    short, store = shorten(ref), ["--store", cluster.store]
    assert agent.command("run", short, "--", "cat", "{}/weights").stdout == "heavy"
    with chainload.open(short, socket=agent.socket) as model:
        assert model.ref == ref
    for verb in ["pin", "unpin", "evict", "prefetch"]:
        agent.command(verb, short, check=True)
    assert cluster.command("resolve", short, *store).stdout.strip() == ref
    cluster.command("tag", short, "prod", *store, check=True)
    assert cluster.command("resolve", "org/m:prod", *store).stdout.strip() == ref

    def run(version):
        return cluster.command("run", version, "--socket", agent.socket, "--", "true")

    assert_fails(run(short[:-1]), BAD_REQUEST, "first 12")
    assert_fails(run(f"org/m@{'0' * 12}"), NO_SUCH_VERSION, "no version begins so")
    twin = short + ("1" if ref[len(short)] == "0" else "0") * 52
    (cluster.store / ".chainload/versions" / twin).touch()
    for doubtful in [run(short), cluster.command("tag", short, "prod", *store)]:
        assert_fails(doubtful, BAD_REQUEST, ref, twin)
    assert run(ref[: len(short) + 1]).returncode == 0


def test_without_a_listing_a_short_digest_means_only_what_the_node_holds(cluster):
    held, other = cluster.publish("m", {"w": b"held"}), cluster.publish("m", {"w": b"other"})
    cluster.publish("m", {"w": b"held"})
    agent = cluster.add_agent()
    load(agent, held)
    agent.kill()
    agent.argv = [it for it in agent.argv if not it.startswith("--store")] + ["--store=http://127.0.0.1:1"]
    agent.start()
    assert load(agent, shorten(held)) == {"w": b"held"}
    refused = cluster.command("run", shorten(other), "--socket", agent.socket, "--", "true")
    assert_fails(refused, BAD_REQUEST, "give the whole digest")
