"""Shows that every check can fail: plants one lie at a time in a real record, and requires a new breach."""

import json

import judge


def reader(history):
    whole = (load for load in history.loads if "last" in load and "killed" not in load)
    return next(load for load in whole if load["asked"]["style"] == "plain")


def refused(history):
    return next(load for load in history.loads if "ended" in load and not {"started", "killed"} & load.keys())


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


LIES = [
    (judge.right_bytes, lambda h: reader(h)["first"]["mapped"].update({"w-4.bin": "0"})),
    (judge.right_bytes, lambda h: reader(h)["last"]["opened"].update({"w-4.bin": "0"})),
    (judge.whole_version, lambda h: reader(h)["first"]["opened"].pop("empty")),
    (judge.whole_version, lambda h: reader(h)["first"]["opened"].update(extra="0")),
    (judge.leases_hold, lambda h: reader(h)["last"]["opened"].clear()),
    (judge.leases_hold, lambda h: reader(h).pop("last")),
    (judge.leases_hold, evict_under_a_lease),
    (judge.evict_is_truthful, deny_every_eviction),
    (judge.caps_hold, lambda h: h.of["usage"][0].update(bytes=1 << 30)),
    (judge.loads_finish, answer_late),
    (judge.errors_have_cause, lambda h: refused(h)["ended"].update(code=2)),
    (judge.errors_have_cause, lambda h: reader(h).pop("started")),
    (judge.once_per_domain, read_again),
    (judge.healthy_keep_pace, lambda h: reader(h).update(timed={"seconds": 0, "what": "doctored"})),
    (judge.run_is_transparent, lambda h: reader(h)["first"].update(places=["/var/cache"])),
    (judge.run_is_transparent, lambda h: reader(h)["first"].update(writable=["w-4.bin"])),
    (judge.run_is_transparent, lambda h: reader(h)["ended"].update(code=99)),
    (judge.run_is_transparent, lambda h: refused(h)["ended"].update(stderr="")),
    (judge.store_is_respected, lambda h: h.of["version"][0]["touched"].append("stray")),
    (judge.store_is_respected, lambda h: h.of["odd_request"].append({"line": "PUT /x"})),
    (judge.agents_survive, lambda h: h.of["agent_died"].append({"node": "doctored"})),
    (judge.scripted_cases, lambda h: h.of["expect"][0].update(got="doctored")),
]
assert {check for check, _ in LIES} == set(judge.CHECKS)


def missed_lies(events):
    text, honest = json.dumps(events), judge.History(events)
    for number, (check, lie) in enumerate(LIES):
        doctored = judge.History(json.loads(text))
        lie(doctored)
        if not set(check(doctored)) - set(check(honest)):
            yield f"the checker itself: {check.__name__} missed lie {number}"
