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


def slow(fault, agents, machine):
    return slow_links([agent.node.name for agent in agents], fault.to, machine.network)


def slow_uplink(fault, agents, machine):
    return slow_links({agent.node.domain for agent in agents}, fault.to, machine.network)


@contextmanager
def lossy(fault, agents, machine):
    for agent in agents:
        machine.network.lose(agent.node.name, fault.loss)
    yield
    for agent in agents:
        machine.network.lose(agent.node.name, 0)


@contextmanager
def freeze(fault, agents, machine):
    for agent in agents:
        agent.send(signal.SIGSTOP)
    yield
    for agent in agents:
        agent.send(signal.SIGCONT)


@contextmanager
def kill(fault, agents, machine):
    for agent in agents:
        agent.is_powered.clear()
        agent.send(signal.SIGKILL)
    for agent in agents:
        if fault.do == "crash":
            agent.kill()
        else:
            agent.power_off(keep_disk=fault.do != "wipe")
    yield
    for agent in agents:
        agent.ensure_running()
        agent.is_powered.set()


@contextmanager
def no_etcd(fault, agents, machine):
    if machine.etcd:
        machine.etcd.kill()
    yield
    if machine.etcd:
        machine.etcd.start(machine.etcd.command)


@contextmanager
def outside(fault, agents, machine):
    """Whoever runs the machines strikes these, so their waits are reported apart."""
    yield


KINDS = {
    "slow": slow,
    "slow-uplink": slow_uplink,
    "lossy": lossy,
    "freeze": freeze,
    "crash": kill,
    "reboot": kill,
    "wipe": kill,
    "dark": kill,
    "no-etcd": no_etcd,
    "outside": outside,
}
