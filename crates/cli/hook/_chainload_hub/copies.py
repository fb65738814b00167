"""Our copy of a commit, in the shape that the hub's client gives: a folder of links, in `snapshots/COMMIT`.

That folder lies outside the user's cache, which is only read here. Programs save files beside a model's,
so nothing in it is replaced or deleted but our own links. `hub_links.rs` settles it when the command ends.
"""

from __future__ import annotations

import filecmp
import hashlib
import json
import os
from contextlib import suppress
from functools import cached_property, lru_cache
from pathlib import Path
from urllib.parse import quote

# crates/cli/src/commands/run/hub_hook.rs sets one for each copy.
VARIABLES = "_CHAINLOAD_HUB_"
# The numbers under which the command itself has its leases.
HANDED_DOWN = range(100, 116)
MOST_COMPARED_BYTES = 4 << 20


class Copy:
    def __init__(self, orders: str, repo: str, cache: str) -> None:
        given = json.loads(orders)
        # The hub ignores the case of a name, and the cache does not.
        self.is_asked_for: bool = given["repo"].lower() == repo.lower()
        self.revision: str = given["revision"]
        self.commit: str = given["commit"]
        self.lease: list[int] = given["lease"]
        self.names_file: str | None = given.get("names")
        self.ours = Path(given["directory"])
        self.theirs = Path(cache, folder_name(repo), "snapshots", self.commit)
        key = hashlib.sha256(os.fsencode(f"{self.ours} {self.revision} {self.commit} {cache}")).hexdigest()[
            :16
        ]
        self.links = Path(given["links"], key, folder_name(repo), "snapshots", self.commit)
        self.notes = self.links.parent.with_name("notes")

    @cached_property
    def names(self) -> set[str] | None:
        """All the files of the commit, if the store has listed them."""
        return set(json.loads(Path(self.names_file).read_bytes())) if self.names_file else None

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

    def is_at(self, branch: str, heard: str | None) -> bool:
        """By what the hub last told any process of this command, and until then by what `run` was given."""
        note = self.notes / f"{quote(branch, safe='')}@"
        if heard:
            self.notes.mkdir(parents=True, exist_ok=True)
            relink(note, heard, self.notes)
        now = heard or target_of(note)
        return str(now) == self.commit if now else branch == self.revision

    def gives(self, name: str) -> bool:
        """Not if the user has put something else in its place."""
        ours = self.ours / name
        return is_plain(name) and ours.is_file() and not is_altered(self.theirs / name, ours)

    def has_saved(self, name: str) -> bool:
        """The user's cache gets such a file only when the command ends."""
        link = self.links / name
        return (
            is_plain(name)
            and link.is_file()
            and target_of(link) not in (self.ours / name, self.theirs / name)
        )

    def is_absent(self, name: str) -> bool:
        """Whether the commit surely has no such file, and nobody has saved one."""
        is_unlisted = is_plain(name) and self.names is not None and name not in self.names
        return is_unlisted and not any((it / name).exists() for it in (self.theirs, self.links))

    def file(self, name: str) -> str:
        link = self.links / name
        if not link.exists() or target_of(link) == self.theirs / name:
            self.folder()
        return str(link)

    def folder(self) -> str:
        """With all that the user's cache has of this commit."""
        theirs = self.theirs
        for folder in self.links, self.notes:
            folder.mkdir(parents=True, exist_ok=True)
        for side, snapshot in ("ours", self.ours), ("theirs", theirs):
            with suppress(FileExistsError):
                self.notes.with_name(side).symlink_to(snapshot)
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
                    relink(link, wanted, self.notes)
        return str(self.links)


def copies_of(repo: str, cache: str) -> list[Copy]:
    copies = (
        parse(value, repo, cache) for name, value in list(os.environ.items()) if name.startswith(VARIABLES)
    )
    return [it for it in copies if it.is_asked_for and it.is_leased()]


parse = lru_cache(maxsize=None)(Copy)


def folder_name(repo: str) -> str:
    return "models--" + repo.replace("/", "--")


def is_plain(name: str) -> bool:
    return not {"", ".", ".."} & set(name.split("/"))


def is_altered(file: Path, original: Path) -> bool:
    """What the client has downloaded is a link to a blob, which it had finished writing."""
    target = target_of(file)
    if not file.exists():
        return False
    found = file.stat()
    if not target or target.parent.name != "blobs" or found.st_mtime > file.lstat().st_mtime:
        return True
    # A later commit links to the same blob, though that has been edited.
    if found.st_size != original.stat().st_size:
        return True
    return found.st_size <= MOST_COMPARED_BYTES and not filecmp.cmp(file, original, shallow=False)


def relink(link: Path, target: str | Path, drafts: Path) -> None:
    draft = drafts / os.urandom(8).hex()
    draft.symlink_to(target)
    draft.replace(link)


def target_of(link: Path) -> Path | None:
    try:
        return Path(os.readlink(link))
    except OSError:
        return None


def files_in(folder: Path) -> list[str]:
    walk = os.walk(folder, followlinks=True)
    return [os.path.relpath(f"{parent}/{name}", folder) for parent, _, names in walk for name in names]
