"""The last look of a reader that has many ranges, and no agent."""

import os
import signal
import subprocess
import sys

import pytest
from conftest import BINARY, Cluster

READER = """
import chainload, errno, sys
from chainload import _last_look, _ranges
_last_look.find_binary = lambda: sys.argv[3]
ranges = {"w": [(it << 19, (it << 19) + 1) for it in range(20)]}
model = chainload.open(sys.argv[1], socket=sys.argv[2], ranges=ranges)
print()
sys.stdin.read()
"""
COUNTING = """
home = sys.argv[2].removesuffix("socket")
answer, count = _last_look.LastLook._answer, lambda: open("/proc/self/maps").read().count(home)
def counted(*words):
    before, verdict = count(), answer(*words)
    print(count() - before, "more")
    return verdict
_last_look.LastLook._answer = counted
"""
REFUSING = """
def refuse(*_):
    raise OSError(errno.ENOMEM, "no mapping to spare")
_ranges._call = refuse
"""


@pytest.mark.parametrize(
    ("script", "said", "codes"),
    [(COUNTING, "0 more\n", [0]), (REFUSING, "", [65, -signal.SIGTERM])],
    ids=["uses up no mappings", "fails if none is left"],
)
def test_hashing_many_ranges(cluster: Cluster, script: str, said: str, codes: list[int]) -> None:
    ref, agent = cluster.publish("m", {"w": os.urandom(20 << 19)}), cluster.add_agent()
    argv = [sys.executable, "-uc", READER + script, ref, agent.socket, BINARY]
    with subprocess.Popen(argv, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline()
        agent.kill()
        assert reader.communicate()[0] == said
    assert reader.returncode in codes
