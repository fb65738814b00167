import os
import shutil
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from agent import Agent
from guest import CARDS, Guest, host, together


@pytest.fixture(scope="session")
def guests() -> Iterator[list[Guest]]:
    """The first serves NFS. All three mount that, with the default options, at /mnt/4.2 and /mnt/3."""
    with tempfile.TemporaryDirectory(dir=os.environ["IMAGE"]) as folder:
        work = Path(folder)
        (work / "share").mkdir()
        shutil.copy(os.environ["CHAINLOAD"], work / "share/chainload")
        for card in range(CARDS):
            host(f"ip link add switch{card} up mtu 9000 type bridge")
        guests = together(lambda number: Guest(number, work), [1, 2, 3])
        try:
            guests[0].run("""exec &>/dev/null
                modprobe nfsd; mount -t nfsd nfsd /proc/fs/nfsd; mkdir -p /run/rpcbind /srv/export; rpcbind
                exportfs -o rw,no_root_squash,no_subtree_check 10.0.0.0/24:/srv/export
                rpc.mountd; rpc.statd; nfsdcld || true; rpc.nfsd --grace-time 10 8""")
            mount = """exec >/dev/null; mkdir -p /run/rpcbind /mnt/4.2 /mnt/3
                pidof rpcbind || { rpcbind; rpc.statd; } 2>&1
                for kind in 4.2 3; do mount -t nfs -o vers=$kind 10.0.0.1:/srv/export /mnt/$kind; done"""
            together(lambda it: it.run(mount), guests)
            yield guests
        finally:
            together(Guest.end, guests)


@pytest.fixture
def nfs() -> str:
    return "4.2"


@pytest.fixture
def store(guests: list[Guest], nfs: str) -> Iterator[str]:
    """An empty one, at the same path in every guest."""
    name = uuid.uuid4().hex
    guests[0].run(f"mkdir /srv/export/{name} /srv/export/{name}.registry")
    yield f"/mnt/{nfs}/{name}"
    guests[0].run(f"rm -rf /srv/export/{name}*")


@pytest.fixture
def agents(guests: list[Guest], store: str) -> Iterator[list[Agent]]:
    """They have yet to start."""
    agents = together(lambda it: Agent(it, store), guests)
    yield agents
    together(Agent.end, agents)
