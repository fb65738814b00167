"""Storage, which is nginx with a log of every read, and the members of etcd."""

from collections import Counter

from hosts import ETCD_PEER_PORT, ETCD_PORT, STORAGE_PORT
from process import Daemon


def serve(fleet, args):
    """Start storage or a member of etcd, whichever this machine is."""
    daemon = service(fleet, args)
    daemon.kill()
    daemon.home.mkdir(parents=True, exist_ok=True)
    daemon.start({"storage": nginx, "etcd": etcd}[fleet.me.role](fleet, daemon.home))


def service(fleet, args):
    return Daemon(args.work.resolve() / fleet.me.role)


def nginx(fleet, home):
    spools = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (home / "nginx.conf").write_text(f"""
        daemon off; user root; worker_processes 2; pid {home}/nginx.pid; worker_rlimit_nofile 16384;
        events {{ worker_connections 8192; }}
        http {{
          log_format reads '$msec $remote_addr $uri $body_bytes_sent $http_range';
          access_log {home}/reads reads; sendfile on; keepalive_requests 1000000; max_ranges 1;
          {" ".join(f"{spool}_temp_path {home}/{spool};" for spool in spools)}
          server {{ listen {fleet.me.address}:{STORAGE_PORT} backlog=4096; root {home}/store; }}
        }}""")
    return ["nginx", "-e", "stderr", "-c", home / "nginx.conf"]


def etcd(fleet, home):
    me = fleet.me.address
    members = ",".join(
        f"{host.address}=http://{host.address}:{ETCD_PEER_PORT}" for host in fleet.having("etcd")
    )
    return [
        "etcd",
        f"--name={me}",
        f"--data-dir={home}/data",
        f"--initial-cluster={members}",
        f"--listen-peer-urls=http://{me}:{ETCD_PEER_PORT}",
        f"--initial-advertise-peer-urls=http://{me}:{ETCD_PEER_PORT}",
        f"--listen-client-urls=http://{me}:{ETCD_PORT}",
        f"--advertise-client-urls=http://{me}:{ETCD_PORT}",
    ]


def count_reads(fleet, lines, name):
    """What storage's own log says about a model."""
    domains = {host.address: host.domain for host in fleet.hosts}
    counts, readers, seen = Counter(), set(), set()
    for line in lines:
        _, address, path, length, span = line.split()
        if path.startswith("/.chainload/manifests/"):
            counts["manifest_reads"] += 1
        elif path.startswith(f"/{name}/"):
            counts["bytes"] += int(length)
            counts["domain_rereads"] += (domains[address], path, span) in seen
            seen.add((domains[address], path, span))
            readers.add(address)
    return {key: counts[key] for key in ("bytes", "domain_rereads", "manifest_reads")} | {
        "readers": len(readers)
    }
