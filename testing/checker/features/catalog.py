"""Tags that move and go, `run` by tag, and a `gc` with no grace at all, side by side. Any of them may be killed."""

import functools
import json
import random
from collections.abc import Iterator
from pathlib import Path

from cases.contracts import expect
from features.bustle import Bustle, any_node
from features.calls import LIES as COMMON_LIES
from features.calls import Write, calls, confirmed, possible, told
from judge import History
from rig.cluster import ROOMY, Cluster, Node
from rig.console import call
from rig.load import PATIENCE_SECONDS, Load, await_answers
from rig.models import Version
from rig.record import wait_until

SHAPE = ROOMY
NAME, TAGS = "hourly", ("prod", "canary")
GC = ("gc", NAME, "--keep=0", "--grace=0s", "--delete-files", "--json")
HASH = ("--timeout=5", "--", "sh", "-c", "cd {} && sha256sum *")


def run(cluster: Cluster, rng: random.Random, seconds: float) -> None:
    cluster.models.is_sole_writer = False
    asker = cluster.nodes[0]
    # `gc` deletes only the files of uploads.
    leased, pinned, idle, *versions = (cluster.models.small(NAME, uploads=True) for _ in range(7))
    in_place = cluster.models.small(NAME)
    versions.append(in_place)
    await_answers([Load(node, leased.ref, hold=None) for node in rng.sample(cluster.nodes, 2)], "with no faults")
    call(cluster.nodes[-1], "run", pinned.ref, "--", "true")
    call(cluster.nodes[-1], "pin", pinned.ref, ref=pinned.ref)
    call(asker, "tag", versions[0].ref, TAGS[0], tag=TAGS[0], ref=versions[0].ref)
    audit(cluster, versions[0])
    call(asker, "resolve", f"{NAME}:{TAGS[0]}", tag=TAGS[0])
    call(asker, "run", f"{NAME}:{TAGS[0]}", *HASH[1:], tag=TAGS[0])
    root, mark = cluster.store.root, f".chainload/versions/{in_place.ref}.freed-*"
    is_freed = wait_until(
        lambda: call(asker, *GC) and any(root.glob(mark)) and not any((root / idle.folder).glob("*")), 120
    )
    expect(asker, "gc frees the versions that nothing needs, and deletes the upload", True, is_freed)
    publish_again(asker, idle, PATIENCE_SECONDS)
    operators = [functools.partial(move, cluster, versions, tag) for tag in TAGS]
    operators += [functools.partial(act, cluster) for act in (read, read, collect)]
    Bustle(cluster, rng).beside(operators, seconds)
    expect(asker, "gc leaves what was published in place", True, has_files(cluster, in_place.folder, in_place))


def lifetime(rng: random.Random) -> float:
    return rng.uniform(0, 0.04) if rng.random() < 0.2 else PATIENCE_SECONDS


def has_files(cluster: Cluster, folder: str, version: Version) -> bool:
    return all((cluster.store.root / folder / path).exists() for path in version.files)


def is_marked(path: Path, record: dict) -> bool:
    """Whether `gc` has freed the version. A mark names the retirement that the record had then."""
    marks = [it.stat().st_mtime_ns for it in path.parent.glob(f"{path.name}.freed-*")]
    return "retired_unix_seconds" in record and any(it >= path.stat().st_mtime_ns for it in marks)


def audit(cluster: Cluster, version: Version) -> None:
    """Records whether the store has all that a node with no copy would need."""
    since, root = cluster.record.now(), cluster.store.root
    path = root / ".chainload/versions" / version.ref
    try:
        record = json.loads(path.read_text())
        has_manifest = (root / ".chainload/manifests" / version.ref.split("@")[1]).exists()
        folders = [it["folder"] for it in (record, *record.get("fallbacks", ()))]
        is_whole = (
            has_manifest and not is_marked(path, record) and any(has_files(cluster, it, version) for it in folders)
        )
    except FileNotFoundError:
        is_whole = False
    cluster.record.add("audit", since=since, ref=version.ref, is_whole=is_whole)


def publish_again(node: Node, version: Version, kill_after: float) -> None:
    """From its folder, which `gc` may be deleting, or as a new upload if that has begun to go."""
    root, models, folder = node.cluster.store.root, node.cluster.models, version.folder
    flags = [f"--name={NAME}", f"--chunk-size={version.chunk_bytes}"]
    if folder.startswith("chainload-uploads/") and not has_files(node.cluster, folder, version):
        with models.lock:
            folder = models.write(NAME, version.files, is_outside=True)
        flags.append("--upload")
    if call(node, "publish", root / folder, *flags, kill_after=kill_after)["code"] == 0:
        version.folder = models.folder_of(version.ref)
    audit(node.cluster, version)


def move(cluster: Cluster, versions: list[Version], tag: str, rng: random.Random) -> None:
    """Each tag has one operator, so its moves come one by one."""
    node, version = cluster.nodes[0], rng.choice(versions)
    for other in versions:
        audit(cluster, other)
    if rng.random() < 0.5:
        publish_again(node, version, lifetime(rng))
    if rng.random() < 0.15:
        call(node, "untag", f"{NAME}:{tag}", kill_after=lifetime(rng), tag=tag, ref=None)
    else:
        call(node, "tag", version.ref, tag, kill_after=lifetime(rng), tag=tag, ref=version.ref)


def read(cluster: Cluster, rng: random.Random) -> None:
    (verb, *words), tag = rng.choice([("resolve",), ("run", *HASH)]), rng.choice(TAGS)
    call(any_node(cluster, rng), verb, f"{NAME}:{tag}", *words, tag=tag)


def collect(cluster: Cluster, rng: random.Random) -> None:
    call(any_node(cluster, rng), *GC, kill_after=lifetime(rng))


def moves(history: History) -> dict[str, list[Write]]:
    made = calls(history, "tag", "untag")
    return {tag: [Write(m["since"], m["t"], m["ref"], m["code"] == 0) for m in made if m["tag"] == tag] for tag in TAGS}


def is_tagged(tags: dict[str, list[Write]], ref: str, span: dict) -> bool:
    """For certain, and all that time."""
    return any(possible(writes, None, span["since"], span["t"]) == {ref} for writes in tags.values())


def tags_give_their_last_move(history: History) -> Iterator[str]:
    """`run` also prints the version whose bytes it gives. Neither calls a tag or its version absent that is not."""
    tags = moves(history)
    for done in (it for it in calls(history, "resolve", "run") if "tag" in it):
        allowed = possible(tags[done["tag"]], None, done["since"], done["t"])
        named = [ref for ref in allowed if ref and ref in done["out"] + done["err"]]
        if done["code"] in (65, 66) and len(allowed) == 1 and None not in allowed or done["code"] == 0 and not named:
            yield f"{told(done)}: it said {done['out'] + done['err']!r}, and the tag was one of {allowed}"
        elif done["code"] == 0 and done["verb"] == "run":
            if dict(line.split()[::-1] for line in done["out"].splitlines()) != history.versions[named[0]]["hashes"]:
                yield f"{told(done)}: the files were not those of {named[0]}"


def gc_frees_nothing_in_use(history: History) -> Iterator[str]:
    tags, leases = moves(history), list(history.leases())
    for done in (it for it in calls(history, "gc") if it["code"] is not None):
        used = {ref for _, ref, start, end in leases if start < done["since"] and done["t"] < end}
        used |= {it["ref"] for it in confirmed(history, "pin") if it["t"] <= done["since"]}
        for verdict in json.loads(done["out"] or "[]"):
            if verdict["fate"] == "free" and (verdict["model"] in used or is_tagged(tags, verdict["model"], done)):
                yield f"{told(done)}: it freed {verdict['model']}"


def confirmed_versions_stay_whole(history: History) -> Iterator[str]:
    """One that is tagged; and one that was published, until one `gc` has retired it and another has freed it."""
    tags, sweeps, publishes = moves(history), calls(history, "gc"), confirmed(history, "publish")
    for seen in (it for it in history.of["audit"] if not it["is_whole"]):
        begun = [it["since"] for it in publishes if seen["ref"] in it["out"] and it["t"] <= seen["since"]]
        is_new = begun and sum(max(begun) < it["t"] and it["since"] <= seen["t"] for it in sweeps) < 2
        if is_new or is_tagged(tags, seen["ref"], seen):
            yield f"{seen['ref'][:19]} was {'just published' if is_new else 'tagged'}, and not whole at t={seen['t']}"


def free(history: History, ref: str) -> None:
    confirmed(history, "gc")[0]["out"] = json.dumps([{"model": ref, "fate": "free"}])


LIES = [
    *COMMON_LIES,
    (tags_give_their_last_move, lambda h: calls(h, "resolve")[0].update(out=next(iter(h.versions)))),
    (tags_give_their_last_move, lambda h: calls(h, "resolve")[0].update(code=66)),
    (tags_give_their_last_move, lambda h: calls(h, "run")[1].update(err="")),
    (tags_give_their_last_move, lambda h: calls(h, "run")[1].update(out="0 a.bin")),
    (gc_frees_nothing_in_use, lambda h: free(h, calls(h, "tag")[0]["ref"])),
    (gc_frees_nothing_in_use, lambda h: free(h, calls(h, "pin")[0]["ref"])),
    (gc_frees_nothing_in_use, lambda h: free(h, h.of["asked"][0]["ref"])),
    (confirmed_versions_stay_whole, lambda h: h.of["audit"][0].update(is_whole=False)),
    (confirmed_versions_stay_whole, lambda h: h.of["audit"][1].update(is_whole=False)),
]
