"""Joins the machines' records of one run, and judges each phase against its limits."""

from collections import Counter, defaultdict
from statistics import median

import record

UNITS = {"slowest": "s", "median": "s", "slowest_hit": "s", "serving": "s", "status": "s", "agent_mb": "MB"}


def show(folders, with_details):
    """Returns whether every load got the right bytes, and every limit was kept."""
    phases = defaultdict(lambda: defaultdict(list))
    for path in (path for folder in folders for path in sorted(folder.rglob("*.jsonl"))):
        for event in record.read(path):
            phases[event["phase"]][event["event"]].append({**event, "machine": path.stem})
    if not phases:
        print("these folders hold no records")
    verdicts = [show_phase(name, events, with_details) for name, events in phases.items()]
    return bool(verdicts) and all(verdicts)


def show_phase(name, events, with_details):
    if len(events["phase"]) != 1:
        print(f"{name}: FAILED; there are {len(events['phase'])} records from storage, and there must be one")
        return False
    [phase] = events["phase"]
    # A load that was done again after a loss of power counts once, but a wrong byte always counts.
    loads = {
        tuple(load["number"]): load
        for load in sorted(events["load"], key=lambda it: it["outcome"] == "WRONG")
    }
    outcomes = Counter(load["outcome"] for load in loads.values()) + Counter(
        missing=phase["loads"] - len(loads)
    )
    figures = measure(phase, [load for load in loads.values() if "wait" in load], events)

    problems = [
        f"{count} {outcome}" for outcome, count in outcomes.items() if outcome not in ("right", "carried")
    ]
    if silent := set(phase["machines"]) - {event["machine"] for event in events["machine"]}:
        problems.append(f"no full record from {len(silent)} machines, such as {min(silent)}")
    if dead := [agent["address"] for agent in events["agent"] if agent["has_died"]]:
        problems.append(f"{len(dead)} agents died, such as {dead[0]}")
    problems += [f"status exited with {status['code']}" for status in events["status"] if status["code"]]
    missed = [
        f"{key} <= {limit}" for key, limit in phase["limits"].items() if figures.get(key, limit + 1) > limit
    ]
    verdict = (
        "FAILED: " + ", ".join(problems) if problems else "MISSED " + ", ".join(missed) if missed else "ok"
    )

    shown = [
        f"{key} {value:.2f} {UNITS[key]}" if key in UNITS else f"{key} {value:.4g}"
        for key, value in figures.items()
    ]
    loaded = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.items())
    print(f"{name}: {loaded}; {', '.join(shown)}; {verdict}")
    if with_details:
        for line in details(phase, loads.values(), events):
            print(f"  {line}")
    return verdict == "ok"


def measure(phase, loads, events):
    resumed = {node for event in events["resumed"] for node in event["nodes"]}
    struck = [load for load in loads if load["struck"] or load["node"] in resumed]
    healthy = [load for load in loads if not load["struck"] and load["node"] not in resumed]
    entered = sum((Counter(event["into"]) for event in events["traffic"]), Counter())
    sites = [count for domain, count in entered.items() if "rack" not in domain]
    to_nodes = [event["to_nodes"] for event in events["traffic"] if event["to_nodes"] is not None]
    counters = sum((Counter(agent["counters"]) for agent in events["agent"]), Counter())
    size = phase["model_bytes"]
    figures = {
        "slowest": [load["wait"] for load in healthy],
        "over_floor": [load["wait"] / load["floor"] for load in healthy],
        "median": [median(load["wait"] for load in healthy)] if healthy else [],
        "serving": [load["serving"] for load in healthy if "serving" in load],
        "slowest_hit": [load["wait"] for load in struck],
        "hit_over_floor": [load["wait"] / load["floor"] for load in struck],
        "storage_copies": [phase["storage"]["bytes"] / size],
        "rack_rereads": [phase["storage"]["reread_bytes"] / size],
        "site_copies": [count / size for count in sites],
        "received": [sum(to_nodes) / phase["asked_bytes"]] if to_nodes else [],
        "status": [status["took"] for status in events["status"]],
        "agent_mb": [agent["memory"] / 1e6 for agent in events["agent"]],
        "verdicts": [sum(count for name, count in counters.items() if name.startswith("verdicts_total"))],
        "bypasses": [sum(count for name, count in counters.items() if name.startswith("bypasses_total"))],
    }
    return {key: max(values) for key, values in figures.items() if values}


def details(phase, loads, events):
    worst = sorted((load for load in loads if "wait" in load), key=lambda load: -load["wait"])[:5]
    yield "slowest nodes: " + ", ".join(f"{load['node']} {load['wait']:.2f} s" for load in worst)
    yield f"loads began up to {max((load['late'] for load in loads), default=0):.2f} s late"
    busy = [machine["busy"] for machine in events["machine"]] or [0]
    yield f"a machine's processors were {median(busy):.0%} busy (most {max(busy):.0%})"
    yield f"storage also served {phase['storage']['index_bytes'] / 1e6:.1f} MB of manifests and other indexes"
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
