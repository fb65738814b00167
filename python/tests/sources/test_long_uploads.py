"""A long `publish --upload` outlasts outages between its steps, and keeps within its memory."""

import re
import subprocess
import threading
import time
from pathlib import Path

import pytest
import test_hub
from bucket import Bucket
from checks import assert_fails
from conftest import BINARY, Cluster, wait_until
from hub import Hub
from server import Exchange, Server

hub = test_hub.hub
Answer = tuple[int, dict[str, str], object]


@pytest.mark.parametrize("folder", ["origins", "versions", "manifests"])
def test_publish_outlasts_an_outage_after_the_copy(hub: Hub, cluster: Cluster, folder: str) -> None:
    refusals: list[str] = []

    def answer(exchange: Exchange) -> Answer:
        is_due = folder == "origins" or any("/origins/" in it for it in list(bucket.objects))
        # A short job gives up after seven.
        if is_due and f"/{folder}/" in exchange.path and max(map(refusals.count, refusals), default=0) < 7:
            refusals.append(exchange.path)
            return 503, {}, b""
        return bucket.answer(exchange)

    with Bucket({}) as bucket, Server(answer) as gateway:
        hub.push("o/m", {"w": bytes(9 << 20)})
        flags, store = (
            ["--upload", "--pack", "--packs-guarded"],
            bucket.store.replace(bucket.url, gateway.url),
        )
        assert_fails(cluster.command("publish", "hf://o/m", "--name=m", *flags, "--store", store), 0)
    assert refusals


def test_an_upload_to_a_slow_bucket_takes_about_a_gigabyte(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    sizes, ended = {"all": 47 * 10**9} | {f"shard{it}": 47 * 10**8 for it in range(10)}, threading.Event()

    def zeros(exchange: Exchange) -> Answer:
        if "/revision/" in exchange.path:
            return 200, {}, {"sha": "a" * 40}
        if "/tree/" in exchange.path:
            file = {"type": "file", "oid": "b" * 40, "lfs": {"oid": "c" * 64}}
            return 200, {}, [file | {"path": path, "size": size} for path, size in sizes.items()]
        if exchange.method == "HEAD":
            return 200, {}, b""
        first, last = map(int, re.findall(r"\d+", exchange.headers["Range"]))
        size = sizes[exchange.path.rsplit("/", 1)[1]]
        return 206, {"Content-Range": f"bytes {first}-{last}/{size}"}, bytes(last - first + 1)

    with Server(zeros) as hub, Bucket({}, lambda it: "partNumber" in it.path and ended.wait()) as bucket:
        monkeypatch.setenv("HF_ENDPOINT", hub.url)
        argv = [BINARY, "publish", "hf://o/m", "--upload", "--name=m", "--store", bucket.store]
        with subprocess.Popen(argv) as publish:
            try:
                wait_until(lambda: len(hub.log) > 64)
                asked = 0
                while asked < (asked := len(hub.log)):
                    time.sleep(2)
                status = Path(f"/proc/{publish.pid}/status").read_text()
            finally:
                publish.kill()
                ended.set()
    assert int(status.split("VmHWM:")[1].split()[0]) * 1024 < 1.3e9
