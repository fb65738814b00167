"""Joins the machines' records of one run."""

import json
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from statistics import median


def show(fleet, args):
    """On any machine, once the results are gathered. Fails unless every load got the right bytes."""
    events = defaultdict(lambda: defaultdict(list))
    for path in (path for folder in args.results for path in folder.rglob("*.jsonl")):
        for line in path.read_text().splitlines():
            event = json.loads(line)
            events[event["event"]][path.stem].append(event)

    if not events["agent"]:
        sys.exit("no machine with agents finished its record in these folders")
    silent = [host.address for host in fleet.having("agents") if host.address not in events["agent"]]
    if silent:
        print(f"no full record from {len(silent)} machines, such as {', '.join(silent[:5])}")
    is_right = show_waits(events["begun"], events["load"])
    for [reads] in events["storage"].values():
        print(
            f"storage: {reads['bytes'] / reads['model_bytes']:.3f} copies by {reads['readers']} machines, "
            f"{reads['domain_rereads']} chunks read twice by a domain, "
            f"{reads['manifest_reads']} manifest reads"
        )
    show_traffic(fleet, events["received"], args)
    busy = [machine[-1]["busy"] for machine in events["machine"].values()]
    print(f"a machine's CPU was {median(busy):.0%} busy (most {max(busy):.0%})")
    show_agents([agent for machine in events["agent"].values() for agent in machine])
    for address, samples in sorted(events["etcd"].items()):
        peak = max(after["cpu"] - before["cpu"] for before, after in pairwise(samples))
        print(
            f"etcd {address}: {samples[-1]['cpu'] - samples[0]['cpu']:.1f} CPU-s in {len(samples) - 1} s, "
            f"{peak:.2f} in its busiest second, {max(it['memory'] for it in samples) / 1e6:.0f} MB"
        )
    sys.exit(not is_right or bool(silent))


def show_waits(begun, loads):
    outcomes, waits = Counter(), {"healthy": [], "struck": []}
    for address, [first, *again] in begun.items():
        ended = {load["agent"]: load for load in loads[address]}
        outcomes.update("unfinished" for agent in first["loaders"] if agent not in ended)
        outcomes.update(load["outcome"] for load in loads[address])
        group = "struck" if first["struck"] or again else "healthy"
        waits[group] += [(load["wait"], agent) for agent, load in ended.items() if load["outcome"] == "right"]
    print("loads:", ", ".join(f"{count} {outcome}" for outcome, count in outcomes.items()))
    if late := [first["at"] for first, *_ in begun.values() if first["at"] > 0]:
        print(f"{len(late)} machines began late, by up to {max(late):.1f} s, which counts in their waits")
    for group, ranked in waits.items():
        if ranked:
            ranked.sort()
            print(
                f"{len(ranked)} {group}: slowest {ranked[-1][0]:.1f} s ({ranked[-1][1]}), "
                f"median {ranked[len(ranked) // 2][0]:.1f} s, fastest {ranked[0][0]:.1f} s"
            )
    return set(outcomes) == {"right"}


def show_traffic(fleet, received, args):
    domains = {host.address: host.domain for host in fleet.having("agents")}
    by_second = {way: defaultdict(Counter) for way in ("in", "out")}
    by_machine = Counter()
    for address, samples in received.items():
        for sample in samples:
            second = round(sample["at"])
            for sender, count in sample["senders"].items():
                by_machine[address] += count / 1e6
                if sender != domains[address]:
                    by_second["in"][domains[address]][second] += count / 1e6
                    if sender in domains.values():
                        by_second["out"][sender][second] += count / 1e6
    print(f"a machine received {median(by_machine.values()):.0f} MB (most {max(by_machine.values()):.0f})")

    for way, uplinks in by_second.items():
        if not uplinks:
            continue
        rows = {domain: uplink_use(seconds, args.uplink) for domain, seconds in sorted(uplinks.items())}
        totals, peaks, queues = zip(*rows.values(), strict=True)
        print(
            f"uplinks {way}: {median(totals):.0f} MB (most {max(totals):.0f}, "
            f"or {max(totals) / args.uplink:.1f} s at {args.uplink:g} MB/s), "
            f"busiest second {max(peaks):.1f} MB, longest queue {max(queues):.1f} s"
        )
        for domain, (total, peak, queue) in rows.items() if args.domains else ():
            print(f"  {domain}: {total:.0f} MB, busiest second {peak:.1f} MB, longest queue {queue:.1f} s")


def uplink_use(mb_by_second, mb_s):
    """MB in all, in the busiest second, and how many seconds behind an uplink of this rate would fall."""
    queued = longest = 0
    for second in range(max(mb_by_second) + 1):
        queued = max(0, queued + mb_by_second[second] - mb_s)
        longest = max(longest, queued)
    return mb_by_second.total(), max(mb_by_second.values()), longest / mb_s


def show_agents(agents):
    groups = {"agents": agents}
    for scope in ("domain", "fleet"):
        planners = {agent["planners"].get(scope) for agent in agents}
        groups[f"{scope} planners"] = [agent for agent in agents if agent["agent"] in planners]
    for name, group in groups.items():
        if group:
            cpu, memory = [it["cpu"] for it in group], [it["memory"] / 1e6 for it in group]
            print(
                f"{len(group)} {name}: {median(cpu):.1f} CPU-s (most {max(cpu):.1f}), "
                f"{median(memory):.1f} MB (most {max(memory):.1f})"
            )
    totals = sum((Counter(agent["counters"]) for agent in agents), Counter())
    print("counted by the agents:")
    for name, value in sorted(totals.items()):
        print(f"  {name} {value:.0f}")
