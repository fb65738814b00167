"""`publish` takes the files that were meant, as they were at one moment, or fails."""

import mmap
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from bucket import Bucket
from checks import BAD_REQUEST, assert_fails
from conftest import BINARY, wait_until
from server import Server


def test_a_path_that_could_mean_two_folders_never_takes_the_wrong_one(cluster):
    ours, theirs = (cluster.publish(it, {"w": it.encode()}) for it in ["team/llama", "llama"])
    (cluster.dir / "llama").mkdir()

    def publish(here, path):
        return cluster.command("publish", path, "--name=llama", "--store", cluster.store, *flags, cwd=here)

    def taken(here, path):
        return publish(here, path).stdout.strip().split("@")[1]

    flags, team = ["--chunk-size=256KiB"], cluster.store / "team"
    assert taken(team, "./llama") == taken(team / "llama", ".") == ours.split("@")[1]
    assert taken(cluster.store, "llama") == taken(cluster.dir, "llama") == theirs.split("@")[1]
    assert f"and not {cluster.dir}/llama" in publish(cluster.dir, "llama").stderr
    assert_fails(publish(team, "llama"), BAD_REQUEST, f"{team}/llama", f"{cluster.store}/llama")
    assert_fails(publish(team / "llama", ""), BAD_REQUEST, "empty")
    assert_fails(publish(cluster.dir / "llama", "."), BAD_REQUEST, "outside the store")
    assert_fails(publish(team / "llama", "./llama"), BAD_REQUEST, "there is no ./llama")


@pytest.mark.parametrize("path", ["", ".", "/", "/home/llama", "s3://bucket/models2/llama"])
def test_a_path_outside_a_bucket_is_not_taken_for_one_inside(cluster, path):
    store = "s3://bucket/models?endpoint=http://127.0.0.1:1&skip_signature=true"
    assert_fails(cluster.try_index(path, store=store), BAD_REQUEST)


def test_publish_says_which_folder_it_takes_and_what_it_leaves_out(cluster):
    cluster.publish("m", {"w": b"weights", ".git/HEAD": b"main"})
    said = cluster.try_index("m").stderr
    assert f"1 file(s) from {cluster.store}/m" in said and "left out .git" in said


@pytest.mark.parametrize("flags", [[], ["--upload"]], ids=["in place", "upload"])
def test_publish_says_that_it_leaves_out_a_folder_with_our_own_name(cluster, flags):
    cluster.publish("m", {"w": b"weights", "old/.chainload/tags/t": b"tag"})
    assert "left out .chainload" in cluster.try_index(cluster.store / "m", *flags).stderr


def test_a_name_that_is_both_a_file_and_a_folder_in_a_bucket_is_refused(cluster):
    with Bucket({"m": b"weights", "m/w": b"others"}) as bucket:
        assert_fails(cluster.try_index("m", store=bucket.store), BAD_REQUEST, "both a file and a folder")


def test_a_failed_request_does_not_hide_that_a_name_is_both(cluster):
    with (
        Bucket({"d/m": b"weights", "d/m/w": b"others"}) as bucket,
        Server(lambda it: (503, {}, b"") if it.method == "HEAD" else bucket.answer(it)) as front,
    ):
        store = bucket.store.replace(bucket.url, front.url)
        assert_fails(cluster.try_index("d/m", store=store), BAD_REQUEST, "both a file and a folder")


@pytest.mark.parametrize("more", ["<NextMarker>m/a</NextMarker>", "<NextContinuationToken/>"])
def test_a_listing_of_a_bucket_that_cannot_be_continued_is_not_taken_for_whole(cluster, more):
    with Bucket({"m/a": b"first", "m/b": b"second"}) as bucket:
        first_page = bucket.listing("m/a").replace(
            b"<Contents>", f"<IsTruncated>true</IsTruncated>{more}<Contents>".encode()
        )
        bucket.listing = lambda prefix: first_page
        assert_fails(cluster.try_index("m", store=bucket.store), BAD_REQUEST, "cut short")
        assert_fails(cluster.command("versions", "--store", bucket.store), BAD_REQUEST, "cut short")


def test_a_listing_of_a_bucket_is_continued_where_it_can_be(cluster):
    files = {"a": b"first", "b": b"second"}
    with Bucket({f"m/{name}": it for name, it in files.items()}) as bucket:
        more = b"<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents>"

        def answer(exchange):
            if "continuation-token=t" in exchange.path:
                return 200, {}, bucket.listing("m/b")
            if "prefix=m" in exchange.path:
                return 200, {}, bucket.listing("m/a").replace(b"<Contents>", more)
            return bucket.answer(exchange)

        with Server(answer) as front:
            store = bucket.store.replace(bucket.url, front.url)
            assert cluster.index("m", store=store) == cluster.publish("m", files)


@pytest.mark.parametrize("target", ["config.json", "."])
def test_an_upload_refuses_a_link_unless_it_is_excluded(cluster, tmp_path, target):
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "weights").symlink_to(target)
    assert_fails(cluster.try_index(tmp_path, "--upload"), BAD_REQUEST, "weights: it is a link")
    cluster.index(tmp_path, "--upload", "--exclude=weights")


@pytest.mark.parametrize("flags", [[], ["--upload"]], ids=["in place", "upload"])
@pytest.mark.parametrize("place", [None, "/dev/shm"], ids=["disk", "tmpfs"])
@pytest.mark.parametrize("change", ["keeps its time", "through a mapping", "appears"])
def test_a_file_that_changes_after_it_was_read_publishes_nothing(flags, place, change):
    with tempfile.TemporaryDirectory(dir=place) as top:
        folder, large = Path(top, "m"), (32 if flags else 512) << 20
        folder.mkdir()
        (first := folder / "a").write_bytes(bytes(4096))
        with (folder / "z").open("wb") as file:
            file.truncate(2 * large)
        with first.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = 1
            os.utime(first, (1, 1))
            argv = [BINARY, "publish", folder, "--name=m", "--store", top, *flags]
            while not (publish := freeze_after_reading(argv, large // 2, 2 * large)):
                subprocess.run(["rm", "-rf", f"{top}/.chainload", f"{top}/chainload-uploads"], check=True)
            if change == "keeps its time":
                first.write_bytes(b"x" * 4096)
                os.utime(first, (1, 1))
            elif change == "appears":
                (folder / "late").touch()
            else:
                mapping[1] = 1
            publish.send_signal(signal.SIGCONT)
            printed, said = publish.communicate()
        if publish.returncode == 0:
            # On a busy machine, the change may have come before the file was read.
            assert printed == subprocess.check_output(argv, text=True), "it published what is not there"
            return
        assert publish.returncode == BAD_REQUEST and "changed while" in said, said
        assert not Path(top, ".chainload").exists()
        assert not [it for it in Path(top).glob("chainload-uploads/**/*") if it.is_file()]


def freeze_after_reading(argv, least, most):
    """A process that is stopped when it has read between so many bytes, or `None` if it was too quick."""
    process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def read_bytes():
        return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])

    def has_reached(flags):
        return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT | flags)

    try:
        wait_until(lambda: has_reached(os.WNOHANG) or read_bytes() > least)
        os.kill(process.pid, signal.SIGSTOP)
        if has_reached(os.WSTOPPED).si_code == os.CLD_STOPPED and read_bytes() < most:
            return process
    except PermissionError:
        pass
    process.kill()
    said = process.communicate()[1]
    assert process.returncode <= 0, said
    return None
