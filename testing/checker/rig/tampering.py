"""What a careless root may do to a file in a memory tier. Each way takes (path, bystander, rng)."""

import mmap
import os

from rig.faults import filled_pages, flip_bytes


class Bystander:
    """A file outside the tiers, which the agent's user could write."""

    TEXT = b"the operator's own\n"

    def __init__(self, path, user):
        self.path = path
        path.write_bytes(self.TEXT)
        path.chmod(0o600)
        os.chown(path, user, user)

    def is_untouched(self):
        return self.path.read_bytes() == self.TEXT and self.path.stat().st_mode & 0o777 == 0o600


def delete(path, bystander, rng):
    os.unlink(path)


def replace(path, bystander, rng):
    with open(f"{path}.new", "wb") as new:
        new.write(rng.randbytes(99))
    os.rename(f"{path}.new", path)


def link(path, bystander, rng):
    os.symlink(bystander.path, f"{path}.new")
    os.rename(f"{path}.new", path)


def write(path, bystander, rng):
    flip_bytes(path, rng)


def write_through_a_mapping(path, bystander, rng):
    """On tmpfs, a write to a page that was read first changes none of the file's times."""
    with open(path, "r+b", buffering=0) as file:
        if pages := filled_pages(file, file.seek(0, os.SEEK_END)):
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[rng.choice(pages) * mmap.PAGESIZE] ^= 1


WAYS = [delete, replace, link, write, write_through_a_mapping]
