"""Whether another user could have redirected a path. The Rust client follows the same rule."""

import os
import stat
from pathlib import Path

MAX_LINKS = 40
OTHERS_WRITE = stat.S_IWGRP | stat.S_IWOTH


def is_entrusted_to(path: str, user: int) -> bool:
    """Whether `user` is root or us, or can only be at `path` because we or root gave it the place."""
    trusted = {0, os.geteuid(), os.stat("/").st_uid}
    if user in trusted:
        return True
    at, steps, links = Path("/"), list(Path(path).absolute().parts), 0
    while steps and links <= MAX_LINKS:
        step = steps.pop(0)
        following = at.parent if step == ".." else at / step
        found = following.lstat()
        is_folder, is_foreign = stat.S_ISDIR(found.st_mode), found.st_uid not in trusted
        if is_foreign and ((is_folder and found.st_uid != user) or at.stat().st_mode & OTHERS_WRITE):
            return False
        if is_folder and found.st_mode & OTHERS_WRITE and (is_foreign or not found.st_mode & stat.S_ISVTX):
            return False
        if stat.S_ISLNK(found.st_mode):
            steps[:0], links = following.readlink().parts, links + 1
        else:
            at = following
    return not steps and at.lstat().st_uid == user
