"""An etcd server, and the keys that docs/concepts/registry.md describes."""

import base64
import contextlib
import json
import re
import subprocess
import urllib.request

from rig.network import ETCD
from rig.record import wait_until


def entries(url, kind):
    """Those under `/chainload/KIND/`, oldest first."""
    keys = {"key": f"/chainload/{kind}/", "range_end": f"/chainload/{kind}0"}
    query = json.dumps({name: base64.b64encode(key.encode()).decode() for name, key in keys.items()})
    with urllib.request.urlopen(f"{url}/v3/kv/range", query.encode()) as answer:
        return sorted(json.load(answer).get("kvs", []), key=lambda entry: int(entry["create_revision"]))


def is_healthy(url: str) -> bool:
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/health", timeout=5) as answer:
        return json.load(answer)["health"] == "true"
    return False


def members(url, domain):
    return [base64.b64decode(entry["key"]).decode().split("/")[-1] for entry in entries(url, f"members/{domain}")]


def dismiss(url, node):
    """What ten minutes do to a machine that has died for good. It needs etcd to be up."""
    key = f"/chainload/recent/{node.rack}/{node.name}"
    keys = {"key": key + "\t", "range_end": key + "\n"}
    query = json.dumps({name: base64.b64encode(key.encode()).decode() for name, key in keys.items()})
    with contextlib.suppress(OSError):
        urllib.request.urlopen(f"{url}/v3/kv/deleterange", query.encode(), timeout=5).close()


def holders(url, kind, nodes):
    """Who holds the `seats` or the `council`, oldest key first. None stands for one that is not among `nodes`."""
    by_name = {node.name: node for node in nodes}
    values = [base64.b64decode(entry["value"]).decode() for entry in entries(url, kind)]
    return [by_name.get(re.split("[ /]", value)[-1]) for value in values]


class SpareEtcd:
    url, peer_url = f"http://{ETCD}:2579", f"http://{ETCD}:2580"

    def __init__(self, cluster):
        self.cluster = cluster
        self.start()

    def start(self):
        command = ["etcd", "--data-dir", self.cluster.work / "etcd-spare", "--listen-peer-urls", self.peer_url]
        command += ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        with open(self.cluster.logs / "etcd-spare.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(self.answers, 60)

    def answers(self):
        with contextlib.suppress(OSError):
            self.holders("seats", [])
            return True
        return False

    def holders(self, kind, nodes):
        return holders(self.url, kind, nodes)

    @contextlib.contextmanager
    def down(self):
        self.process.kill()
        self.process.wait()
        yield
        self.start()
