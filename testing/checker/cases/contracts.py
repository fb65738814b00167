"""Scripted cases for what the interface and docs/ promise, on a node with memory for one version."""

import signal

from cases.calm import empty, wait_until_on_disk
from rig.load import NOBODY, Load, await_answers, finish
from rig.models import MIB
from rig.network import ETCD, STORE


def run(cluster):
    node = next(node for node in cluster.nodes if node.caps == {"accel": 0, "ram": 8 * MIB, "disk": 30 * MIB})
    empty([node])
    one, other = cluster.models.fresh("one"), cluster.models.fresh("other")
    for case in (refusals, leases, pins, alone):
        case(node, one, other)


def expect(node, what, wanted, got):
    node.record.add("expect", what=what, wanted=wanted, got=got)


def expect_at_most(node, what, most, got):
    node.record.add("expect", what=f"{what} ({got} against at most {most})", wanted=True, got=got <= most)


def is_served(node, version, why):
    load = Load(node, version.ref)
    finish([load], why)
    expect(node, f"served {why}", True, load.holding)


def is_refused(node, ref, code, what, *flags):
    load = Load(node, ref, flags=flags)
    finish([load], what)
    expect(node, what, code, load.code)


def restart(node, how):
    node.stop(how)
    node.start()
    node.wait_until_up()


def refusals(node, one, other):
    is_refused(node, node.cluster.models.fresh("huge", scale=3).ref, 73, "a version larger than the caps is refused")
    is_refused(node, one.ref, 73, "--tier accel with no accelerator is refused", "--tier", "accel")
    is_refused(node, "one@" + "0" * 64, 66, "an unpublished version is refused")


def leases(node, one, other):
    for style, how in (("heir", signal.SIGKILL), ("closer", signal.SIGKILL), ("closer", signal.SIGTERM)):
        holder = Load(node, one.ref, hold=None, style=style)
        await_answers([holder], "with no faults")
        holder.signal(signal.SIGSTOP)
        restart(node, how)
        lease = f"a frozen {style}'s lease, after {how.name} to the agent,"
        expect(node, f"{lease} stops evict", 76, node.evict(one.ref))
        is_refused(node, other.ref, 75, f"{lease} stops --no-wait", "--no-wait")
        holder.signal(signal.SIGCONT)
        finish([holder], "with no faults")
    holder = Load(node, one.ref, hold=None)
    await_answers([holder], "with no faults")
    queued = Load(node, other.ref)
    is_refused(node, other.ref, 124, "a queued load ends at --timeout", "--timeout", "1")
    holder.kill()
    finish([queued], "once the reader in its way is dead")


def pins(node, one, other):
    is_served(node, one, "before pinning")
    denied = node.ask("evict", one.ref, user=NOBODY, group=NOBODY, extra_groups=[])
    expect(node, "only an admin may evict", 77, denied.returncode)
    expect(node, "pin succeeds", 0, node.ask("pin", one.ref).returncode)
    restart(node, signal.SIGKILL)
    expect(node, "a pin stops evict after a restart", 76, node.evict(one.ref))
    is_refused(node, other.ref, 75, "a pin stops --no-wait after a restart", "--no-wait")
    expect(node, "unpin succeeds", 0, node.ask("unpin", one.ref).returncode)


def alone(node, one, other):
    cluster = node.cluster
    wait_until_on_disk(node, one)
    with cluster.network.cut([node.ip], [STORE, ETCD, *(peer.ip for peer in cluster.nodes)]):
        node.stop()
        early = Load(node, one.ref)
        node.start()
        finish([early], "from memory, cut off from everything, over a stale socket")
        node.power_off()
        node.power_on()
        is_served(node, one, "from disk after a reboot, cut off from everything")
