"""One node's store directory hangs, and comes back. Meanwhile its folders are FUSE mounts that nobody serves."""

import contextlib
import ctypes
import os
import pathlib
import shutil
import time

from cases.contracts import expect, expect_at_most
from cases.fleets import own_registry
from rig.load import Load, await_answers, finish
from rig.record import wait_until

RETRY_SECONDS = 30  # From docs/reference/stores.md.
BESIDE_SECONDS = 4  # For a load that takes one, and "a second or two" from docs/limits.md.
LIBC, MNT_DETACH = ctypes.CDLL(None, use_errno=True), 2
LOAD_SECONDS = 10  # As beside a crawler: for a load that takes one.


def run(cluster, rng):
    endings = rng.sample([True, False], 2)
    for role, calls_end in zip((idle_lender, fellow_loader), endings):
        rack = rng.choice([8, 9])
        case(cluster, role, rack, calls_end)
        if not must_read(role, rack):
            case(cluster, role, 9, calls_end)


def must_read(role, rack):
    """While storage works, nobody borrows from another rack."""
    return role is fellow_loader or rack == 9


def case(cluster, role, rack, calls_end):
    first, second, third = (cluster.models.fresh("mounted") for _ in range(3))
    mount = Mount(cluster.store.root, cluster.work / f"mount-{len(cluster.guests)}", [first, second, third])
    flags = own_registry(cluster, f"{mount.root.name}-registry")
    what = f"a hung {role.__name__} in {'its' if rack == 9 else 'another'} rack"
    with cluster.guest(rack=rack, store=mount.root, **flags) as hung:
        with cluster.guest(**flags) as healthy:
            cluster.wait_until_whole([hung, healthy])
            cluster.wait_until_whole([healthy, hung])
            served_within(BESIDE_SECONDS, role(hung, healthy, first), f"beside {what}")
            expect(hung, f"{what} was given something to read", must_read(role, rack), is_stuck(hung))
            served_within(BESIDE_SECONDS, role(hung, healthy, second), f"again beside {what}")
        mount.come_back(calls_end)
        why = f"alone once its directory is back, its stuck calls {'ended' if calls_end else 'still stuck'}"
        served_within(LOAD_SECONDS + (0 if calls_end else RETRY_SECONDS), [Load(hung, third.ref)], why)


def idle_lender(hung, healthy, version):
    return [Load(healthy, version.ref)]


def fellow_loader(hung, healthy, version):
    early = Load(hung, version.ref)
    wait_until(lambda: is_stuck(hung), LOAD_SECONDS)
    return [early, Load(healthy, version.ref)]


def served_within(seconds, loads, why):
    """The limit is for the last load. A hung node's need only finish."""
    timed, since = loads[-1], time.monotonic()
    await_answers([timed], why)
    expect_at_most(timed.node, f"seconds to be served {why}", seconds, round(time.monotonic() - since, 1))
    finish(loads, why)
    expect(timed.node, f"served {why}", True, all(load.holding for load in loads))


def is_stuck(node):
    for thread in pathlib.Path(f"/proc/{node.agent.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "wchan").read_text() in ("fuse_get_req", "request_wait_answer"):
                return True
    return False


class Mount:
    """A copy of the store, with a dead mount over the folder of each of these versions."""

    def __init__(self, source, root, versions):
        self.root, self.servers = root, {}
        shutil.copytree(source / ".chainload", root / ".chainload")
        for version in versions:
            folder = bytes(shutil.copytree(source / version.folder, root / version.folder))
            self.servers[folder] = os.open("/dev/fuse", os.O_RDWR)
            options = f"fd={self.servers[folder]},rootmode=40000,user_id=0,group_id=0,allow_other"
            if LIBC.mount(b"dead", folder, b"fuse", ctypes.c_ulong(0), options.encode()):
                raise OSError(ctypes.get_errno(), "cannot mount FUSE")

    def come_back(self, calls_end):
        for folder, server in self.servers.items():
            LIBC.umount2(folder, MNT_DETACH)
            if calls_end:
                os.close(server)
