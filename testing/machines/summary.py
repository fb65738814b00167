"""Joins the machines' records of one run, and judges each phase against its limits."""

import math
import sys
from collections import Counter, defaultdict
from itertools import zip_longest
from statistics import median

import drawing
import names
import record

SECONDS = [
    "slowest",
    "median",
    "p99",
    "floor",
    "median_floor",
    "slowest_hit",
    "serving",
    "serving_median",
    "serving_p99",
    "status",
]
UNITS = {**dict.fromkeys(SECONDS, "s"), "agent_mb": "MB"}
STRETCH = 5


def read_phases(folders):
    phases = defaultdict(lambda: defaultdict(list))
    for path in (path for folder in folders for path in sorted(folder.rglob("*.jsonl"))):
        for event in record.read(path):
            phases[event["phase"]][event["event"]].append({**event, "machine": path.stem})
    return phases


def runs(folders):
    """What is saved of each phase."""
    return [judge(name, events) for name, events in read_phases(folders).items()]


def show(folders, with_details):
    """Returns whether every load got the right bytes, and every limit was kept."""
    phases = read_phases(folders)
    if not phases:
        print("these folders hold no records")
    verdicts = [show_phase(name, events, with_details) for name, events in phases.items()]
    for name, events in phases.items():
        if len(events["phase"]) == 1:
            [phase], path = events["phase"], folders[0] / f"{name}.svg"
            loads = [load for load in last_loads(events) if "wait" in load]
            path.write_text(drawing.svg(f"{phase['about']}: {name}", phase, loads))
            print(f"Each wait is drawn in {path}", file=sys.stderr)
    return bool(verdicts) and all(verdicts)


def show_phase(name, events, with_details):
    run = judge(name, events)
    verdict = "ok"
    if run["problems"]:
        verdict = "FAILED: " + ", ".join(run["problems"])
    elif run["missed"]:
        verdict = "MISSED " + ", ".join(f"{key} <= {run['limits'][key]}" for key in run["missed"])
    if not run["name"]:
        print(f"{name}: {verdict}")
        return False
    shown = [
        f"{key} {value:.2f} {UNITS[key]}" if key in UNITS else f"{key} {value:.4g}"
        for key, value in run["figures"].items()
    ]
    loaded = ", ".join(f"{count} {outcome}" for outcome, count in run["outcomes"].items())
    print(f"{name}: {loaded}; {', '.join(shown)}; {verdict}", flush=True)
    if with_details:
        for line in details(events["phase"][0], last_loads(events), events):
            print(f"  {line}")
    return verdict == "ok"


def last_loads(events):
    """A load that was done again after a loss of power counts once, but a wrong byte always counts."""
    loads = sorted(events["load"], key=lambda it: it["outcome"] == "WRONG")
    struck = {node for event in events["resumed"] + events["struck"] for node in event["nodes"]}
    loads = [{**load, "struck": load["struck"] or load["node"] in struck} for load in loads]
    return list({tuple(load["number"]): load for load in loads}.values())


def judge(name, events):
    if len(events["phase"]) != 1:
        problem = f"there are {len(events['phase'])} records from storage, and there must be one"
        return {"name": None, "phase": name, "problems": [problem]}
    [phase], loads = events["phase"], last_loads(events)
    outcomes = Counter(load["outcome"] for load in loads) + Counter(missing=phase["loads"] - len(loads))
    figures = measure(phase, [load for load in loads if "wait" in load], events)

    problems = [
        f"{count} {outcome}" for outcome, count in outcomes.items() if outcome not in ("right", "carried")
    ]
    if silent := set(phase["machines"]) - {event["machine"] for event in events["machine"]}:
        problems.append(f"no full record from {len(silent)} machines, such as {min(silent)}")
    if dead := [agent["address"] for agent in events["agent"] if agent["has_died"]]:
        problems.append(f"{len(dead)} agents died, such as {dead[0]}")
    if phase.get("must_strike") and not any(event["nodes"] for event in events["struck"]):
        problems.append("no planner was found to strike")
    # A listing that lacks a node exits with 1, as it must in a run with faults.
    failed = [it for it in events["status"] if it["code"] and "not known to be whole" not in it["said"]]
    problems += [f"status exited with {status['code']}" for status in failed]
    machines = events["machine"]
    kinds = Counter(f"{it['cores']} core{'s' * (it['cores'] > 1)} of {it['processor']}" for it in machines)
    return {
        **{key: phase[key] for key in ("name", "phase", "about", "seed", "has_engine", "limits")},
        "machines": len(phase["machines"]),
        "hardware": ("mostly " if len(kinds) > 1 else "")
        + max(kinds, key=kinds.get, default="unknown machines"),
        "has_unlimited_uplinks": bool(phase["unlimited_uplink"]),
        "busy_before": median([it["busy_before"] for it in machines] or [0]),
        "outcomes": outcomes,
        "figures": {key: round(value, 4) for key, value in figures.items()},
        "missed": [key for key, limit in phase["limits"].items() if figures.get(key, limit + 1) > limit],
        "problems": problems,
    }


def quantile(values, share):
    """By nearest rank, in a list that is empty if there are no values."""
    rank = math.ceil(share * len(values))
    return sorted(values)[rank - 1 : rank]


def servers(loads, floor):
    """Each node's longest wait, counted from when it was due to ask."""
    waits = [{**load, "wait": load["wait"] + load["late"], "floor": floor} for load in loads]
    return list({load["node"]: load for load in sorted(waits, key=lambda it: it["wait"])}.values())


def measure(phase, loads, events):
    if floors := phase.get("floors") or []:
        loads = servers(loads, floors[0])
    struck = [load for load in loads if load["struck"]]
    healthy = [load for load in loads if not load["struck"]]
    entered = sum((Counter(event["into"]) for event in events["traffic"]), Counter())
    sites = [count for domain, count in entered.items() if "rack" not in domain]
    to_nodes = [event["to_nodes"] for event in events["traffic"] if event["to_nodes"] is not None]
    counters = sum((Counter(agent["counters"]) for agent in events["agent"]), Counter())
    size, storage = phase["model_bytes"], phase["storage"]
    waits, serving = [load["wait"] for load in healthy], [it["serving"] for it in healthy if "serving" in it]
    figures = {
        "slowest": waits,
        "floor": [load["floor"] for load in healthy],
        "over_floor": [load["wait"] / load["floor"] for load in healthy],
        "median": quantile(waits, 0.5),
        "median_floor": floors[1:],
        "p99": quantile(waits, 0.99),
        "serving": serving,
        "serving_median": quantile(serving, 0.5),
        "serving_p99": quantile(serving, 0.99),
        "slowest_hit": [load["wait"] for load in struck],
        "hit_over_floor": [load["wait"] / load["floor"] for load in struck],
        "storage_copies": [storage["bytes"] / size] if storage else [],
        "rack_rereads": [storage["reread_bytes"] / size] if storage else [],
        "site_copies": [count / size for count in sites],
        "received": [sum(to_nodes) / phase["asked_bytes"]] if to_nodes else [],
        "status": [status["took"] for status in events["status"]],
        "agent_mb": [agent["memory"] / 1e6 for agent in events["agent"] if agent["memory"]],
        "agent_cores": [agent["cores"] for agent in events["agent"]],
        "etcd_cores": [member["cores"] for member in events["etcd"]],
        "verdicts": [names.total(counters, names.VERDICTS)] if counters else [],
        "bypasses": [names.total(counters, names.BYPASSES)] if counters else [],
    }
    return {key: max(values) for key, values in figures.items() if values}


def details(phase, loads, events):
    waited = sorted((load for load in loads if "wait" in load), key=lambda load: load["wait"])
    worst = waited[::-1][:5]
    yield "slowest nodes: " + ", ".join(f"{load['node']} {load['wait']:.2f} s" for load in worst)
    yield f"loads began up to {max((load['late'] for load in loads), default=0):.2f} s late"
    busy = [machine["busy"] for machine in events["machine"]] or [0]
    yield f"a machine's processors were {median(busy):.0%} busy (most {max(busy):.0%})"
    machines = [by_stretch(machine["samples"]) for machine in events["machine"]]
    busiest = " ".join(f"{100 * max(it):.0f}" for it in zip_longest(*machines, fillvalue=0))
    yield f"the busiest machine in each {STRETCH} s, %: {busiest}"
    last = {load["model"]: load["wait"] for load in waited if not load["struck"]}
    yield "slowest models: " + ", ".join(
        f"{name} {wait:.1f} s" for name, wait in Counter(last).most_common(6)
    )
    if phase["storage"]:
        rates = " ".join(f"{rate / 1e6:.1f}" for rate in by_stretch(phase["served"]))
        yield f"storage in each {STRETCH} s, MB/s: {rates}"
        yield f"storage also served {phase['storage']['index_bytes'] / 1e6:.1f} MB of manifests"
    yield from uplinks(phase["unlimited_uplink"], events["traffic"])
    groups = {"agents": events["agent"]}
    for scope in ("domain", "fleet"):
        planners = {agent["planners"].get(scope) for agent in events["agent"]}
        groups[f"{scope} planners"] = [agent for agent in events["agent"] if agent["address"] in planners]
    for name, group in {**groups, "members of etcd": events["etcd"]}.items():
        if group:
            cpu, mb = [it["cpu"] for it in group], [it["memory"] / 1e6 for it in group]
            seconds = f"{median(cpu):.1f} CPU-s (most {max(cpu):.1f})"
            yield f"{len(group)} {name}: {seconds}, {median(mb):.0f} MB (most {max(mb):.0f})"
    for name, value in sorted(
        sum((Counter(agent["counters"]) for agent in events["agent"]), Counter()).items()
    ):
        yield f"{name} {value:.0f}"
    for status in events["status"]:
        yield f"status at {status['at'] - status['took']:.0f} s took {status['took']:.2f} s:"
        yield from (f"  {line}" for line in status["said"].splitlines())


def by_stretch(samples):
    """The means of what was sampled each second."""
    sums = Counter()
    for moment, value in samples:
        sums[int(moment // STRETCH)] += value
    return [sums[at] / STRETCH for at in range(max(sums, default=-1) + 1)]


def uplinks(unlimited_rate, traffic):
    """Where no uplink was limited, each rack's traffic is replayed through a queue, second by second."""
    for way in ("into", "out_of"):
        racks = defaultdict(Counter)
        for event in traffic:
            for domain, count in event[way].items():
                if "rack" in domain:
                    racks[domain][round(event["at"])] += count
        if racks:
            most = max(rack.total() for rack in racks.values())
            line = f"most {way.replace('_', ' ')} a rack: {most / 1e6:.0f} MB"
            if unlimited_rate:
                behind = max(longest_queue(rack, unlimited_rate) for rack in racks.values())
                line += (
                    f"; an uplink of {unlimited_rate / 1e6:g} MB/s would have fallen {behind:.1f} s behind"
                )
            yield line


def longest_queue(bytes_by_second, rate):
    queued = longest = 0
    for second in range(max(bytes_by_second) + 1):
        queued = max(0, queued + bytes_by_second[second] - rate)
        longest = max(longest, queued)
    return longest / rate
