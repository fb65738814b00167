"""Root changes a file under running readers, whose agent may be down, frozen or cut off just then."""

import functools
import random
import subprocess
from collections.abc import Callable, Iterator

from features.bustle import GentleBustle, any_node
from judge import History
from rig import faults, tampering
from rig.cluster import ROOMY, Cluster, Node
from rig.load import NOBODY, PATIENCE_SECONDS, Load, finish
from rig.record import wait_until

SHAPE = ROOMY
# Each one's flags, and whether it has the file that is changed.
READERS = {"": True, "--early": True, "--only=a.bin": True, "--only=b.bin": False}
WHOLE, PART = "", "--only=a.bin"
# A part has a hard link of its own, so a file can be deleted or replaced under either name, or both.
NAMES = [[PART, WHOLE], [WHOLE], [PART]]


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    for names in NAMES:
        spoil(cluster.nodes[0], False, rng.choice([tampering.replace, tampering.delete]), names, rng)
    GentleBustle(cluster, rng).beside([functools.partial(turn, cluster)] * 3, seconds)


def turn(cluster: Cluster, rng: random.Random) -> None:
    way = rng.choice([tampering.write, tampering.replace, tampering.delete])
    # A write reaches both names, and a second might undo the first.
    names = [WHOLE] if way is tampering.write else rng.choice(NAMES)
    spoil(any_node(cluster, rng), rng.random() < 0.5, way, names, rng)


def start(node: Node, ref: str, flags: str) -> subprocess.Popen:
    """Its command reads all that it has, says where the file lies, and succeeds once its input ends."""
    script = "cat {}/* >/dev/null; realpath -m {}/a.bin; cat"
    command = [node.cluster.binary, "run", ref, f"--socket={node.socket}", *flags.split(), "--", "sh", "-c", script]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen(command, text=True, cwd="/", user=NOBODY, group=NOBODY, start_new_session=True, **pipes)


def spoil(node: Node, is_let_go: bool, way: Callable[..., None], names: list[str], rng: random.Random) -> None:
    """If they are let go, the commands succeed straight after the change, perhaps before the agent knows of it."""
    ref = node.cluster.models.small("spoilt").ref
    readers, paths = {}, {}
    for flags in rng.sample(list(READERS), len(READERS)):
        readers[flags] = start(node, ref, flags)
        paths[flags] = readers[flags].stdout.readline().strip()
    paths["--early"] = paths[WHOLE]  # It may have named the gate.
    changed = dict.fromkeys(paths[name] for name in names)
    hit = [flags for flags in READERS if READERS[flags] and (way is tampering.write or paths[flags] in changed)]
    for path in changed:
        with faults.unless_withdrawn():  # The agent has seen the first change, and taken the file away.
            faults.despite_immutability(way, path, None, rng)
    facts = {"since": node.record.now(), "node": node.name, "ref": ref, "way": way.__name__, "is_let_go": is_let_go}
    if not is_let_go:
        wait_until(lambda: all(readers[flags].poll() is not None for flags in hit), 120)
    for flags, reader in readers.items():
        was_ended = reader.poll() is not None
        _, err = reader.communicate(timeout=PATIENCE_SECONDS)
        fate = {"is_hit": flags in hit, "was_ended": was_ended, "code": reader.returncode, "err": err}
        node.record.add("victim", flags=flags, **fate, **facts)
    finish([Load(node, ref)], "after its file was changed")


def spoilt_readers_are_ended(history: History) -> Iterator[str]:
    """With 65 and the file's name. One that ends first does not succeed. One whose file is as it was is left alone,
    but for a part, which may lose its link when the whole version's file is mended."""
    for it in history.of["victim"]:
        if not it["is_hit"]:
            has_lost_its_link = it["flags"] == PART and it["code"] == 65 and "a.bin" in it["err"]
            is_right = (it["code"] == 0 and not it["was_ended"]) or has_lost_its_link
        elif it["is_let_go"]:
            is_right = it["code"] != 0
        else:
            is_right = it["was_ended"] and it["code"] == 65 and "a.bin" in it["err"]
        if not is_right:
            yield str(it)


def victim(history: History, flags: str) -> dict:
    return next(it for it in history.of["victim"] if it["flags"] == flags)


LIES = [
    (spoilt_readers_are_ended, lambda h: victim(h, "").update(was_ended=False)),
    (spoilt_readers_are_ended, lambda h: victim(h, "--early").update(err="")),
    (spoilt_readers_are_ended, lambda h: victim(h, "--only=a.bin").update(is_let_go=True, code=0)),
    (spoilt_readers_are_ended, lambda h: victim(h, "--only=b.bin").update(code=65)),
    (spoilt_readers_are_ended, lambda h: victim(h, "").update(is_hit=False)),
]
