"""Storage, which is nginx with a log of every read, and the members of etcd."""

import functools
import http.client
import re
import time
import urllib.request
from collections import Counter, defaultdict

import bucket
from layout import ETCD_PEER_PORT, ETCD_PORT, STORAGE_PORT, Kind
from network import STORAGE_NAMESPACE, inside
from process import Daemon


class Storage(Daemon):
    def __init__(self, layout, work, bucket=None):
        super().__init__(work / "storage")
        self.layout, self.root, self.bucket = layout, self.home / "store", bucket

    def serve(self):
        home, spools = self.home, ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        (self.root / "meet").mkdir(parents=True)
        module = lottery = delays = ""
        if self.bucket:
            module, lottery, delays = (
                f"load_module {bucket.module()};",
                self.bucket.lottery(),
                bucket.LOCATIONS,
            )
        (home / "nginx.conf").write_text(f"""
            {module}
            daemon off; user root; worker_processes 2; pid {home}/nginx.pid; worker_rlimit_nofile 16384;
            events {{ worker_connections 8192; }}
            http {{
              log_format reads '$remote_addr $uri $status $body_bytes_sent $http_range '
                '$remote_port $msec $request_time';
              access_log {home}/reads reads; sendfile on; keepalive_requests 1000000; max_ranges 1;
              {" ".join(f"{spool}_temp_path {home}/{spool};" for spool in spools)}
              {lottery}
              server {{
                listen {self.layout.storage}:{STORAGE_PORT} backlog=4096; root {self.root};
                location /meet/ {{ access_log {home}/meetings reads; log_not_found off; }}
                {delays}
              }}
            }}""")
        for log in ("reads", "meetings"):
            (home / log).touch()
        namespace = STORAGE_NAMESPACE if self.layout.kind == Kind.FLEET else None
        self.start([*inside(namespace), "nginx", "-e", "stderr", "-c", home / "nginx.conf"])
        wait_for(lambda: get(f"{self.layout.storage_url}/meet/")[0], "storage answers")

    def requests(self, log):
        """(address, path, status, bytes, range, port, time, seconds) for each that has ended."""
        return [line.split() for line in (self.home / log).read_text().split("\n")[:-1]]

    def bytes_by_second(self, first, start):
        served = Counter()
        for *_, length, _span, _port, ended, _took in self.requests("reads")[first:]:
            served[int(float(ended) - start)] += int(length)
        return list(served.items())

    def count_reads(self, first):
        """What storage's own log says, from this line on."""
        caller = functools.cache(self.layout.caller)
        counts, spans = Counter(bytes=0, reread_bytes=0, index_bytes=0), defaultdict(list)
        for address, path, status, length, span, port, *_ in self.requests("reads")[first:]:
            if path.startswith("/.chainload/") and not path.startswith("/.chainload/packs/"):
                counts["index_bytes"] += int(length)
            elif status in ("200", "206"):
                start = int(found[1]) if (found := re.match(r"bytes=(\d+)", span)) else 0
                counts["bytes"] += int(length)
                spans[caller(address, int(port)).rack, path].append((start, start + int(length)))
        for reads in spans.values():
            covered = 0
            for start, end in sorted(reads):
                counts["reread_bytes"] += max(0, min(end, covered) - start)
                covered = max(covered, end)
        return counts


class Etcd(Daemon):
    def __init__(self, layout, work):
        super().__init__(work / "etcd")
        self.layout = layout

    def serve(self, run_name):
        me = self.layout.me
        members = ",".join(f"{member}=http://{member}:{ETCD_PEER_PORT}" for member in self.layout.etcd)
        flags = {
            "name": me,
            "data-dir": self.home / "data",
            "initial-cluster": members,
            "initial-cluster-token": run_name,
            "listen-peer-urls": f"http://{me}:{ETCD_PEER_PORT}",
            "initial-advertise-peer-urls": f"http://{me}:{ETCD_PEER_PORT}",
            "listen-client-urls": f"http://{me}:{ETCD_PORT}",
            "advertise-client-urls": f"http://{me}:{ETCD_PORT}",
        }
        self.command = ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
        self.start(self.command)
        wait_for(lambda: b'"true"' in get(f"http://{me}:{ETCD_PORT}/health")[1], "etcd is healthy")


def get(url):
    """The status and the body, or 0 if there was no answer."""
    try:
        with urllib.request.urlopen(url, timeout=5) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, b""
    except (OSError, http.client.HTTPException):
        return 0, b""


def wait_for(condition, what, seconds=180, every=0.1):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(every)
    return result
