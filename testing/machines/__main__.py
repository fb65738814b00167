"""Times Chainload on links that the kernel shapes, on one machine or on many. See README.md."""

import argparse
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import across
import checks
import layout
import machine
import reproduce
import saved
import scenario
import summary
import yardsticks

NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]


def here(args):
    """Play a scenario on this machine, with a network namespace for each node, and print its figures."""
    if os.getpid() != 1:
        os.execvp("unshare", [*NAMESPACES, sys.executable, *sys.argv])
    # Every process, link and file is now in namespaces that end with this one.
    args.results = (args.results or Path(tempfile.mkdtemp(prefix="chainload-machines-"))).resolve()
    subprocess.run("mount -t tmpfs -o size=90%,huge=within_size scratch /run".split(), check=True)
    # An agent whose socket is under /run would keep its pins in one of these.
    subprocess.run("mount -t tmpfs state /var/lib".split(), check=True)
    os.environ["XDG_STATE_HOME"] = "/run"
    args.work, args.memory = Path("/run/work"), Path("/run/memory")
    plan = scenario.read(args)
    machine.Machine(plan, layout.on_one_machine(plan), args).play()
    print(f"Records and logs are in {args.results}", file=sys.stderr)
    sys.exit(0 if summary.show([args.results], args.details) else 1)


def join(args):
    """Play this machine's part in a scenario. Run the same command on every machine in the hosts file."""
    plan = scenario.read(args)
    machine.Machine(plan, layout.on_many_machines(plan, args), args).play()


def drive(args: argparse.Namespace) -> None:
    """Play a scenario on the machines in the hosts file, from this one, and print its figures."""
    results = args.results or Path(tempfile.mkdtemp(prefix="chainload-machines-"))
    flags = [f"--seed={args.seed}", f"--scale={args.scale}", f"--etcd={args.etcd}"]
    flags += [f"--set={it}" for it in args.set] + [f"--phases={','.join(args.phases or [])}"] * bool(
        args.phases
    )
    scenario.read(args)
    have_played = across.play(shlex.split(args.via), args.hosts, args.binary, args.scenario, flags, results)
    sys.exit(0 if summary.show([results], args.details) and have_played else 1)


def check(args):
    """Before a `join`, with the same flags: check this machine, and its links to two others."""
    plan = scenario.read(args)
    places = layout.on_many_machines(plan, args)
    problems = [*checks.own_problems(plan, places), *checks.problems_with_others(plan, places, args.binary)]
    sys.exit("\n".join(problems) or 0)


def measure(args):
    """Play the scenarios of docs/benchmarks.md, save the runs, and write that page. See scripts/reproduce."""
    sys.exit(0 if reproduce.play(args) else 1)


def go(args):
    """On the storage machine: start the loads of a `join --wait-for-go`, a few seconds from now."""
    (args.work / machine.GO).touch()


def show(args):
    """Print a line for each phase, from the gathered results of one run."""
    if args.save:
        saved.add(summary.runs(args.results), args.commit)
    sys.exit(0 if summary.show(args.results, args.details) else 1)


def write_page(args):
    """Write docs/benchmarks.md again from the saved runs."""
    saved.write_page()


def program(name):
    return Path(shutil.which(name) or sys.exit(f"there is no program {name}")).resolve()


def scenario_flags(flag):
    flag("scenario", help="a file, or the name of one in scenarios/")
    flag("--binary", type=program, default="chainload")
    flag("--seed", type=int, default=0, help="draws the nodes and the times; the bytes are always new")
    flag("--scale", type=float, default=1, help="multiplies every size and rate, but not the chunks")
    flag("--set", action="append", default=[], metavar="KEY=VALUE", help="such as fleet.chunk_kib=128")
    flag("--phases", type=lambda text: text.split(","), metavar="NAMES", help="only these")


def hosts_flags(flag):
    flag("--hosts", type=Path, required=True, help="a machine on each line: storage, etcd, and then agents")
    flag("--me", required=True, help="this machine's line in that file")
    flag("--etcd", type=int, default=1, metavar="N", help="how many of the machines are members of etcd")
    flag("--capped-outside", action="store_true", help="something else limits and slows the agents' links")


def main():
    parser = argparse.ArgumentParser(prog="testing/machines", description=__doc__)
    commands = parser.add_subparsers(required=True)
    work = {"type": Path, "default": "/var/tmp/chainload-machines", "help": "a folder on disk"}
    details = {"action": "store_true", "help": "add uplinks, processors, memory and the agents' counters"}

    def command(name, action, /, **defaults):
        sub = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action, **defaults)
        return sub.add_argument

    flag = command("here", here, name="run", resume=False, wait_for_go=False, start=0)
    scenario_flags(flag)
    flag("--yardstick", choices=yardsticks.KINDS, help="time this in place of Chainload")
    flag("--results", type=Path, metavar="DIR", help="default: a new temporary folder")
    flag("--details", **details)

    flag = command("reproduce", measure)
    flag("names", nargs="*", metavar="SCENARIO[:YARDSTICK]", help="default: all that the page lists")
    flag("--binary", type=program, required=True)
    flag("--previous", type=program, required=True, help="the binary of the last release")
    flag("--runs", type=int, default=1, metavar="N", help="of each")
    flag("--flags", default="", help="for `here`; such runs are not saved")

    flag = command("across", drive)
    scenario_flags(flag)
    flag("--hosts", type=Path, required=True, help="a machine on each line: storage, etcd, and then agents")
    flag("--etcd", type=int, default=1, metavar="N", help="how many of the machines are members of etcd")
    flag("--via", default="ssh -l root", help="is given a machine and a command, and runs it there as root")
    flag("--results", type=Path, metavar="DIR", help="default: a new temporary folder")
    flag("--details", **details)

    flag = command("check", check)
    scenario_flags(flag)
    hosts_flags(flag)

    flag = command("join", join)
    scenario_flags(flag)
    hosts_flags(flag)
    flag("--yardstick", choices=["ring"], help="time this in place of Chainload")
    flag("--name", required=True, help="new for each run")
    flag("--results", type=Path, required=True, metavar="DIR")
    flag("--start", type=float, default=0, metavar="UNIX_TIME", help="or later, if not all are ready")
    flag("--wait-for-go", action="store_true", help="so that you can time faults of your own")
    flag("--resume", action="store_true", help="rejoin the run after a loss of power")
    flag("--work", **work)
    flag("--memory", type=Path, default="/dev/shm/chainload-machines", help="a folder on tmpfs")

    command("go", go)("--work", **work)

    flag = command("summary", show)
    flag("results", type=Path, nargs="+", metavar="DIR")
    flag("--save", action="store_true", help="add the run to docs/benchmarks.md")
    flag("--commit", help="the one that was measured; default: the last that changed the binary's sources")
    flag("--details", **details)

    command("page", write_page)

    args = parser.parse_args()
    args.action(args)


main()
