"""Has touched memory ready for the tiers. Usage: warm_memory.py SPARE_FOLDER TIERS_FOLDER BYTES [AHEAD]

A virtual machine's host may take back free pages, and their first touch then costs more than a whole load.
A real server has no such cost. So this fills files on a tmpfs of its own, prints a line, and once its input
ends deletes them just ahead of the tiers' growth.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILE_BYTES = 32 << 20
# Freed beyond what has been taken, whenever the tiers begin to grow.
HEAD_START = 512 << 20
# Pages that have been free for this many seconds may be gone.
COOLING = 2


def used(folder):
    space = os.statvfs(folder)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def main(spare, tiers, size, ahead=HEAD_START):
    files = [Path(spare, str(number)) for number in range((int(size) + 2 * int(ahead)) // FILE_BYTES)]
    filling = b"\x01" * FILE_BYTES
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda file: file.write_bytes(filling), files))
    print("warm", flush=True)
    sys.stdin.read()
    before, grew_at, owed = used(tiers), 0, 0
    while files:
        time.sleep(0.002)
        if (growth := used(tiers) - before) < 0 or growth > FILE_BYTES / 4:
            before += growth
            if growth > 0:
                owed += growth + int(ahead) * (time.monotonic() > grew_at + COOLING)
                grew_at = time.monotonic()
        while files and owed > 0:
            files.pop().unlink()
            owed -= FILE_BYTES


main(*sys.argv[1:])
