"""Times Chainload on links that the kernel shapes, on one machine or on many. See README.md."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import layout
import machine
import scenario
import summary

NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]


def here(args):
    """Play a scenario on this machine, with a network namespace for each node, and print its figures."""
    if os.getpid() != 1:
        os.execvp("unshare", [*NAMESPACES, sys.executable, *sys.argv])
    # Every process, link and file is now in namespaces that end with this one.
    args.results = (args.results or Path(tempfile.mkdtemp(prefix="chainload-machines-"))).resolve()
    subprocess.run("mount -t tmpfs -o size=90% scratch /run".split(), check=True)
    args.work, args.memory = Path("/run/work"), Path("/run/memory")
    plan = scenario.read(args)
    machine.Machine(plan, layout.on_one_machine(plan), args).play()
    print(f"Records and logs are in {args.results}", file=sys.stderr)
    sys.exit(0 if summary.show([args.results], args.details) else 1)


def join(args):
    """Play this machine's part in a scenario. Run the same command on every machine in the hosts file."""
    plan = scenario.read(args)
    machine.Machine(plan, layout.on_many_machines(plan, args), args).play()


def go(args):
    """On the storage machine: start the loads of a `join --wait-for-go`, a few seconds from now."""
    (args.work / machine.GO).touch()


def show(args):
    """Print a line for each phase, from the gathered results of one run."""
    sys.exit(0 if summary.show(args.results, args.details) else 1)


def program(name):
    return Path(shutil.which(name) or sys.exit(f"there is no program {name}")).resolve()


def scenario_flags(flag):
    flag("scenario", help="a file, or the name of one in scenarios/")
    flag("--binary", type=program, default="chainload")
    flag("--seed", type=int, default=0, help="draws the nodes and the times; the bytes are always new")
    flag("--scale", type=float, default=1, help="multiplies every size and rate, but not the chunks")
    flag("--set", action="append", default=[], metavar="KEY=VALUE", help="such as fleet.chunk_kib=128")
    flag("--phases", type=lambda text: text.split(","), metavar="NAMES", help="only these")
    flag("--ring", action="store_true", help="time a plain TCP ring in place of Chainload")


def main():
    parser = argparse.ArgumentParser(prog="testing/machines", description=__doc__)
    commands = parser.add_subparsers(required=True)
    work = {"type": Path, "default": "/var/tmp/chainload-machines", "help": "a folder on disk"}
    details = {"action": "store_true", "help": "add uplinks, processors, memory and the agents' counters"}

    def command(name, action, /, **defaults):
        sub = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action, **defaults)
        return sub.add_argument

    flag = command("here", here, name="run", resume=False, wait_for_go=False)
    scenario_flags(flag)
    flag("--results", type=Path, metavar="DIR", help="default: a new temporary folder")
    flag("--details", **details)

    flag = command("join", join)
    scenario_flags(flag)
    flag("--hosts", type=Path, required=True, help="a machine on each line: storage, etcd, and then agents")
    flag("--me", required=True, help="this machine's line in that file")
    flag("--etcd", type=int, default=1, metavar="N", help="how many of the machines are members of etcd")
    flag("--name", required=True, help="new for each run")
    flag("--results", type=Path, required=True, metavar="DIR")
    flag("--capped-outside", action="store_true", help="something else limits and slows the agents' links")
    flag("--wait-for-go", action="store_true", help="so that you can time faults of your own")
    flag("--resume", action="store_true", help="rejoin the run after a loss of power")
    flag("--work", **work)
    flag("--memory", type=Path, default="/dev/shm/chainload-machines", help="a folder on tmpfs")

    command("go", go)("--work", **work)

    flag = command("summary", show)
    flag("results", type=Path, nargs="+", metavar="DIR")
    flag("--details", **details)

    args = parser.parse_args()
    args.action(args)


main()
