"""Evidence for promise 5's exception: when a rack asks storage for a chunk again, who has it, and who had it?

Eviction only unlinks. So a tier's file that is kept open here still shows what it held, and its ctime when it went.
"""

import collections
import contextlib
import os
import threading
import time

from rig.cluster import TIERS

SAMPLE_SECONDS = 0.2  # A file that comes and goes between two samples excuses nothing.
LANDING_SECONDS = 0.2  # For a copy that is between two nodes. Links queue for 50 ms at most.
TOGETHER_SECONDS = 0.25  # The files of one eviction go one by one.

File = collections.namedtuple("File", "node tier handle seen")


@contextlib.contextmanager
def watching(nodes, versions):
    store = nodes[0].cluster.store
    store.lookout = lookout = Lookout(nodes, versions)
    lookout.sample()
    sampler = threading.Thread(target=lookout.sample_until_done, daemon=True)
    sampler.start()
    try:
        yield lookout
    finally:
        store.lookout = None
        lookout.done.set()
        sampler.join()


class Lookout:
    def __init__(self, nodes, versions):
        self.nodes, self.record = nodes, nodes[0].record
        self.racks = {node.ip: node.rack for node in nodes}
        self.sources = {f"{v.folder}/{path}": (v, data) for v in versions for path, data in v.files.items()}
        self.already_read = set()  # Of (rack, path, chunk).
        self.files = {}  # By inode; each closes with the lookout.
        self.done = threading.Event()

    def sample_until_done(self):
        while not self.done.wait(SAMPLE_SECONDS):
            self.sample()

    def sample(self):
        for node in self.nodes:
            for tier in TIERS:
                for path in node.files(tier):
                    with contextlib.suppress(FileNotFoundError):
                        stat = os.stat(path)
                        if stat.st_size and stat.st_ino not in self.files:
                            file = File(node.name, tier, open(path, "rb", buffering=0), self.record.now())
                            self.files.setdefault(os.fstat(file.handle.fileno()).st_ino, file)

    def reads(self, ip, path, start, end):
        if path not in self.sources:
            return set()
        step = self.sources[path][0].chunk_bytes
        return {(self.racks.get(ip), path, index) for index in range(start // step, -(-end // step))}

    def note_sent(self, *read):
        self.already_read |= self.reads(*read)

    def look(self, *request):
        """Returns at once unless the request is a repeat. Storage waits for it, so no copy found is of the answer."""
        since, repeats = self.record.now(), self.reads(*request) & self.already_read
        if not repeats:
            return []
        self.sample()
        time.sleep(LANDING_SECONDS)
        self.sample()
        looks = []
        for _, path, index in repeats:
            version, data = self.sources[path]
            chunk = data[index * version.chunk_bytes :][: version.chunk_bytes]
            twin = version.chunks().count(chunk) > 1
            looks.append({"chunk": index, "since": since, "twin": twin, "copies": [*self.copies(chunk)]})
        return looks

    def copies(self, chunk):
        for file in list(self.files.values()):
            if chunk in os.pread(file.handle.fileno(), size(file), 0):
                dropped = self.dropped(file)
                used = dropped and self.used(file.node, file.tier, dropped)
                yield {"node": file.node, "tier": file.tier, "dropped": dropped, "used": used}

    def dropped(self, file):
        stat = os.fstat(file.handle.fileno())
        offset = max(self.record.now() - time.time() for _ in range(3))  # A thread may stall between the two clocks.
        return None if stat.st_nlink else round(stat.st_ctime + offset, 4)

    def used(self, node, tier, when):
        """The bytes in a tier just before a drop, holes included."""
        files = [file for file in list(self.files.values()) if (file.node, file.tier) == (node, tier)]
        return sum(size(file) for file in files if file.seen < when < (self.dropped(file) or when) + TOGETHER_SECONDS)


def size(file):
    return os.fstat(file.handle.fileno()).st_size
