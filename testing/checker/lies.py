"""Shows that every check can fail: plants one lie at a time in a real record, and requires a new breach."""

import json
import signal
import types

import judge

NO_SIGNAL_STACK = "panicked at library/std/src/sys/pal/unix/stack_overflow.rs"
HELD = {"node": "doctored", "tier": "ram", "dropped": None}


def reader(history):
    whole = (load for load in history.loads if "last" in load and "killed" not in load)
    return next(load for load in whole if load["asked"]["style"] == "plain")


def refused(history):
    return next(load for load in history.loads if "ended" in load and not {"started", "killed"} & load.keys())


def look_early(history, **lie):
    load = reader(history)["asked"]
    truth = {"load": load["load"], "t": load["t"], "listed": list(history.hashes(load)), "opened": {}, "late": []}
    history.of["looked"].append(truth | lie)


def evict_under_a_lease(history):
    node, ref, start, end = next(lease for lease in history.leases() if lease[3] - lease[2] > 0.01)
    history.of["evict"].append({"node": node, "ref": ref, "since": start + 0.001, "t": end - 0.001, "code": 0})


def deny_every_eviction(history):
    for evict in history.of["evict"]:
        evict["code"] = evict["code"] or 66


def answer_late(history):
    load = reader(history)
    load["due"] = {"t": load["asked"]["t"], "why": "doctored"}


def read_again(history):
    for calm in history.of["calm"]:
        for ref in calm["refs"]:
            history.of["served"] += [reads[0] for reads in judge.chunk_reads(history, calm, ref).values()]


def read_again_after_short_stalls(history: judge.History) -> None:
    history.of["stall"] += [{"t": calm["since"] + 0.001, "seconds": 0.99} for calm in history.of["calm"]]
    read_again(history)


def stall_after_the_repeat(history: judge.History) -> None:
    history.of["stall"].append({"t": excused(history).again["since"] + 1.001, "seconds": 1})
    excused(history).again["looks"].clear()


def ask_for_one_file(history: judge.History) -> None:
    for asked in history.of["asked"]:
        asked["only"] = list(history.hashes(asked))[:1]


def excused(history, how="evicted"):
    """From `drops.py`: a read, the repeat that promise 5 allows, and what storage saw before it answered."""
    calm = next(calm for calm in history.of["calm"] if calm["name"] == f"the only copy is {how}")
    _, earlier, again = next(judge.repeats(history, calm, calm["refs"][0]))
    return types.SimpleNamespace(earlier=earlier, again=again, look=again["looks"][0], ref=calm["refs"][0])


def drop_after_the_request(history):
    repeat = excused(history)
    repeat.look["since"] = repeat.look["copies"][0]["dropped"] - 0.001


def repeat_twice_for_one_drop(history, **changes):
    again = excused(history).again
    history.of["served"].append({**again, "since": again["t"], **changes})


def give_up_a_read(history: judge.History, seconds: float, factor: float, pause: float = 0) -> None:
    """It ran for so long, while another node of its rack got so many times as much, and was repeated after a pause."""
    repeat = excused(history)
    end = repeat.again["since"] - pause
    repeat.earlier.update(since=end - seconds, t=end, end=repeat.earlier["start"] + 1000)
    rack = next(node["rack"] for node in history.of["node"] if node["ip"] == repeat.earlier["ip"])
    history.of["node"].append({"ip": "doctored", "name": "doctored", "rack": rack})
    read = {"ip": "doctored", "path": "", "start": 0, "end": 1000 * factor, "since": end - seconds, "t": end - 1e-6}
    history.of["served"] = [repeat.earlier, repeat.again, read]


def drop_for_a_load_of_the_same_version(history):
    ref = excused(history, "displaced").ref
    for load in history.loads:
        load["asked"]["ref"] = ref


def drop_with_room_to_spare(history):
    for copy in excused(history, "displaced").look["copies"]:
        history.nodes[copy["node"]]["caps"][copy["tier"]] *= 4


def call_it_calm(history, where):
    """No lie about the reads: real agents made them, and a real copy was there."""
    history.of["calm"] += [span for span in history.of["staged_breach"] if span["name"] == f"a copy is still {where}"]


def stop_for_another_cause(history):
    """Storage was out, but the reader ended with a timeout that it never set."""
    load = reader(history)
    load["stopped"], load["ended"]["code"] = {}, 124
    history.of["excuse"].append({"cause": "outage", "since": 0, "t": load["ended"]["t"]})


def refuse_what_fits(history):
    load = reader(history)
    load["ended"]["code"] = 73
    del load["started"]


def beside_starvation(history, kind, **event):
    history.of["no_memory"].append({"node": "doctored", "since": 1, "t": 3})
    history.of[kind].append({"node": "doctored", **event})


LIES = [
    (judge.right_bytes, lambda h: reader(h)["first"]["mapped"].update({"w-4.bin": "0"})),
    (judge.right_bytes, lambda h: reader(h)["last"]["opened"].update({"w-4.bin": "0"})),
    (judge.whole_version, lambda h: reader(h)["first"]["opened"].pop("empty")),
    (judge.whole_version, lambda h: reader(h)["first"]["opened"].update(extra="0")),
    (judge.whole_version, ask_for_one_file),
    (judge.early_files_are_whole, lambda h: look_early(h, opened={"w-4.bin": "0"})),
    (judge.early_files_are_whole, lambda h: look_early(h, opened={"w-4.bin": "[Errno 2] No such file"})),
    (judge.early_files_are_whole, lambda h: look_early(h, listed=["w-4.bin"])),
    (judge.early_files_are_whole, lambda h: look_early(h, late=[".config.json"])),
    (judge.leases_hold, lambda h: reader(h)["last"]["opened"].clear()),
    (judge.leases_hold, lambda h: reader(h).pop("last")),
    (judge.leases_hold, evict_under_a_lease),
    (judge.evict_is_truthful, deny_every_eviction),
    (judge.caps_hold, lambda h: h.of["usage"][0].update(bytes=1 << 30)),
    (judge.loads_finish, answer_late),
    (judge.errors_have_cause, lambda h: refused(h)["ended"].update(code=2)),
    (judge.errors_have_cause, lambda h: reader(h).pop("started")),
    (judge.errors_have_cause, lambda h: reader(h).update(stopped={})),
    (judge.errors_have_cause, stop_for_another_cause),
    (judge.errors_have_cause, refuse_what_fits),
    (judge.whole_readers_run_on, lambda h: reader(h)["last"].update(is_told_to_stop=True)),
    (judge.once_per_domain, read_again),
    (judge.once_per_domain, read_again_after_short_stalls),
    (judge.once_per_domain, stall_after_the_repeat),
    (judge.once_per_domain, lambda h: excused(h).again["looks"].clear()),
    (judge.once_per_domain, lambda h: excused(h).look.update(twin=True)),
    (judge.once_per_domain, lambda h: excused(h).look["copies"].clear()),
    (judge.once_per_domain, lambda h: excused(h).earlier.update(asked_end=1 << 30)),
    (judge.once_per_domain, lambda h: excused(h).look["copies"].append(HELD)),
    (judge.once_per_domain, lambda h: excused(h).look["copies"].append({**HELD, "dropped": 1, "used": 0})),
    (judge.once_per_domain, lambda h: give_up_a_read(h, 1.9, 100)),
    (judge.once_per_domain, lambda h: give_up_a_read(h, 3, 19)),
    (judge.once_per_domain, lambda h: give_up_a_read(h, 0.1, 100, pause=3)),
    (judge.once_per_domain, drop_after_the_request),
    (judge.once_per_domain, repeat_twice_for_one_drop),
    (judge.once_per_domain, lambda h: repeat_twice_for_one_drop(h, end=excused(h).again["start"])),
    (judge.once_per_domain, lambda h: h.of["evict"].clear()),
    (judge.once_per_domain, drop_for_a_load_of_the_same_version),
    (judge.once_per_domain, drop_with_room_to_spare),
    (judge.once_per_domain, lambda h: call_it_calm(h, "in-memory")),
    (judge.once_per_domain, lambda h: call_it_calm(h, "on-disk")),
    (judge.only_wanted_files_are_read, ask_for_one_file),
    (judge.healthy_keep_pace, lambda h: reader(h).update(timed={"seconds": 0, "what": "doctored"})),
    (judge.run_is_transparent, lambda h: reader(h)["first"].update(places=["/var/cache"])),
    (judge.run_is_transparent, lambda h: reader(h)["first"].update(writable=["w-4.bin"])),
    (judge.run_is_transparent, lambda h: reader(h)["ended"].update(code=99)),
    (judge.run_is_transparent, lambda h: reader(h)["started"].update(grandparent=0)),
    (judge.run_is_transparent, lambda h: reader(h)["started"].update(group=0)),
    (judge.run_is_transparent, lambda h: refused(h)["ended"].update(stderr="")),
    (judge.store_is_respected, lambda h: h.of["version"][0]["touched"].append("stray")),
    (judge.store_is_respected, lambda h: h.of["odd_request"].append({"line": "PUT /x"})),
    (judge.agents_survive, lambda h: h.of["agent_died"].append({"node": "doctored"})),
    (judge.agents_survive, lambda h: h.of["panic"].append({"node": "doctored", "line": "doctored"})),
    (judge.agents_survive, lambda h: beside_starvation(h, "agent_died", t=2, code=-signal.SIGSEGV)),
    (judge.agents_survive, lambda h: beside_starvation(h, "agent_died", t=4, code=-signal.SIGABRT)),
    (judge.agents_survive, lambda h: beside_starvation(h, "panic", t=4, line=NO_SIGNAL_STACK)),
    (judge.scripted_cases, lambda h: h.of["expect"][0].update(got="doctored")),
]
assert {check for check, _ in LIES} == set(judge.CHECKS)


def missed_lies(events, lies=LIES):
    events = [event for event in events if event["kind"] != "stall"]  # A real one might excuse a lie.
    text, honest = json.dumps(events), judge.History(events)
    for number, (check, lie) in enumerate(lies):
        doctored = judge.History(json.loads(text))
        lie(doctored)
        if not set(check(doctored)) - set(check(honest)):
            yield f"the checker itself: {check.__name__} missed lie {number}"
