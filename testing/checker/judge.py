"""Checks a record against the promises. Each check yields a sentence for every breach.

As a program, it judges the five promises on a record from standard input. The lab's `chaos` uses it so.
"""

import collections
import json
import signal
import sys
from collections.abc import Iterator

EXCUSE_GRACE_SECONDS = 2  # Answers already on the wire when a fault heals.
CTIME_LAG_SECONDS = 0.01  # The kernel stamps files by its last tick.
EVICTION_LAG_SECONDS = 0.25  # An eviction that is under way as the load it is for is served or killed.
OVERHEAD_BYTES = 256 << 10  # What a cap counts besides the files' bytes, for a tier's few versions.
STARVED_SECONDS = 1  # Promise 5 counts a process that has not run for this long as a failure.
OUTPACED = 2, 20  # It lets a read be cancelled after so many seconds, at so many times less than a peer gets.
LATELY_SECONDS = 15
NEVER = {"t": float("inf")}
WEIGHTS = (".safetensors", ".bin")
STEPS = ("asked", "started", "stopped", "first", "released", "last", "killed", "due", "timed", "ended")


class History:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        loads = collections.defaultdict(dict)
        for event in events:
            self.of[event["kind"]].append(event)
            if event["kind"] in STEPS:
                loads[event["load"]].setdefault(event["kind"], event)
        self.loads = list(loads.values())
        self.nodes = {node["name"]: node for node in self.of["node"]}
        self.versions = {version["ref"]: version for version in self.of["version"]}

    def size(self, ref):
        return sum(self.versions[ref]["sizes"].values())

    def hashes(self, asked):
        """What a load should see. The files of the versions that it takes `--with` have a prefix."""
        prefixes = ["", *(f"with{number}/" for number in range(len(refs(asked)) - 1))]
        parts = zip(prefixes, (self.versions.get(ref, {"hashes": {}})["hashes"] for ref in refs(asked)))
        return within(asked, {prefix + path: digest for prefix, hashes in parts for path, digest in hashes.items()})

    def views(self):
        """Everything a reader saw, beside what it should have seen."""
        for load in self.loads:
            for when in ("first", "last"):
                for how in ("mapped", "opened"):
                    if when in load and load[when][how] is not None and not killed_before(load, when):
                        yield load, when, how, load[when][how], self.hashes(load["asked"])

    def leases(self):
        """(node, version, from, to) for the times at which a reader certainly held a lease."""
        for load in self.loads:
            asked = load["asked"]
            began = load.get("started" if asked["style"] == "early" and "stopped" not in load else "first")
            if began and asked["style"] != "squatter":
                end = min(load.get(step, NEVER)["t"] for step in ("released", "killed", "ended"))
                yield from ((asked["node"], ref, began["t"], end) for ref in refs(asked))


def refs(asked):
    return [asked["ref"], *asked.get("also", [])]


def within(asked: dict, by_path: dict) -> dict:
    """What is said of the files in a load's part."""
    return {path: by_path[path] for path in asked.get("only") or by_path}


def killed_before(load, step):
    return load.get("killed", NEVER)["t"] <= load[step]["t"]


def was_stopped(load):
    """By `run --early`, before the reader had every file or just after."""
    return "stopped" in load or load.get("last", {}).get("is_told_to_stop", False)


def name(load):
    asked = load["asked"]
    return f"load {asked['load']} ({asked['style']}, {asked['ref'][:18]} on {asked['node']} at t={asked['t']})"


def right_bytes(history):
    for load, when, how, seen, wanted in history.views():
        if wrong := [path for path in seen if path in wanted and seen[path] != wanted[path]]:
            yield f"{name(load)}: wrong bytes {how} at its {when} look, in {wrong}"


def whole_version(history):
    for load, when, how, seen, wanted in history.views():
        if when == "first" and seen.keys() != wanted.keys():
            yield f"{name(load)}: files missing or extra when {how}: {sorted(seen.keys() ^ wanted.keys())}"
        others = [version["hashes"] for version in history.versions.values()]
        strange = [path for path in seen if path in wanted and seen[path] != wanted[path]]
        if mixed := [path for path in strange if any(other.get(path) == seen[path] for other in others)]:
            yield f"{name(load)}: another version's files {how} at its {when} look: {mixed}"


def early_files_are_whole(history):
    """Every file is there from the start, only weights are late, and each opens at the first try and is right."""
    loads = {load["asked"]["load"]: load for load in history.loads}
    for look in history.of["looked"]:
        load = loads[look["load"]]
        if load.get("killed", NEVER)["t"] <= look["t"]:
            continue
        wanted = history.hashes(load["asked"])
        if wrong := {path: seen for path, seen in look["opened"].items() if seen != wanted.get(path)}:
            yield f"{name(load)}: early, at t={look['t']}, it got {wrong}"
        if set(look["listed"]) != wanted.keys() and "stopped" not in load:
            yield f"{name(load)}: its early listing differs in {sorted(wanted.keys() ^ set(look['listed']))}"
        if late := [path for path in look["late"] if not path.endswith(WEIGHTS) and "stopped" not in load]:
            yield f"{name(load)}: started before {late} had arrived"


def leases_hold(history):
    for load, when, how, seen, _ in history.views():
        if when == "last" and seen != load["first"][how]:
            yield f"{name(load)}: its files, {how}, changed or went while it held them"
    for load in history.loads:
        if "started" in load and not {"last", "killed", "stopped"} & load.keys():
            yield f"{name(load)}: the reader did not live to its release: {load.get('ended')}"
    for node, ref, start, end in history.leases():
        for evict in history.of["evict"]:
            same = (evict["node"], evict["ref"]) == (node, ref)
            if same and evict["code"] in (0, 66) and start < evict["since"] and evict["t"] < end:
                yield f"{node}: evict of leased {ref[:18]} exited with {evict['code']} at t={evict['t']}"


def evict_is_truthful(history):
    """A version that `ls` showed in memory is still cached, unless a load or another `evict` may have removed it."""
    for evict in history.of["evict"]:
        node, ref = evict["node"], evict["ref"]
        listings = [ls for ls in history.of["listed"] if ls["node"] == node and ls["t"] <= evict["since"]]
        if evict["code"] != 66 or not listings:
            continue
        since, tiers = listings[-1]["since"], listings[-1]["tiers"].get(ref, {})
        loads = [(load["asked"], load.get("ended", NEVER)) for load in history.loads if load["asked"]["node"] == node]
        evicts = [e for e in history.of["evict"] if (e["node"], e["ref"]) == (node, ref) and e["code"] not in (66, 76)]
        spans = [(asked["t"], ended["t"]) for asked, ended in loads] + [(e["since"], e["t"]) for e in evicts]
        undisturbed = not any(start < evict["t"] and since < end for start, end in spans)
        if undisturbed and (tiers.get("accel") or tiers.get("ram")):
            yield f"{node}: evict called {ref[:18]} not cached at t={evict['t']}, but ls had shown {tiers}"


def caps_hold(history):
    for usage in history.of["usage"]:
        if usage["bytes"] > (cap := history.nodes[usage["node"]]["caps"][usage["tier"]]):
            yield f"{usage['node']}: {usage['bytes']} bytes in {usage['tier']}, capped at {cap}, at t={usage['t']}"


def loads_finish(history):
    for load in history.loads:
        if "due" in load and min(load.get(step, NEVER)["t"] for step in ("first", "ended")) > load["due"]["t"]:
            yield f"{name(load)}: still waiting at t={load['due']['t']}, {load['due']['why']}"


def waits(history):
    """(load, seconds until its command started) for the loads that have a limit."""
    return [(load, load.get("started", NEVER)["t"] - load["asked"]["t"]) for load in history.loads if "timed" in load]


def healthy_keep_pace(history):
    for load, wait in waits(history):
        if wait > load["timed"]["seconds"]:
            yield f"{name(load)}: waited {wait:.1f} s beside a crawling {load['timed']['what']}"


def errors_have_cause(history):
    for load in history.loads:
        failed = "started" not in load or was_stopped(load)
        if "ended" in load and failed and "killed" not in load and not has_cause(history, load):
            yield f"{name(load)}: exit {load['ended']['code']} at t={load['ended']['t']}: {load['ended']['stderr']!r}"


def whole_readers_run_on(history):
    """Nothing stops a reader that had all its files a second before its `--timeout`."""
    for load in history.loads:
        asked, flags = load["asked"], load["asked"]["flags"]
        deadline = asked["t"] + float(flags[-1]) if "--timeout" in flags else NEVER["t"]
        if was_stopped(load) and "first" in load and load["first"]["t"] + 1 < deadline:
            yield f"{name(load)}: got SIGTERM, though it had every file at t={load['first']['t']}"


def has_cause(history, load):
    asked, ended = load["asked"], load["ended"]
    code, flags, ref = ended["code"], asked["flags"], asked["ref"]
    if ref not in history.versions:
        return code == 66
    if code == 73:
        caps = history.nodes[asked["node"]]["caps"]
        sizes = [size for ref in set(refs(asked)) for size in within(asked, history.versions[ref]["sizes"]).values()]
        return not can_fit(sizes, caps["accel"], 0 if "accel" in flags else caps["ram"])
    if code == 75:
        return "--no-wait" in flags
    if code == 124:
        return "--timeout" in flags and ended["t"] - asked["t"] >= float(flags[-1])
    return any(
        excuse["since"] <= ended["t"]
        and asked["t"] <= excuse["t"] + EXCUSE_GRACE_SECONDS
        and code in {"source": [65], "absence": [65, 66], "denial": [77], "outage": [1]}[excuse["cause"]]
        and excuse.get("ref", ref) in refs(asked)
        and excuse.get("node", asked["node"]) == asked["node"]
        for excuse in history.of["excuse"]
    )


def can_fit(sizes, accel, ram):
    """Tries every way to share the files between two empty tiers. A file is never split."""
    in_accel = {0}
    for size in sizes:
        in_accel |= {used + size for used in in_accel if used + size <= accel}
    return sum(sizes) - max(in_accel) <= ram


def chunk_reads(history, calm, ref):
    """For each chunk, the reads in which storage sent any of it, or kept a repeat waiting while it looked."""
    version, reads = history.versions[ref], collections.defaultdict(list)
    step, prefix = version["chunk_bytes"], version["folder"] + "/"
    for served in history.of["served"]:
        if served["path"].startswith(prefix) and served["since"] <= calm["t"]:
            sent = range(served["start"] // step, -(-served["end"] // step))
            for index in {*sent, *(look["chunk"] for look in served["looks"])}:
                reads[served["path"], index].append(served)
    return reads


def repeats(history, calm, ref):
    """(chunk, a rack's read of it, that rack's next read of it)"""
    racks = {node["ip"]: node["rack"] for node in history.of["node"]}
    for chunk, reads in chunk_reads(history, calm, ref).items():
        latest = {}
        for read in sorted(reads, key=lambda read: read["since"]):
            rack = racks[read["ip"]]
            if rack in latest:
                yield chunk, latest[rack], read
            latest[rack] = read


def was_outpaced(history: History, read: dict, again: dict) -> bool:
    """The read was given up after 2 s, at under a twentieth of what another node of its rack was getting."""
    racks, (seconds, factor) = {node["ip"]: node["rack"] for node in history.of["node"]}, OUTPACED
    ended = min(read["t"], again["since"])
    lasted = ended - read["since"]
    if read["end"] == read["asked_end"] or lasted < seconds:
        return False
    least = (read["end"] - read["start"]) / lasted * factor
    return any(
        other["ip"] != read["ip"]
        and racks[other["ip"]] == racks[read["ip"]]
        and again["since"] - LATELY_SECONDS < other["t"] < again["since"]
        and other["end"] - other["start"] > least * (other["t"] - other["since"])
        for other in history.of["served"]
    )


def objection(history, ref, chunk, earlier, again):
    """Why a repeat is not of a chunk that every node has dropped; None only if the record shows that it is."""
    look = next((look for look in again["looks"] if look["chunk"] == chunk[1]), None)
    if not look:
        return "nothing gave a reason to drop it, or the earlier read had not ended"
    if look["twin"]:
        return "another chunk has the same bytes, so its copies cannot be told"
    if earlier["end"] < earlier["asked_end"]:
        return "the earlier read was abandoned"
    for copy in look["copies"]:
        if copy["dropped"] is None or copy["dropped"] + CTIME_LAG_SECONDS > look["since"]:
            return f"{copy['node']} held it in {copy['tier']}"
    if not any(copy["dropped"] > earlier["t"] for copy in look["copies"]):
        return "no node was seen to keep the earlier read"
    for copy in last_copies(look["copies"]):
        if not (was_evicted_by_hand(history, ref, copy) or was_in_the_way(history, ref, copy)):
            return f"{copy['node']} dropped it from {copy['tier']} at t={copy['dropped']} for no reason"
    return None


def last_copies(copies):
    """The last in each node's memory, and on its disk. A move between memory tiers needs no reason."""
    in_order = sorted(copies, key=lambda copy: copy["dropped"])
    return {(copy["node"], copy["tier"] == "disk"): copy for copy in in_order}.values()


def was_evicted_by_hand(history, ref, copy):
    return any(
        (evict["node"], evict["ref"], evict["code"]) == (copy["node"], ref, 0)
        and evict["since"] - CTIME_LAG_SECONDS <= copy["dropped"] <= evict["t"]
        for evict in history.of["evict"]
    )


def was_in_the_way(history, ref, copy):
    """Other versions were waited for, and the tier had no room for them. A cancelled load is no reason."""
    waiting = set()
    for load in history.loads:
        asked, answered = load["asked"], min(load.get(step, NEVER)["t"] for step in ("started", "ended"))
        if asked["t"] - CTIME_LAG_SECONDS <= copy["dropped"] <= answered + EVICTION_LAG_SECONDS:
            if asked["node"] == copy["node"]:
                waiting.add(asked["ref"])
    wanted = copy["used"] + sum(map(history.size, waiting)) + OVERHEAD_BYTES
    return bool(waiting - {ref}) and wanted > history.nodes[copy["node"]]["caps"][copy["tier"]]


def end_of(history: History, calm: dict) -> float:
    """A calm is over once the machine has starved the rig, which is also the store."""
    stalls = (it for it in history.of["stall"] if it["seconds"] >= STARVED_SECONDS and calm["since"] < it["t"])
    return min([calm["t"], *(it["t"] - it["seconds"] for it in stalls)])


def once_per_domain(history):
    names = {node["ip"]: node["name"] for node in history.of["node"]}
    for calm in history.of["calm"]:
        stall = max((s["seconds"] for s in history.of["stall"] if calm["since"] < s["t"] < calm["t"]), default=0)
        for ref in calm["refs"]:
            forbidden = [
                f"{chunk} by {[(names[read['ip']], read['since']) for read in reads]}: {why}"
                for chunk, *reads in repeats(history, calm, ref)
                if reads[1]["since"] <= end_of(history, calm)
                and not was_outpaced(history, *reads)
                and (why := objection(history, ref, chunk, *reads))
            ]
            if forbidden:
                yield (
                    f"{calm['name']} (t={calm['since']}, machine stalled {stall} s): {len(forbidden)} repeated reads "
                    f"of {ref[:18]} within a rack, such as {forbidden[0]}"
                )


def only_wanted_files_are_read(history: History) -> Iterator[str]:
    """For versions of which parts were loaded in a calm."""
    for calm in history.of["calm"]:
        for ref in calm["refs"]:
            asks, version = [it for it in history.of["asked"] if it["ref"] == ref], history.versions[ref]
            reads = chunk_reads(history, calm, ref) if any(it.get("only") for it in asks) else {}
            for (path, index), (read, *_) in reads.items():
                parts = (within(it, version["sizes"]) for it in asks if it["t"] <= read["t"])
                if not any(path.removeprefix(version["folder"] + "/") in part for part in parts):
                    yield f"chunk {index} of {path} was read at t={read['since']}, before anyone wanted it"


def run_is_transparent(history):
    for load in history.loads:
        asked, ended = load["asked"], load.get("ended")
        if "first" in load:
            home = history.nodes[asked["node"]]["home"]
            tiers = ("accel",) if "accel" in asked["flags"] else ("accel", "ram")
            if not all(place.startswith(tuple(f"{home}/{t}/" for t in tiers)) for place in load["first"]["places"]):
                yield f"{name(load)}: files outside {tiers}: {load['first']['places']}"
            if load["first"]["writable"] or not load["started"]["same_dir"]:
                yield f"{name(load)}: writable, or {{}} is not CHAINLOAD_MODEL_DIR"
        if ended and "killed" not in load:
            if "last" in load and not was_stopped(load) and ended["code"] != asked["code"]:
                yield f"{name(load)}: the command's exit code was not run's own"
            if (started := load.get("started")) and asked["style"] != "ranges":  # That one has no `run`.
                if started["grandparent"] != ended["pid"] or started["group"] != ended["pid"]:
                    yield f"{name(load)}: the command's parent or group was not run's own"
            if ("started" not in load or was_stopped(load)) and not ended["stderr"].strip():
                yield f"{name(load)}: failed without saying why"


def store_is_respected(history):
    for version in history.of["version"]:
        if strays := [path for path in version["touched"] if not path.startswith(".chainload/")]:
            yield f"publishing {version['ref']} wrote {strays}"
    for request in history.of["odd_request"]:
        yield f"an agent asked storage for more than a plain GET: {request['line']}"


def agents_survive(history):
    """An agent may abort while it is refused memory, and may die in no other way and at no other time."""

    def is_starved(event):
        spans = (span for span in history.of["no_memory"] if span["node"] == event["node"])
        return any(span["since"] <= event["t"] <= span["t"] for span in spans)

    for death in history.of["agent_died"]:
        if not (is_starved(death) and death["code"] == -signal.SIGABRT):
            yield str(death)
    for panic in history.of["panic"]:
        # Rust's runtime aborts by way of a panic if it cannot map a new thread's signal stack.
        if not (is_starved(panic) and "library/std/src/sys/pal/unix/stack_overflow.rs" in panic["line"]):
            yield str(panic)


def scripted_cases(history):
    for case in history.of["expect"]:
        if case["got"] != case["wanted"]:
            yield f"{case['what']}: wanted {case['wanted']}, got {case['got']} at t={case['t']}"


CHECKS = {
    right_bytes: "promise 1",
    whole_version: "promise 2",
    early_files_are_whole: "promise 1",
    leases_hold: "promise 3",
    caps_hold: "promise 3",
    loads_finish: "promise 4",
    errors_have_cause: "promise 4",
    whole_readers_run_on: "promise 4",
    once_per_domain: "promise 5",
    only_wanted_files_are_read: "parts",
    healthy_keep_pace: "stragglers",
    run_is_transparent: "interface",
    store_is_respected: "interface",
    agents_survive: "interface",
    evict_is_truthful: "docs",
    scripted_cases: "docs",
}


def breaches(history):
    return [f"{promise}, {check.__name__}: {text}" for check, promise in CHECKS.items() for text in check(history)]


def summary(history):
    agents = sum(node["t"] < history.of["calm"][0]["since"] for node in history.of["node"])  # Without the guests.
    served = sum("first" in load for load in history.loads)
    errors = collections.Counter(
        load["ended"]["code"] for load in history.loads if "ended" in load and not {"started", "killed"} & load.keys()
    )
    reads = [
        len(reads)
        for calm in history.of["calm"]
        for ref in calm["refs"]
        for reads in chunk_reads(history, calm, ref).values()
    ]
    excused = collections.Counter(
        calm["name"]
        for calm in history.of["calm"]
        for ref in calm["refs"]
        for repeat in repeats(history, calm, ref)
        if not objection(history, ref, *repeat)
    )
    starved = sum(end_of(history, calm) < calm["t"] for calm in history.of["calm"])
    return (
        f"{agents} agents, {len(history.of['fault'])} faults, {len(history.loads)} loads, {served} served, "
        f"{starved} of {len(history.of['calm'])} calms cut short by starvation, "
        f"errors {dict(errors)}, {sum(reads)} reads of {len(reads)} chunks in calm, repeats excused {dict(excused)}"
    ) + (f", slowest beside a crawler {max(wait for _, wait in waits(history)):.1f} s" if waits(history) else "")


if __name__ == "__main__":
    played = History(json.loads(line) for line in sys.stdin)
    for check, promise in CHECKS.items():
        for text in check(played) if promise.startswith("promise") else ():
            print(f"{promise}, {check.__name__}: {text}")
