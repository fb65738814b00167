"""Ends a standoff: followers that each hold another old version, and wait for room that only the others have.

They first meet on one of those versions, which takes no room and frees the rest. Each works that out from the
same reports, so all choose alike. None takes a version that its tag is not known to have named.
"""

from typing import Any

NO_ROOM = "it has no room yet"
"""It is in the note of a follower that waits."""


def meeting_points(tag: str, serving: str, servers: list[dict[str, Any]]) -> list[str]:
    """Where a waiting follower should go, the best first. `servers` are as in `status --json`."""
    waiting = [it for it in servers if NO_ROOM in (it["note"] or "")]
    named = {(it["tag"], it[when]) for it in servers for when in ("model", "before")}

    def merit(ref: str) -> tuple[int, bool, str]:
        takers = sum((it["tag"], ref) in named for it in waiting)
        return takers, all(it["before"] != ref for it in waiting), ref

    held = {it["model"] for it in waiting if (tag, it["model"]) in named}
    return sorted((it for it in held if merit(it) > merit(serving)), key=merit, reverse=True)
