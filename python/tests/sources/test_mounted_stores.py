"""A store that is reached through rclone's mount, which keeps caches of its own."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import Cluster, require, wait_until
from test_tags import resolve, tag


@contextmanager
def mounted(cluster: Cluster, *flags: str) -> Iterator[Path]:
    require("fuse", os.geteuid() == 0 and os.access("/dev/fuse", os.W_OK))
    (point := cluster.dir / "mount").mkdir()
    argv = ["rclone", "mount", "--config", os.devnull, "--cache-dir", cluster.dir / "cache", *flags]
    with subprocess.Popen([*argv, cluster.store, point]) as rclone:
        try:
            wait_until(point.is_mount)
            yield point
        finally:
            subprocess.run(["umount", "--lazy", point])
            rclone.terminate()


@pytest.mark.parametrize("mode", ["off", "writes"])
def test_a_mount_that_sends_files_at_once_loses_no_tag(cluster: Cluster, mode: str) -> None:
    ref = cluster.publish("m", {"w": b"weights"})
    with mounted(cluster, f"--vfs-cache-mode={mode}", "--vfs-write-back=0s") as point:
        for number in range(10):
            cluster.command("tag", ref, f"t{number}", "--store", point, check=True)
        for name in (f"m:t{number}" for number in range(10)):
            wait_until(lambda it=name: ref in cluster.command("resolve", it, "--store", cluster.store).stdout)


def test_a_tag_that_only_seems_to_name_the_version_already_is_moved(cluster: Cluster) -> None:
    (cluster.store / "one").write_text("one")
    (cluster.store / "two").write_text("two")
    first, second = cluster.index("one"), cluster.index("two")
    with mounted(cluster, "--dir-cache-time=1h") as point:
        tag(cluster, first, point)
        tag(cluster, second, cluster.store)
        tag(cluster, first, point)
        assert resolve(cluster, cluster.store) == first


def test_a_move_that_the_mount_does_not_show_yet_gives_no_old_version(cluster: Cluster) -> None:
    (cluster.store / "one").write_text("one")
    (cluster.store / "two").write_text("two")
    tag(cluster, first := cluster.index("one"), cluster.store)
    with mounted(cluster, "--dir-cache-time=1h") as point:
        assert resolve(cluster, point) == first
        tag(cluster, cluster.index("two"), cluster.store)
        assert (point / ".chainload/tags/m@prod@moves").read_text().strip() == "2"
        assert first not in cluster.command("resolve", "m:prod", "--store", point).stdout
