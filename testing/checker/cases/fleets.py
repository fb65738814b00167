"""Small fleets of guests that are set up in the other ways that the documents describe."""

import contextlib
import signal
import subprocess
import time

from cases.contracts import expect, expect_at_most, is_served
from rig.load import Load, finish
from rig.network import ETCD

CAP_BYTES_PER_SECOND = 2_000_000


def run(cluster, rng):
    for case in (three_etcds, registry_dir, mutual_tls, wrong_secret, rate_caps):
        case(cluster, rng)


@contextlib.contextmanager
def fleet(cluster, racks, **flags):
    with contextlib.ExitStack() as stack:
        nodes = [stack.enter_context(cluster.guest(rack=rack, **flags)) for rack in racks]
        for node in nodes:
            cluster.wait_until_whole([node, *nodes])
        yield nodes


def own_registry(cluster, name):
    return {"etcd": None, "registry_dir": cluster.work / name}


def shares_one_copy(nodes, what):
    cluster = nodes[0].cluster
    version = cluster.models.fresh("shared")
    with cluster.record.span("calm", name=what, refs=[version.ref]):
        finish([Load(node, version.ref) for node in nodes], what)
    expect_at_most(nodes[0], f"storage is read once {what}", version.size, cluster.store.bytes_read(version))


def three_etcds(cluster, rng):
    """Each member in turn is frozen, and then the first is killed. Rollouts, which need etcd, must still work."""
    peers = [f"http://{ETCD}:{2480 + number}" for number in range(3)]
    urls = [f"http://{ETCD}:{2470 + number}" for number in range(3)]
    members = []
    for number, (peer, url) in enumerate(zip(peers, urls)):
        command = ["etcd", "--name", str(number), "--data-dir", cluster.work / f"etcd-{number}"]
        command += ["--listen-client-urls", url, "--advertise-client-urls", url]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        command += ["--initial-cluster", ",".join(f"{name}={address}" for name, address in enumerate(peers))]
        with open(cluster.logs / f"etcd-{number}.log", "a") as log:
            members.append(subprocess.Popen(command, stdout=log, stderr=log))
    with fleet(cluster, (8, 8, 9), etcd=",".join(urls)) as nodes:
        shares_one_copy(nodes, "with three etcd members")
        for member, how in [*((member, signal.SIGSTOP) for member in members), (members[0], signal.SIGKILL)]:
            member.send_signal(how)
            time.sleep(7)  # "Silence is noticed within 7 s."
            version = cluster.models.fresh("etcds")
            code = rng.choice(nodes).ask("prefetch", version.ref, seconds=60).returncode
            got = [code, sum(node.has(version) for node in nodes)]
            expect(nodes[0], f"a rollout works after {how.name} to etcd member {members.index(member)}", [0, 3], got)
            member.send_signal(signal.SIGCONT)
    for member in members:
        member.kill()


def registry_dir(cluster, rng):
    with fleet(cluster, (8, 8, 9), **own_registry(cluster, "registry")) as nodes:
        shares_one_copy(nodes, "with --registry-dir")
    with cluster.guest(etcd=None, store=cluster.store.root) as node:
        is_served(node, cluster.models.fresh("alone"), "by an agent alone, from a directory")


def mutual_tls(cluster, rng):
    """By the rules for certificates in docs/concepts/security.md."""
    script = """new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365'
        $new -subj /CN=chainload-ca -keyout ca.key -out ca.pem
        $new -subj /CN=agent -keyout key.pem -out cert.pem -CA ca.pem -CAkey ca.key \
            -addext subjectAltName=DNS:chainload -addext basicConstraints=CA:FALSE"""
    subprocess.run(["sh", "-ec", script], cwd=cluster.work, capture_output=True, check=True)
    tls = {f"tls_{part}": cluster.work / f"{part}.pem" for part in ("ca", "cert", "key")}
    flags = own_registry(cluster, "tls-registry")
    with fleet(cluster, (8, 9), **flags, **tls) as nodes:
        shares_one_copy(nodes, "with mutual TLS")
        gets_nothing_from(nodes[0], "no certificate", **flags)


def wrong_secret(cluster, rng):
    (secret := cluster.work / "wrong-secret").write_text(rng.randbytes(32).hex())
    flags = own_registry(cluster, "secret-registry")
    with cluster.guest(**flags) as holder:
        gets_nothing_from(holder, "the wrong secret", **flags, secret_file=secret)


def gets_nothing_from(holder, fault, **flags):
    cluster = holder.cluster
    version = cluster.models.fresh("guarded")
    is_served(holder, version, "with no faults")
    with cluster.guest(**flags) as stranger:
        is_served(stranger, version, f"to an agent with {fault}")
    read_all = cluster.store.bytes_read(version, stranger) >= version.distinct_bytes
    expect(holder, f"an agent with {fault} must read it all from storage", True, read_all)


def rate_caps(cluster, rng):
    """A cap may allow a second's burst."""
    for cap in ("max_storage_rate", "max_send_rate"):
        version = cluster.models.fresh("capped")
        with fleet(cluster, (9, 9), **own_registry(cluster, cap), **{cap: CAP_BYTES_PER_SECOND}) as (first, second):
            if cap == "max_send_rate":
                is_served(first, version, "with no faults")
            before, since = cluster.store.bytes_read(version), time.monotonic()
            is_served(second, version, f"under {cap}")
            seconds, read = time.monotonic() - since, cluster.store.bytes_read(version) - before
        moved = read if cap == "max_storage_rate" else version.distinct_bytes - read
        expect_at_most(first, f"{cap} holds", int(CAP_BYTES_PER_SECOND * (seconds + 1)), moved)
