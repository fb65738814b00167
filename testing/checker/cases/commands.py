"""What the documents promise of `publish`, tags, exit codes, the socket protocol and an agent's settings."""

import contextlib
import fcntl
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

from cases.contracts import expect, is_refused, is_served
from rig import faults
from rig.load import NOBODY
from rig.record import wait_until


def run(cluster, rng):
    with cluster.guest() as node:
        for case in (changing_files, odd_files, moving_and_withdrawing, tags, exit_codes, protocol, refusals_to_start):
            case(node, cluster.models.fresh(case.__name__))
    settings(cluster)
    socket_at_start(cluster)
    health(cluster, rng)


def chainload(node, *words):
    done = subprocess.run(["timeout", "60", node.cluster.binary, *words], capture_output=True, text=True)
    return [done.returncode, done.stdout.strip()]


def publish_words(node, version, folder):
    root = node.cluster.store.root
    return ["publish", root / folder, "--store", root, "--name", version.name, "--chunk-size", str(version.chunk_bytes)]


@contextlib.contextmanager
def copy_of(node, version):
    root = node.cluster.store.root
    yield shutil.copytree(root / version.folder, root / "copy")
    shutil.rmtree(root / "copy")


def published(node, version):
    listing = chainload(node, "versions", version.name, "--store", node.cluster.store.root, "--json")[1]
    return [entry["model"] for entry in json.loads(listing)]


def changing_files(node, version):
    """`publish` is frozen while it has a huge file open, and the folder is changed under it."""
    changes = {
        "changes": lambda folder: (folder / ".config.json").write_bytes(bytes(37)),
        "appears": lambda folder: (folder / "late").write_bytes(b"late"),
        "goes": lambda folder: (folder / ".config.json").unlink(),
    }
    for verb, change in changes.items():
        with copy_of(node, version) as folder:
            with open(folder / "huge", "wb") as file:
                file.truncate(2 << 30)
            command = [node.cluster.binary, *publish_words(node, version, folder)]
            publisher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            while publisher.poll() is None and not has_open(publisher, folder / "huge"):
                pass
            publisher.send_signal(signal.SIGSTOP)
            change(folder)
            publisher.send_signal(signal.SIGCONT)
            got = [publisher.wait() != 0, published(node, version)]
        expect(node, f"nothing is published if a file {verb} during the hashing", [True, [version.ref]], got)


def has_open(process, path):
    with contextlib.suppress(OSError):
        return any(fd.readlink() == path for fd in pathlib.Path(f"/proc/{process.pid}/fd").iterdir())


def odd_files(node, version):
    oddities = {
        "a broken link": lambda folder: (folder / "odd").symlink_to("nowhere"),
        "a socket": lambda folder: socket.socket(socket.AF_UNIX).bind(str(folder / "odd")),
        "a control character": lambda folder: (folder / "o\ndd").touch(),
        "a name that is not UTF-8": lambda folder: (folder / os.fsdecode(b"o\xffdd")).touch(),
    }
    for what, add in oddities.items():
        with copy_of(node, version) as folder:
            add(folder)
            expect(
                node, f"publish refuses {what}", True, chainload(node, *publish_words(node, version, folder))[0] != 0
            )


def moving_and_withdrawing(node, version):
    root = node.cluster.store.root
    with copy_of(node, version) as folder:
        (folder / "w-4.bin").rename(root / "blob")
        (folder / "w-4.bin").symlink_to("../blob")
        again = chainload(node, *publish_words(node, version, folder))
        expect(node, "a copy, with a symlink for a file, is the same version", [0, version.ref], again)
        shutil.rmtree(root / version.folder)
        is_served(node, version, "from the folder that it was moved to")
    (root / ".chainload/versions" / version.ref).unlink()
    is_served(node, version, "by a node that holds it, after it was withdrawn")


def tags(node, version):
    store = node.cluster.store
    for target in (version, node.cluster.models.fine_tune(version)):
        chainload(node, "tag", target.ref, "prod", "--store", store.root)
        resolved = chainload(node, "resolve", f"{version.name}:prod", "--store", store.url)
        expect(node, "a tag resolves over plain HTTP to where it was last pointed", [0, target.ref], resolved)


def exit_codes(node, version):
    def run_it(ref, *command):
        return chainload(node, "run", ref, "--socket", node.socket, "--", *command)

    expect(node, "a load of a bare name exits with 2", 2, run_it(version.name, "true")[0])
    expect(node, "a load of an unknown tag exits with 66", 66, run_it(f"{version.name}:none", "true")[0])
    expect(node, "no agent exits with 69", 69, chainload(node, "ls", "--socket", node.home / "none")[0])
    waited = chainload(node, "run", version.ref, "--socket", node.home / "none", "--timeout", "0.3", "--", "true")
    expect(node, "--timeout covers the agent's absence", 124, waited[0])
    expect(node, "a command that cannot start exits with 126", 126, run_it(version.ref, "{}/w-4.bin")[0])
    expect(node, "a command that is not found exits with 127", 127, run_it(version.ref, "no-such-command")[0])
    braces = run_it(version.ref, "sh", "-c", 'test -f "$0" && echo "$1"', "{}/w-4.bin", "{{}}")
    expect(node, "{} is replaced inside a word, and {{}} is kept as braces", [0, "{}"], braces)
    damaged = node.cluster.models.fresh("damaged")
    manifest = node.cluster.store.root / ".chainload/manifests" / damaged.ref.split("@")[1]
    manifest.write_bytes(manifest.read_bytes()[:-1] + b"?!")
    with node.record.span("excuse", cause="source", ref=damaged.ref):
        is_refused(node, damaged.ref, 65, "a damaged manifest exits with 65")


def protocol(node, version):
    """A client written from docs/reference/socket-protocol.md."""

    def ask(line, **request):
        print(json.dumps({"protocol": 1, **request}), file=line, flush=True)
        return next(reply for reply in map(json.loads, line) if reply["event"] != "progress")

    def connect():
        client = socket.socket(socket.AF_UNIX)
        client.settimeout(60)
        client.connect(str(node.socket))
        return client.makefile("rw")

    with connect() as line:
        expect(node, "another protocol is a bad request", "bad_request", ask(line, op="list", protocol=2).get("kind"))
    with connect() as line:
        lease = open(ask(line, op="load", model=version.ref, unknown_field=1)["lease"])
        fcntl.flock(lease, fcntl.LOCK_SH)
        expect(node, "the agent confirms a lease", "done", ask(line, op="leased")["event"])
    with lease:
        expect(node, "the lease is the lock, not the connection", 76, node.evict(version.ref))
    expect(node, "the lease ends with the lock", 0, node.evict(version.ref))


def refusals_to_start(node, version):
    elsewhere = {"listen": f"{node.ip}:7410", "socket": node.home / "second.sock", "etcd": None}
    for what, flags in (
        ("on another agent's tiers", elsewhere),
        ("beyond loopback without a secret", {**elsewhere, "ram_dir": node.home / "second", "secret_file": None}),
    ):
        code = subprocess.run(["timeout", "20", *node.command(**flags)], capture_output=True).returncode
        expect(node, f"an agent refuses to start {what}", True, code not in (0, 124))
    is_served(node, version, "after a second agent was refused")


def settings(cluster):
    config = cluster.work / "agent.toml"
    config.write_text('node = "file"\ndomain = "file"\nram-size = "3MiB"\nlog-format = "json"\n')
    with cluster.guest(config=config, etcd=None, domain=None, ram_size=None, socket_mode=None) as node:
        node.stop()
        node.start(env={"CHAINLOAD_NODE": "variable", "CHAINLOAD_DOMAIN": "variable"})
        node.wait_until_up()
        me = json.loads(node.ask("status", "--json").stdout)["nodes"][0]
        got = [me["member"]["node"], me["member"]["domain"], me["tiers"][0]["cap_bytes"]]
        expect(node, "a flag beats a variable, which beats the file", [node.name, "variable", 3 << 20], got)
        stranger = node.ask("ls", user=NOBODY, group=NOBODY, extra_groups=[])
        expect(node, "by default the socket is closed to other users", True, stranger.returncode != 0)
    lines = (cluster.logs / f"{node.name}.log").read_text().splitlines()
    expect(node, "--log-format json writes an object a line", ["---", "{"], sorted({starts(line) for line in lines}))


def starts(line):
    return "{" if line.startswith("{") and json.loads(line) else line.split()[0]


def socket_at_start(cluster):
    """A waiting `run` gives up if it is denied, so the socket must never be there with other permissions."""
    modes = set()
    with cluster.guest(etcd=None) as node:
        for _ in range(30):
            node.stop()
            node.socket.unlink()
            node.start()
            deadline = time.monotonic() + 60
            while (mode := mode_of(node.socket)) is None and time.monotonic() < deadline:
                pass
            modes.add(mode)
            node.wait_until_up()
    expect(node, "the socket appears with its permissions already set", ["0o666"], sorted(map(str, modes)))


def mode_of(path):
    with contextlib.suppress(FileNotFoundError):
        return oct(os.stat(path).st_mode & 0o777)


def health(cluster, rng):
    def get(path):
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(f"http://{node.ip}:7401/{path}", timeout=10) as answer,
        ):
            return answer.read().decode() or "empty"

    def metric(name):
        return dict(line.rsplit(" ", 1) for line in get("metrics").splitlines() if line[:1] not in "#").get(name)

    def is_well(when):
        expect(node, f"/readyz answers {when}", True, wait_until(lambda: bool(get("readyz")), 30))
        expect(node, f"/healthz answers {when}", True, bool(get("healthz")))

    with cluster.guest(metrics_listen="0.0.0.0:7401") as node:
        is_well("with etcd up")
        is_served(node, cluster.models.fresh("counted"), "with no faults")
        counted = wait_until(lambda: metric('chainload_loads_total{outcome="served"}') == "1", 10)
        expect(node, "/metrics counts a load", True, counted)
        with faults.no_etcd(cluster, None, rng, []):
            expect(
                node, "it shows etcd down", True, wait_until(lambda: metric("chainload_registry_connected") == "0", 30)
            )
            expect(node, "an etcd outage makes no agent unready", True, bool(get("readyz")))
            node.stop()
            node.start()
            is_well("after a start with etcd down")
    cluster.wait_until_whole()
