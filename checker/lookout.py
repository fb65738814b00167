"""Evidence for promise 5's exception: when a rack asks storage for a chunk again, who has it, and who had it?

Eviction only unlinks. So a tier's file that is kept open here still shows what it held, and its ctime when it went.
"""

import contextlib
import os
import threading
import time

from cluster import TIERS

SAMPLE_SECONDS = 0.2  # A file that comes and goes between two samples excuses nothing.
LANDING_SECONDS = 0.2  # For a copy that is between two nodes. Links queue for 50 ms at most.


@contextlib.contextmanager
def watching(nodes, versions):
    store = nodes[0].cluster.store
    store.lookout = lookout = Lookout(nodes, versions)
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
        self.began = time.time() - 1  # No older file can hold a new version's bytes.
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
                        if stat.st_size and stat.st_ctime >= self.began and stat.st_ino not in self.files:
                            file = open(path, "rb", buffering=0)
                            self.files.setdefault(os.fstat(file.fileno()).st_ino, (node.name, tier, file))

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
        for node, tier, file in list(self.files.values()):
            if chunk in os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0):
                stat = os.fstat(file.fileno())
                dropped = None if stat.st_nlink else round(self.record.now() - (time.time() - stat.st_ctime), 4)
                yield {"node": node, "tier": tier, "dropped": dropped}
