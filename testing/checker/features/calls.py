"""What the rules share in reading a record of commands."""

from collections.abc import Iterator
from typing import NamedTuple

from judge import NEVER, History

UNREGISTERING, OF_ETCD = ("crash", "reboot", "freeze", "cut"), ("no_etcd", "etcd_frozen")
RETURN_SECONDS = 30  # What the manual gives agents to register again.


class Write(NamedTuple):
    since: float
    until: float
    value: object
    is_confirmed: bool


def possible(writes: list[Write], initial: object, since: float, until: float) -> set:
    """What a read may give, after writes that came one by one: the last that was confirmed, or any tried since."""
    values = {initial}
    for write in writes:
        if write.is_confirmed and write.until <= since:
            values = {write.value}
        elif write.since <= until:
            values.add(write.value)
    return values


def calls(history: History, *verbs: str) -> list[dict]:
    return [call for call in history.of["call"] if call["verb"] in verbs]


def confirmed(history: History, *verbs: str) -> list[dict]:
    return [call for call in calls(history, *verbs) if call["code"] == 0]


def told(call: dict) -> str:
    words = " ".join(word[:28] for word in call["words"])
    return f"`{call['verb']} {words}` on {call['node']} (t={call['since']} to {call['t']}, exit {call['code']})"


def was_struck(history: History, node: str, names: tuple[str, ...], since: float, until: float) -> bool:
    begun, healed = ([it for it in history.of[kind] if it["node"] == node] for kind in ("fault", "healed"))
    spans = zip(begun, [*healed, NEVER])
    return any(fault["name"] in names and fault["t"] <= until and since <= end["t"] for fault, end in spans)


def next_looks(history: History, call: dict, before: float = NEVER["t"]) -> list[dict]:
    """The first look at each of a command's targets after it."""
    later = [it for it in history.of["look"] if call["t"] <= it["since"] and it["t"] <= before]
    return list({it["node"]: it for it in reversed(later) if it["node"] in call["targets"]}.values())


def absent(call: dict) -> list[str]:
    """The targets that a command names as absent. They obey only once they are back."""
    lines = [it for it in call["out"].splitlines() if it.lower().startswith("absent") and "on return" in it]
    return [name for line in lines for name in line.split()[-1].split(",")]


def false_share(call: dict, others: list[str]) -> Iterator[str]:
    """The command succeeded, though `others` of its targets were then seen not to have obeyed."""
    live, others = ([it for it in nodes if it not in absent(call)] for nodes in (call["targets"], others))
    if (len(live) - len(others)) * 100 < len(live) * call["share"]:
        yield f"{told(call)}: too few obeyed, since {others} did not"
    elif unnamed := [node for node in others if node not in call["out"] + call["err"]]:
        yield f"{told(call)}: it did not name {unnamed}"


def commands_answer(history: History) -> Iterator[str]:
    """With a listed code, and a cause for any but 0."""
    for call in history.of["call"]:
        codes = [None, 0, 1, 65, 66, 69, 76, 124]
        codes += [74] * (call["verb"] in ("pin", "unpin", "evict", "prefetch", "publish", "tag", "untag"))
        codes += [2] * (call["verb"] == "publish")  # `gc` may have taken its files first.
        if call["has_hung"] or call["code"] not in codes or call["code"] and not call["err"]:
            yield f"{told(call)}: {call['err']!r}"
        # Or a command could excuse any node that did not obey.
        if sound := [it for it in absent(call) if it in history.nodes and not may_be_absent(history, it, call)]:
            yield f"{told(call)}: it called {sound} absent, which no fault had lately struck"


def may_be_absent(history: History, node: str, call: dict) -> bool:
    """A fault of etcd is on record under whichever node was drawn for it."""
    since, until = call["since"] - RETURN_SECONDS, call["t"]
    has_lost_etcd = any(was_struck(history, it, OF_ETCD, since, until) for it in history.nodes)
    return has_lost_etcd or was_struck(history, node, UNREGISTERING, since, until)


def call_a_sound_node_absent(history: History) -> None:
    node, done = next(iter(history.nodes)), history.of["call"][0]
    history.of["fault"], history.of["healed"] = (
        [{"name": "crash", "node": node, "t": done["since"] - RETURN_SECONDS - lead}] for lead in (2, 1)
    )
    history.of["call"] = [done | {"out": f"absent: obeys on return  1  {node}"}]


LIES = [
    (commands_answer, lambda h: h.of["call"][0].update(has_hung=True)),
    (commands_answer, lambda h: h.of["call"][0].update(code=101, err="panicked")),
    (commands_answer, lambda h: h.of["call"][0].update(code=1, err="")),
    (commands_answer, call_a_sound_node_absent),
]
