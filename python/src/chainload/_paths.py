"""Whether another user could have redirected a path. The Rust client follows the same rule."""

import os
import stat
from pathlib import Path

MAX_LINKS = 40
ALL_USERS = 2**32 - 1
USUAL_OVERFLOW_UID = 65_534
OTHERS_WRITE = stat.S_IWGRP | stat.S_IWOTH


def is_entrusted_to(path: str, user: int) -> bool:
    """Whether `user` is root or us, or can only be at `path` because we or root gave it the place."""
    top, unmapped = os.stat("/").st_uid, _unmapped_user()
    trusted = {0, os.geteuid(), top} - {unmapped}
    if user in trusted:
        return True
    at, steps, links = Path("/"), list(Path(path).absolute().parts), 0
    while steps and links <= MAX_LINKS:
        step = steps.pop(0)
        following = at.parent if step == ".." else at / step
        found = following.lstat()
        is_folder, is_foreign = stat.S_ISDIR(found.st_mode), found.st_uid not in trusted
        # It may be root's or anybody's, so it counts as root's only where nobody could have made it unasked.
        may_be_roots = found.st_uid == unmapped == top
        is_by_permission = not is_folder or found.st_uid == user or may_be_roots
        if is_foreign and (not is_by_permission or at.stat().st_mode & OTHERS_WRITE):
            return False
        is_guarded = found.st_mode & stat.S_ISVTX and (not is_foreign or may_be_roots)
        if is_folder and found.st_mode & OTHERS_WRITE and not is_guarded:
            return False
        if stat.S_ISLNK(found.st_mode):
            steps[:0], links = following.readlink().parts, links + 1
        else:
            at = following
    return not steps and at.lstat().st_uid == user


def _unmapped_user() -> int | None:
    """The one number that our user namespace shows for everybody that it does not map."""
    try:
        if sum(map(int, Path("/proc/self/uid_map").read_text().split()[2::3])) >= ALL_USERS:
            return None
        return int(Path("/proc/sys/kernel/overflowuid").read_text())
    except OSError:
        return USUAL_OVERFLOW_UID
