"""Our copy of a commit, in the shape that the hub's client gives: a folder of links, in `snapshots/COMMIT`.

That folder lies outside the user's cache, which is only read here. Programs save files beside a model's,
so nothing in it is replaced or deleted but our own links. `hub_links.rs` settles it when the command ends.
"""

from __future__ import annotations

import hashlib
import json
import os
import threading
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from urllib.parse import quote

# crates/cli/src/commands/run/hub_hook.rs sets one for each copy.
VARIABLES = "_CHAINLOAD_HUB_"
# The numbers under which the command itself has its leases.
HANDED_DOWN = range(100, 116)


class Copy:
    def __init__(self, orders: str, repo: str, cache: str) -> None:
        given = json.loads(orders)
        # The hub ignores the case of a name, and the cache does not.
        self.is_asked_for: bool = given["repo"].lower() == repo.lower()
        self.revision: str = given["revision"]
        self.commit: str = given["commit"]
        self.lease: list[int] = given["lease"]
        self.ours = Path(given["directory"])
        self.theirs = Path(cache, folder_name(repo), "snapshots", self.commit)
        key = hashlib.sha256(os.fsencode(f"{self.ours} {self.revision} {self.commit} {cache}")).hexdigest()[
            :16
        ]
        self.links = Path(given["links"], key, folder_name(repo), "snapshots", self.commit)
        self.surprises = self.links.parent.with_name("surprises")

    def is_leased(self) -> bool:
        """A job that the command has submitted has its variables too, but no ancestor with its lease."""
        (number, *identity), pid = self.lease, "self"
        while True:
            for descriptor in (number, *HANDED_DOWN):
                with suppress(OSError):
                    found = os.stat(f"/proc/{pid}/fd/{descriptor}")
                    if [found.st_dev, found.st_ino] == identity:
                        return True
            try:
                pid = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1].decode()
            except OSError:
                return False

    def is_at(self, branch: str) -> bool:
        """By what the hub last told any process of this command, and until then by what `run` was given."""
        return (branch == self.revision) != (self.surprises / quote(branch, safe="")).exists()

    def learn(self, branch: str, commit: str) -> None:
        note = self.surprises / quote(branch, safe="")
        if (branch == self.revision) == (commit == self.commit):
            note.unlink(missing_ok=True)
        else:
            note.parent.mkdir(parents=True, exist_ok=True)
            note.touch()

    def gives(self, name: str) -> bool:
        """Not if the user has put something else in its place."""
        is_plain = not {"", ".", ".."} & set(name.split("/"))
        return is_plain and (self.ours / name).is_file() and not is_altered(self.theirs / name)

    def file(self, name: str) -> str:
        link = self.links / name
        if not link.exists() or target_of(link) == self.theirs / name:
            self.folder()
        return str(link)

    def folder(self) -> str:
        """With all that the user's cache has of this commit."""
        theirs = self.theirs
        self.links.mkdir(parents=True, exist_ok=True)
        for side, snapshot in ("ours", self.ours), ("theirs", theirs):
            with suppress(FileExistsError):
                self.surprises.with_name(side).symlink_to(snapshot)
        for name in {*files_in(self.ours), *files_in(theirs), *files_in(self.links)}:
            link, wanted = self.links / name, (self.ours if self.gives(name) else theirs) / name
            if not os.path.lexists(link):
                link.parent.mkdir(parents=True, exist_ok=True)
                with suppress(FileExistsError):
                    link.symlink_to(wanted)
            elif (target := target_of(link)) in (self.ours / name, theirs / name):
                if not wanted.exists():
                    link.unlink(missing_ok=True)
                elif target != wanted:
                    draft = self.links.with_name(f".{os.getpid()}-{threading.get_ident()}")
                    draft.symlink_to(wanted)
                    draft.replace(link)
        return str(self.links)


def copies_of(repo: str, cache: str) -> list[Copy]:
    copies = (
        parse(value, repo, cache) for name, value in list(os.environ.items()) if name.startswith(VARIABLES)
    )
    return [it for it in copies if it.is_asked_for and it.is_leased()]


parse = lru_cache(maxsize=None)(Copy)


def folder_name(repo: str) -> str:
    return "models--" + repo.replace("/", "--")


def is_altered(file: Path) -> bool:
    """What the client has downloaded is a link to a blob, which it had finished writing."""
    target = target_of(file)
    if not file.exists():
        return False
    return not target or target.parent.name != "blobs" or file.stat().st_mtime > file.lstat().st_mtime


def target_of(link: Path) -> Path | None:
    try:
        return Path(os.readlink(link))
    except OSError:
        return None


def files_in(folder: Path) -> list[str]:
    walk = os.walk(folder, followlinks=True)
    return [os.path.relpath(f"{parent}/{name}", folder) for parent, _, names in walk for name in names]
