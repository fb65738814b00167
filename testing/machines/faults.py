"""Faults, by the names that testing/README.md lists. Each lasts as long as its `with`."""

import signal
from contextlib import contextmanager


@contextmanager
def slow_links(names, share, network):
    for name in names:
        network.slow(name, share)
    yield
    for name in names:
        network.slow(name, 1)


def slow(fault, agents, network):
    return slow_links([agent.node.name for agent in agents], fault.to, network)


def slow_uplink(fault, agents, network):
    return slow_links({agent.node.domain for agent in agents}, fault.to, network)


@contextmanager
def freeze(fault, agents, network):
    for agent in agents:
        agent.send(signal.SIGSTOP)
    yield
    for agent in agents:
        agent.send(signal.SIGCONT)


@contextmanager
def kill(fault, agents, network):
    for agent in agents:
        agent.is_powered.clear()
        if fault.do == "crash":
            agent.kill()
        else:
            agent.power_off(keep_disk=fault.do == "reboot")
    yield
    for agent in agents:
        agent.ensure_running()
        agent.is_powered.set()


@contextmanager
def outside(fault, agents, network):
    """Whoever runs the machines strikes these, so their waits are reported apart."""
    yield


KINDS = {
    "slow": slow,
    "slow-uplink": slow_uplink,
    "freeze": freeze,
    "crash": kill,
    "reboot": kill,
    "wipe": kill,
    "outside": outside,
}
