"""`pin`, `unpin` and `evict`, by labels and with shares, while memory is short and nodes lose their disks."""

import functools
import json
import random
import signal
from collections.abc import Iterator

from cases.contracts import expect
from features.bustle import Bustle, any_node, label, scopes
from features.calls import LIES as COMMON_LIES
from features.calls import Write, absent, calls, confirmed, false_share, next_looks, possible, told, was_struck
from judge import NEVER, History
from rig.cluster import Cluster, Node
from rig.console import call, look
from rig.load import PATIENCE_SECONDS
from rig.record import wait_until

SHAPE = None
VERBS = ("pin", "unpin", "evict")


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    label(cluster, rng)
    refs = [cluster.models.small(f"ordered-{number}").ref for number in range(3)]
    for node in cluster.nodes:
        call(node, "run", refs[0], "--", "true", ref=refs[0])
    for verb in VERBS:
        wait_until(functools.partial(order, cluster.nodes[0], verb, refs[0], (), 100), PATIENCE_SECONDS)
    meet_an_absent_node(cluster, refs[1])
    Bustle(cluster, rng).beside([functools.partial(turn, cluster, ref) for ref in refs], seconds)
    for node in cluster.nodes:
        node.wait_until_up()
    look(cluster.nodes)


def meet_an_absent_node(cluster: Cluster, ref: str) -> None:
    asker, node = cluster.nodes[0], cluster.nodes[-1]
    for one in cluster.nodes:
        call(one, "run", ref, "--", "true", ref=ref)
    for verb in VERBS:
        cluster.record.add("fault", name="crash", node=node.name)
        node.stop(signal.SIGTERM)
        answer = call(asker, verb, ref, "--fleet", ref=ref, targets=scopes(cluster)[()], share=100)
        expect(asker, f"{verb} succeeds and names an absent node", [0, [node.name]], [answer["code"], absent(answer)])
        node.start()
        cluster.record.add("healed", name="crash", node=node.name)
        await_obedience(node, verb, ref)
        cluster.wait_until_whole()
        look(cluster.nodes)


def await_obedience(node: Node, verb: str, ref: str, may_be_unable: bool = False) -> None:
    """Of a node that was absent. In a storm, it may have no copy to pin, or a pin that `evict` must spare."""

    def has_obeyed() -> bool:
        if node.struck or (listed := node.ask("ls", "--json")).returncode:
            return False
        seen = {"versions": {it["model"]: it for it in json.loads(listed.stdout)}}
        is_pinned, is_held = shows(seen, ref, "pinned"), shows(seen, ref, "held")
        if is_done := {"pin": is_pinned, "unpin": not is_pinned, "evict": not is_held and not is_pinned}[verb]:
            node.record.add("obeyed", node=node.name, ref=ref)
        return is_done or may_be_unable and {"pin": not is_held, "unpin": False, "evict": is_pinned}[verb]

    expect(node, f"{node.name} obeys {verb} on its return", True, wait_until(has_obeyed, PATIENCE_SECONDS))


def order(asker: Node, verb: str, ref: str, scope: tuple[str, ...], share: int, awaits_absent: bool = False) -> bool:
    flags = [*(scope or ["--fleet"]), *[f"--at-least={share}%"] * (share < 100)]
    answer = call(asker, verb, ref, *flags, ref=ref, targets=scopes(asker.cluster)[scope], share=share)
    look(asker.cluster.nodes)
    for node in asker.cluster.nodes if awaits_absent and answer["code"] == 0 else []:
        if node.name in absent(answer):
            await_obedience(node, verb, ref, may_be_unable=True)
    return answer["code"] == 0


def turn(cluster: Cluster, ref: str, rng: random.Random) -> None:
    """Each version has one operator, so its commands come one by one."""
    verb = rng.choice(VERBS)
    for node in cluster.nodes if verb == "pin" else []:
        if not node.struck and rng.random() < 0.9:
            call(node, "run", ref, "--timeout=1", "--", "true", ref=ref)
    asker, scope, share = any_node(cluster, rng), rng.choice(list(scopes(cluster))), rng.choice([100, 100, 75, 50])
    order(asker, verb, ref, scope, share, awaits_absent=rng.random() < 0.5)  # Or else orders pile up.


def orders(history: History, node: str, ref: str, *verbs: str) -> list[Write]:
    """One that a node was absent for is confirmed once that has been seen to obey it."""
    mine = [it for it in calls(history, *VERBS) if it["ref"] == ref and node in it["targets"]]
    sightings = [it["t"] for it in history.of["obeyed"] if (it["node"], it["ref"]) == (node, ref)]
    writes = []
    for it, following in zip(mine, [*(it["since"] for it in mine[1:]), NEVER["t"]]):
        late = [t for t in sightings if it["t"] <= t <= following]
        is_confirmed = bool(late) or it["code"] == 0 and it["share"] == 100 and node not in absent(it)
        writes.append(Write(it["since"], max([it["t"], *late]), it["verb"], is_confirmed))
    return [it for it in writes if it.value in verbs]


def subjects(history: History) -> Iterator[tuple[str, str, list[dict]]]:
    for ref in {it["ref"] for it in calls(history, *VERBS)}:
        for node in history.nodes:
            yield node, ref, [it for it in history.of["look"] if it["node"] == node]


def shows(seen: dict, ref: str, state: str) -> bool:
    entry = seen["versions"].get(ref)
    return bool(entry) and (any(entry["tiers"].values()) if state == "held" else entry[state])


def pins_are_as_ordered(history: History) -> Iterator[str]:
    """A confirmed pin or unpin holds on its targets through every fault, and no other node is touched."""
    for node, ref, looks in subjects(history):
        writes = orders(history, node, ref, "pin", "unpin")
        for seen in looks:
            state = "pin" if shows(seen, ref, "pinned") else "unpin"
            if state not in possible(writes, "unpin", seen["since"], seen["t"]):
                yield f"{node} had {ref[:22]} {state}ned at t={seen['t']}"
                break


def pinned_copies_stay(history: History) -> Iterator[str]:
    for node, ref, looks in subjects(history):
        unpins = orders(history, node, ref, "unpin")
        for one, other in zip(looks, looks[1:]):
            since, until = one["since"], other["t"]
            was_kept = shows(one, ref, "pinned") and shows(one, ref, "ready") and one["t"] <= other["since"]
            if was_kept and not shows(other, ref, "held") and not was_struck(history, node, ("reboot",), since, until):
                if not any(it.since <= until and (since <= it.until or not it.is_confirmed) for it in unpins):
                    yield f"{node} had lost its pinned {ref[:22]} at t={until}"


def evictions_stay_done(history: History) -> Iterator[str]:
    """Until the next load there, even if the node comes back with an old disk."""
    for node, ref, looks in subjects(history):
        runs = [it for it in calls(history, "run") if (it["node"], it["ref"]) == (node, ref)]
        writes = sorted(
            orders(history, node, ref, "evict") + [Write(it["since"], it["t"], "run", False) for it in runs]
        )
        for seen in looks:
            if shows(seen, ref, "held") and "run" not in possible(writes, "evict", seen["since"], seen["t"]):
                yield f"{node} held {ref[:22]} at t={seen['t']}: {seen['versions'][ref]}"
                break


def shares_are_true(history: History) -> Iterator[str]:
    for done in confirmed(history, *VERBS):
        ref = done["ref"]
        later = (it["since"] for it in history.of["call"] if it["ref"] == ref and it["since"] >= done["t"])
        state, wanted = {"pin": ("pinned", True), "unpin": ("pinned", False), "evict": ("held", False)}[done["verb"]]
        looks = next_looks(history, done, min(later, default=NEVER["t"]))
        yield from false_share(done, [it["node"] for it in looks if shows(it, ref, state) != wanted])


def refusals_have_cause(history: History) -> Iterator[str]:
    """76 is for an `evict` of what some target may hold, and 66 for a `pin` of what some target may lack."""
    for done in calls(history, *VERBS):
        if done["code"] in (66, 76) and done["verb"] != {66: "pin", 76: "evict"}[done["code"]]:
            yield f"{told(done)}: that is another command's code"
        elif done["code"] == 76:
            runs = [it for it in calls(history, "run") if it["ref"] == done["ref"] and it["since"] < done["t"]]
            if not any(it["node"] in done["targets"] for it in runs):
                yield f"{told(done)}: no target had loaded it"


def after_first(history: History, verb: str, **lie: object) -> dict:
    """Changes what one target listed straight after the first such command."""
    done = confirmed(history, verb)[0]
    entry = next_looks(history, done)[0]["versions"].setdefault(done["ref"], {"ready": False, "pinned": False})
    entry.update(lie)
    return done


def lose_a_pinned_copy(history: History) -> None:
    seen = next_looks(history, confirmed(history, "pin")[0])[0]
    history.of["look"].insert(history.of["look"].index(seen) + 1, seen | {"since": seen["t"], "versions": {}})
    history.of["call"] = calls(history, "pin")


def lose_a_late_pin(history: History) -> None:
    late = history.of["obeyed"][0]
    seen = next(it for it in history.of["look"] if it["node"] == late["node"] and it["since"] >= late["t"])
    seen["versions"][late["ref"]]["pinned"] = False


LIES = [
    *COMMON_LIES,
    (pins_are_as_ordered, lambda h: after_first(h, "pin", pinned=False)),
    (pins_are_as_ordered, lambda h: after_first(h, "unpin", pinned=True)),
    (pins_are_as_ordered, lambda h: [it["targets"].pop() for it in calls(h, "pin")]),
    (pins_are_as_ordered, lose_a_late_pin),
    (pinned_copies_stay, lose_a_pinned_copy),
    (evictions_stay_done, lambda h: after_first(h, "evict", tiers={"disk": 1})),
    (shares_are_true, lambda h: after_first(h, "pin", pinned=False).update(share=99, err=" ".join(h.nodes))),
    (shares_are_true, lambda h: after_first(h, "pin", pinned=False).update(share=50, out="", err="")),
    (refusals_have_cause, lambda h: calls(h, "unpin")[0].update(code=66)),
    (refusals_have_cause, lambda h: calls(h, "evict")[0].update(code=76, ref="never loaded")),
]
