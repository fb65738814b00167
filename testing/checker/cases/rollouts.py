"""What docs/guides/operating.md promises of `prefetch`. The rollouts aim at rack9, which holds only guests."""

import signal
import time

from cases.contracts import expect, is_served, restart
from rig.load import Load, await_answers, finish
from rig.network import ETCD, STORE
from rig.record import wait_until

SETTLE_SECONDS = 3  # For what must not happen: three times what a load takes.
SLOW_MBIT = 12  # A version then takes 4 s, so that there is a middle to act in.


def run(cluster, rng):
    for case in (late_joiner, waits_for_a_lease, yields_space, yields_the_link, survives_a_crash, passes_another):
        case(cluster)


def prefetch(node, version, *flags):
    return node.ask("prefetch", version.ref, "--domains", "rack9", *flags).returncode


def stages(node, version, why):
    expect(node, f"a rollout is staged {why}", True, wait_until(lambda: node.has(version), 60))


def begin_slowly(node, version):
    node.cluster.network.shape(node, SLOW_MBIT)
    prefetch(node, version, "--detach")
    expect(node, "a rollout begins", True, wait_until(lambda: node.bytes_held(version) > version.size / 4, 60))


def cancel(cluster, *versions):
    for version in versions:
        cluster.nodes[0].ask("prefetch", version.ref, "--cancel")


def late_joiner(cluster):
    """Five rollouts are asked for before a node exists. It must stage the one that is still wanted of it."""
    operator, names = cluster.nodes[0], ("expired", "cancelled", "elsewhere", "nightly", "nightly")
    expired, cancelled, elsewhere, replaced, wanted = versions = [cluster.models.fresh(name) for name in names]
    codes = [prefetch(operator, expired, "--detach", "--lifetime", "1")]
    codes += [prefetch(operator, version, "--detach") for version in (cancelled, replaced, wanted)]
    codes += [operator.ask("prefetch", elsewhere.ref, "--detach", "--domains", "rack8").returncode]
    codes += [operator.ask("prefetch", cancelled.ref, "--cancel").returncode]
    expect(operator, "rollouts to nobody fail, and are recorded all the same", [1, 1, 1, 1, 1, 0], codes)
    time.sleep(SETTLE_SECONDS)
    with cluster.guest() as node:
        stages(node, wanted, "by a node that joins later")
        time.sleep(SETTLE_SECONDS)
        expect(node, "no expired, cancelled, replaced or foreign rollout is staged", [wanted.ref], [*node.versions()])
        expect(node, "no node but the targets stages it", [], [n.name for n in cluster.nodes if n.has(wanted)])
        with cluster.network.cut([node.ip], [STORE, ETCD, *(peer.ip for peer in cluster.nodes)]):
            is_served(node, wanted, "after a rollout, with no network")
        expect(node, "what is staged is ordinary cache", 0, node.evict(wanted.ref))
        time.sleep(SETTLE_SECONDS)
        expect(node, "a node stages a rollout once", [], [*node.versions()])
        expect(node, "running prefetch again stages it again", [0, True], [prefetch(node, wanted), node.has(wanted)])
    cancel(cluster, *versions)


def waits_for_a_lease(cluster):
    today, tonight, shelved = (cluster.models.fresh(name) for name in ("today", "tonight", "shelved"))
    with cluster.guest((0, 8, 30)) as node:
        holder = Load(node, today.ref, hold=None)
        await_answers([holder], "with no faults")
        expect(node, "a rollout to disk passes a lease", 0, prefetch(node, shelved, "--tier", "disk"))
        expect(node, "it is then on disk", shelved.size, node.bytes_held(shelved, "disk"))
        expect(node, "a rollout to memory waits for a lease", 124, prefetch(node, tonight, "--timeout", "2"))
        finish([holder], "with no faults")
        stages(node, tonight, "once the lease has ended, though nobody watches any more")
    cancel(cluster, tonight, shelved)


def yields_space(cluster):
    staged, wanted = cluster.models.fresh("staged"), cluster.models.fresh("wanted")
    with cluster.guest((0, 8, 0)) as node:
        begin_slowly(node, staged)
        load = Load(node, wanted.ref, flags=["--no-wait"])
        cluster.network.shape(node)
        finish([load], "with a rollout in its way")
        expect(node, "a rollout yields its space to a reader", True, load.holding)
        stages(node, staged, "after it has yielded")
    cancel(cluster, staged)


def yields_the_link(cluster):
    """The rollout is a quarter ahead, so it would finish first if it shared the link."""
    staged, wanted = cluster.models.fresh("staged"), cluster.models.fresh("wanted")
    with cluster.guest() as node:
        begin_slowly(node, staged)
        finish([Load(node, wanted.ref)], "beside a rollout")
        expect(node, "a rollout pauses while a reader loads", False, node.has(staged))
        cluster.network.shape(node)
        stages(node, staged, "after its pause")
    cancel(cluster, staged)


def survives_a_crash(cluster):
    version, unwanted = cluster.models.fresh("staged"), cluster.models.fresh("unwanted")
    with cluster.guest() as node:
        begin_slowly(node, version)
        restart(node, signal.SIGKILL)
        stages(node, version, "by a node that crashed in its middle")
        begin_slowly(node, unwanted)
        cancel(cluster, version, unwanted)
        time.sleep(2 * SETTLE_SECONDS)
        expect(node, "a rollout that is cancelled in its middle stops", False, node.has(unwanted))


def passes_another(cluster):
    """Beside a leased version, memory has room for a second but not for one of twice the size."""
    today, small, wanted = (cluster.models.fresh(name) for name in ("today", "small", "wanted"))
    large = cluster.models.fresh("large", scale=2)
    with cluster.guest((0, 15, 0)) as node:
        holder = Load(node, today.ref, hold=None)
        await_answers([holder], "with no faults")
        expect(node, "a large rollout waits for a lease", 124, prefetch(node, large, "--timeout", "2"))
        expect(node, "a rollout passes one that waits", [0, True], [prefetch(node, small), node.has(small)])
        is_served(node, wanted, "past a rollout that waits")
        finish([holder], "with no faults")
        stages(node, large, "after others have passed it")
    cancel(cluster, large, small)
