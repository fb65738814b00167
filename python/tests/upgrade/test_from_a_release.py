"""Nodes go from a real release to this build. `scripts/test-upgrade RELEASE` runs these."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import pytest
from checks import free_port, service
from conftest import BINARY as NEW
from conftest import Agent, Cluster, make_mutable, wait_until
from held_store import HeldStore

OLD = os.environ["CHAINLOAD_TEST_OLD_BINARY"]
# Says whether its folder equals the original, once for each line that it is given.
READER = ["sh", "-c", 'while read -r _; do diff -r "$0/" "$1" >&2; echo $?; done', "{}"]
ENGINE = """
import pathlib, sys
found, right = ({it.name: it.read_bytes() for it in list(pathlib.Path(at).iterdir())} for at in sys.argv[1:])
assert found == right, list(found)
"""


class Node(Agent):
    def __init__(self, cluster: Cluster, binary: str = OLD, **flags: object) -> None:
        self.binary, self.cluster, name = binary, cluster, f"node{len(cluster.agents)}"
        disk = {"disk_dir": cluster.dir / name / "disk", "disk_size": "256MB", "state_dir": None}
        super().__init__(cluster, name, "rack", disk | {"listen": f"127.0.0.1:{free_port()}"} | flags)
        cluster.agents.append(self)

    def start(self) -> None:
        self.argv[0] = self.binary
        super().start()
        wait_until(lambda: self.ask("ls").returncode == 0 or self.process.poll() is not None)
        assert self.process.poll() is None

    def become(self, binary: str, rebooting: bool = False) -> None:
        self.process.terminate()
        self.process.wait()
        if rebooting:
            make_mutable(self.dir / "ram")
            subprocess.run(["rm", "-rf", self.dir / "ram"], check=True)
        self.binary = binary
        self.start()

    def ask(self, verb: str, *args: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, verb, "--socket", self.socket, *args], capture_output=True, text=True
        )

    def order(self, verb: str, *args: str) -> str:
        ran = self.ask(verb, *args)
        assert ran.returncode == 0, ran.stderr
        return ran.stdout

    def status(self) -> str:
        """Once it is whole, which it may not be just after a restart."""
        while (ran := self.ask("status", "--json")).returncode:
            assert "not known to be whole" in ran.stderr
        return ran.stdout

    def has(self, version: str) -> dict[str, Any]:
        return next((it for it in json.loads(self.order("ls", "--json")) if it["model"] == version), {})

    def has_on_disk(self, version: str) -> bool:
        return bool((it := self.has(version)) and it["tiers"].get("disk") == it["total_bytes"])

    def read(self, binary: str, version: str, *flags: str) -> subprocess.Popen[str]:
        original = self.cluster.dir / version.split("@")[0]
        argv = [binary, "run", version, "--socket", self.socket, *flags, "--", *READER, original]
        reader = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.children.append(reader)
        return reader


def is_right(reader: subprocess.Popen[str]) -> bool:
    assert reader.stdin and reader.stdout
    reader.stdin.write("\n")
    return reader.stdout.readline() == "0\n"


def finish(reader: subprocess.Popen[str]) -> None:
    assert reader.communicate("\n")[0] == "0\n" and reader.returncode == 0


def in_store(cluster: Cluster, binary: str, *args: str) -> str:
    return subprocess.check_output([binary, *args, "--store", cluster.store], text=True).strip()


def publish(cluster: Cluster, name: str, binary: str = OLD) -> str:
    for file, data in {"config.json": b"{}", "a.bin": os.urandom(3 << 20), "b.bin": os.urandom(99)}.items():
        for folder in [cluster.store / name, cluster.dir / name]:
            folder.mkdir(exist_ok=True)
            (folder / file).write_bytes(data)
    return in_store(cluster, binary, "publish", name, "--name", name, "--chunk-size=256KiB")


def skip_unless_release_has(verb: str, *flags: str) -> None:
    usage = subprocess.check_output([OLD, verb, "--help"], text=True)
    if missing := [it for it in flags if it not in usage]:
        pytest.skip(f"the release has no {verb} {missing[0]}")


def lose_weights(cluster: Cluster) -> None:
    for file in cluster.store.glob("*/*.bin"):
        file.unlink()


@pytest.fixture(autouse=True)
def own_run_folder(gates: None) -> Iterator[None]:
    """0.2.0's `run --early` writes there. The tests' mounts are their own."""
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "-o", "mode=755", "run", "/run"], check=True)
    yield
    subprocess.run(["umount", "--lazy", "/run"], check=True)


@pytest.fixture(params=["etcd", "directory"])
def registry(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[dict[str, object]]:
    if request.param == "directory":
        yield {}
        return
    port = free_port()
    url = f"http://127.0.0.1:{port}"
    flags = [f"--data-dir={cluster.dir}/etcd", f"--listen-peer-urls=http://127.0.0.1:{free_port()}"]
    flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    with service(["etcd", *flags], port, cluster.dir / "etcd.log"):
        yield {"etcd": url, "registry_dir": None}


def test_running_readers_keep_their_files_and_leases_through_an_upgrade(cluster: Cluster) -> None:
    node, readers = Node(cluster), {}
    for _ in range(2):
        for client in [OLD, NEW]:
            version = publish(cluster, f"m{len(readers)}", client)
            readers[version] = node.read(client, version)
            assert is_right(readers[version])
        node.become(NEW)
        for version, reader in readers.items():
            assert node.ask("evict", version).returncode == 76 and is_right(reader)
    for version, reader in readers.items():
        finish(reader)
        wait_until(lambda: not node.has(version)["leased"])  # noqa: B023
        node.order("evict", version)
    wait_until(lambda: not list(node.dir.glob("ram/**/*.bin")))


@pytest.mark.parametrize("flags", [[], ["--early"]], ids=["waiting", "early"])
def test_a_load_that_the_release_began_is_finished(
    cluster: Cluster, held: HeldStore, flags: list[str]
) -> None:
    skip_unless_release_has("run", *flags)
    node, version = Node(cluster, store=held.url), publish(cluster, "m")
    reader = node.read(OLD, version, *flags)
    wait_until(lambda: node.has(version).get("leased" if flags else "tiers"))
    node.become(NEW)
    held.release_all()
    wait_until(lambda: node.has(version).get("ready"))
    finish(node.read(NEW, version))
    finish(reader)


@pytest.mark.parametrize("gate", ["auto", "binds", "off"])
@pytest.mark.parametrize("mounts", ["slave", "private"])
def test_an_engines_image_of_the_release_may_ask_this_agent_for_an_early_start(
    cluster: Cluster, gate: str, mounts: str
) -> None:
    skip_unless_release_has("run", "--early")
    node, version = Node(cluster, max_storage_rate="1MB"), publish(cluster, "m")
    node.argv.append(f"--gate={gate}")
    node.become(NEW)
    run = [
        "unshare",
        "--mount",
        f"--propagation={mounts}",
        OLD,
        "run",
        version,
        "--socket",
        node.socket,
        "--early",
    ]
    subprocess.run([*run, "--", sys.executable, "-c", ENGINE, "{}", cluster.dir / "m"], check=True)


def test_pins_evictions_and_disk_copies_outlast_an_upgrade_and_a_reboot(cluster: Cluster) -> None:
    node = Node(cluster)
    pinned, unpinned, evicted = versions = [publish(cluster, name) for name in "abc"]
    for version in versions:
        finish(node.read(OLD, version))
        node.order("pin", version)
    wait_until(lambda: all(map(node.has_on_disk, versions)))
    for verb, version in [("unpin", unpinned), ("unpin", evicted), ("evict", evicted)]:
        node.order(verb, version)
    lose_weights(cluster)
    for _ in range(2):
        node.become(NEW, rebooting=True)
        assert [node.has(it).get("pinned") for it in versions] == [True, False, None]
        for version in [pinned, unpinned]:
            finish(node.read(NEW, version))


def test_a_pin_a_disk_copy_and_a_rollout_carry_over_under_a_reader(
    cluster: Cluster, registry: dict[str, object]
) -> None:
    node, version = Node(cluster, **registry), publish(cluster, "m")
    node.order("prefetch", version, "--tier=disk")
    reader = node.read(OLD, version)
    assert is_right(reader)
    node.order("pin", version)
    lose_weights(cluster)
    for _ in range(2):
        node.become(NEW)
        wait_until(lambda: '"staged"' in node.status())
        assert node.has(version)["pinned"] and node.has_on_disk(version) and is_right(reader)
    finish(reader)


def test_parts_carry_over_in_memory_and_on_disk(cluster: Cluster) -> None:
    skip_unless_release_has("run", "--only")
    node, version = Node(cluster), publish(cluster, "m")
    (cluster.dir / "m/b.bin").unlink()
    only = ["--only=a.bin", "--only=config.json"]
    reader = node.read(OLD, version, *only)
    assert is_right(reader)
    node.order("prefetch", version, "--tier=disk", *only)
    node.order("prefetch", version, "--cancel")
    lose_weights(cluster)
    node.become(NEW)
    assert node.ask("evict", version).returncode == 76
    finish(reader)
    wait_until(lambda: not node.has(version)["leased"])
    for rebooting in [False, True]:
        node.become(NEW, rebooting)
        finish(node.read(NEW, version, *only))
    node.order("evict", version)
    wait_until(lambda: not list(node.dir.glob("ram/**/*.bin")))


@pytest.mark.parametrize("tier", ["ram", "disk"])
def test_the_release_refuses_a_tier_that_this_build_has_used(cluster: Cluster, tier: str) -> None:
    node, version = Node(cluster), publish(cluster, "m")
    node.become(NEW)
    finish(node.read(NEW, version))
    node.order("pin", version)
    wait_until(lambda: node.has_on_disk(version))
    node.process.terminate()
    node.process.wait()
    if tier == "disk":
        (node.dir / "ram").rename(node.dir / "ram-of-the-last-boot")
    ran = subprocess.run([OLD, *node.argv[1:]], capture_output=True, text=True, timeout=20)
    assert ran.returncode == 1 and f"cannot write to the {tier} tier" in ran.stderr, ran.stderr
    lose_weights(cluster)
    node.start()
    assert node.has(version)["pinned"]
    finish(node.read(NEW, version))


def test_a_pack_and_a_difference_of_the_release_are_still_read(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("CHAINLOAD_PACKS_GUARDED", "true")
    skip_unless_release_has("publish", "--pack", "--base")
    weights = bytearray(os.urandom(8 << 20))
    weights[1::2] = b"\x3c" * (4 << 20)
    tensor = {"dtype": "BF16", "shape": [4 << 20], "data_offsets": [0, 8 << 20]}
    header = json.dumps({"w": tensor}).encode().ljust(120)
    node, flags, before = Node(cluster), ["--pack"], 0
    node.become(NEW)
    for name, most in [("base", 6 << 20), ("step", 1 << 20)]:
        weights[::4096] = os.urandom(2048)
        for folder in [cluster.store / name, cluster.dir / "m"]:
            folder.mkdir(exist_ok=True)
            (folder / "model.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + weights)
        version = in_store(cluster, OLD, "publish", name, "--name=m", *flags)
        finish(node.read(NEW, version))
        [status] = json.loads(node.status())["nodes"]
        assert 0 < status["wire_bytes"] - before < most
        flags, before = ["--base", version], status["wire_bytes"]


def test_a_tag_of_the_release_carries_over_and_can_be_moved(cluster: Cluster) -> None:
    for mover in [OLD, NEW]:
        version = publish(cluster, "m", mover)
        in_store(cluster, mover, "tag", version, "prod")
        assert in_store(cluster, NEW, "resolve", "m:prod") == version


@pytest.mark.parametrize("by_hand", [False, True])
def test_the_release_reads_no_stale_tag_and_its_rollback_is_noticed(cluster: Cluster, by_hand: bool) -> None:
    def resolve(binary: str) -> tuple[bool, str]:
        ended = subprocess.run([binary, "resolve", "m:prod", "--store", cluster.store], capture_output=True)
        return ended.returncode == 0, ended.stdout.decode().strip()

    def set_as_before() -> None:
        in_store(cluster, OLD, "tag", first, "prod")
        if by_hand:
            (cluster.store / ".chainload/tags/m@prod").write_text(first[2:] + "\n")

    first = publish(cluster, "m")
    set_as_before()
    knows_moves = (cluster.store / ".chainload/tags/m@prod@moves").exists()  # As 0.4.0 does.
    (cluster.store / "next").write_text("weights")
    in_store(cluster, NEW, "tag", second := cluster.index("next"), "prod")
    assert resolve(NEW) == (True, second)
    assert resolve(OLD) == ((True, second) if knows_moves else (False, ""))
    set_as_before()
    assert resolve(NEW) == ((True, first) if knows_moves and not by_hand else (False, ""))


def test_a_rollout_goes_on_until_it_is_cancelled(cluster: Cluster, registry: dict[str, object]) -> None:
    first, version = Node(cluster, **registry), publish(cluster, "m")
    first.order("prefetch", version)
    first.become(NEW)
    wait_until(lambda: '"staged"' in first.status())
    first.become(NEW, rebooting=True)
    joiner = Node(cluster, NEW, **registry)
    wait_until(lambda: all(it.has(version).get("ready") for it in [first, joiner]))
    first.order("prefetch", version, "--cancel")
    wait_until(lambda: not json.loads(first.status())["rollouts"])


@pytest.mark.parametrize("upgraded", [[0, 2], [1, 3]], ids=["senior-first", "senior-last"])
def test_each_node_of_a_mixed_fleet_loads(
    cluster: Cluster, registry: dict[str, object], upgraded: list[int]
) -> None:
    nodes, version = [Node(cluster, **registry) for _ in range(4)], publish(cluster, "m")
    for at in upgraded:
        nodes[at].become(NEW)
    for reader in [node.read(node.binary, version) for node in nodes]:
        finish(reader)
    for node in nodes[:2]:
        if node.ask("evict", version, "--fleet").returncode == 0:
            assert not any(it.has(version) for it in nodes)
    for node in nodes:
        node.become(NEW)
    wait_until(lambda: nodes[0].ask("evict", version, "--fleet").returncode == 0)
    assert not any(node.has(version) for node in nodes)


@pytest.mark.parametrize("holder", [OLD, NEW], ids=["old-holds", "new-holds"])
def test_old_and_new_agents_do_not_relay(cluster: Cluster, holder: str) -> None:
    version, nodes = publish(cluster, "m"), {OLD: Node(cluster), NEW: Node(cluster)}
    nodes[NEW].become(NEW)
    finish(nodes.pop(holder).read(holder, version))
    [other] = nodes.values()
    weights = cluster.store / "m/a.bin"
    weights.rename(cluster.dir / "away")
    assert other.ask("run", version, "--timeout=10s", "--", "true").returncode in (65, 124)
    (cluster.dir / "away").rename(weights)
    finish(other.read(other.binary, version))
