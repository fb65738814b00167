"""Times Chainload on separate machines. Each command acts on the machine that runs it; see README.md."""

import argparse
from pathlib import Path

import agents
import links
import load
import model
import services
import summary
from hosts import Fleet


def main():
    parser = argparse.ArgumentParser(prog="testing/machines", description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True, help="the file that lists every machine")
    parser.add_argument("--me", metavar="ADDRESS", help="this machine's address in that file")
    parser.add_argument("--work", type=Path, default="/var/tmp/chainload-bench", help="a folder on disk")
    parser.add_argument("--memory", type=Path, default="/dev/shm/chainload-bench", help="a folder on tmpfs")
    parser.add_argument("--link", type=float, default=12.5, metavar="MB/S", help="each agent's, each way")
    parser.add_argument("--uplink", type=float, default=25, metavar="MB/S", help="each domain's, each way")
    commands = parser.add_subparsers(required=True)

    def command(name, action):
        sub = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action)
        return sub.add_argument

    flag = command("shape", links.shape)
    flag("--storage", type=float, default=40, metavar="MB/S", help="what storage sends in all")
    flag("--storage-each", type=float, default=2, metavar="MB/S", help="what it sends to one agent")
    command("unshape", links.unshape)

    command("serve", services.serve)

    flag = command("model", model.make)
    flag("name")
    flag("--mb", type=float, default=640)
    flag("--files", type=int, default=1200)
    flag("--chunk-size", default="128KiB")

    command("start", agents.start)
    flag = command("crash", agents.crash)
    flag("--agents", type=int, metavar="N", help="only the first N")
    flag("--keep-disk", action="store_true", help="as a reboot does")

    flag = command("load", load.run)
    flag("name", help="a model made by `model`")
    flag("--at", type=float, required=True, metavar="UNIX_TIME", help="when every machine starts")
    flag("--results", type=Path, required=True, metavar="DIR")
    flag("--agents", type=int, metavar="N", help="only the first N load; the rest stay idle")
    flag("--record", type=float, default=70, metavar="S", help="record at least this long")
    flag("--timeout", type=float, default=150, metavar="S", help="give a load up after this long")
    flag("--slow", type=float, nargs=3, metavar=("FROM", "UNTIL", "MB/S"), help="slow this machine's link")
    flag("--freeze", type=float, nargs=2, metavar=("FROM", "UNTIL"), help="stop this machine's agents")
    flag("--struck", action="store_true", help="you will strike this machine in some other way")

    flag = command("summary", summary.show)
    flag("results", type=Path, nargs="+", help="the folders that `load` wrote for one run")
    flag("--domains", action="store_true", help="add a row for each domain")

    args = parser.parse_args()
    args.action(Fleet.read(args.hosts, args.me), args)


main()
