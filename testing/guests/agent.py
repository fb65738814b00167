"""An agent in a guest, and the models that tests load."""

import json
import re
import uuid
from typing import Any, NamedTuple

from guest import Guest, Outcome, together, until

LOG = "/run/agent.log"
TIER = "/run/tier"


class Model(NamedTuple):
    version: str
    size: int
    sums: str


def publish(guest: Guest, store: str, megabytes: int, flags: str = "", name: str = "model") -> Model:
    """Of new random bytes, in files whose ends are not those of pages."""
    folder, size = uuid.uuid4().hex, megabytes * 500_000
    sums = guest.run(f"""mkdir {store}/{folder}; cd {store}/{folder}; echo -n {folder} >note
        for file in 1.raw 2.raw; do head -c {size} /dev/urandom >$file; done; md5sum *""")
    version = guest.run(f"chainload publish {folder} --store {store} --name {name} {flags}")
    return Model(version, 2 * size + len(folder), sums)


class Agent:
    def __init__(self, guest: Guest, store: str) -> None:
        self.guest, self.store, self.pid = guest, store, 0
        guest.run(f"""mkdir -p {TIER}; mount -t tmpfs -o mode=755,huge=within_size tier {TIER}
            rm -rf {LOG} /var/lib/chainload; umask 077; printf %064d 7 >/run/secret""")

    def start(self, flags: str = "", prefix: str = "") -> None:
        self.pid = int(
            self.guest.run(f"""{prefix} chainload agent --store {self.store} --secret-file /run/secret \
                --listen {self.guest.address}:7400 --metrics-listen 127.0.0.1:7401 --ram-dir {TIER} \
                --registry-dir {self.store}.registry {flags} &>>{LOG} & echo $!""")
        )
        until(lambda: not self.guest.run(f"kill -0 {self.pid}") and self.command("ls").code == 0)

    def command(self, words: str) -> Outcome:
        return self.guest.attempt(f"CHAINLOAD_STORE={self.store} chainload {words}")

    def json(self, words: str) -> Any:
        outcome = self.command(f"{words} --json")
        assert outcome.code == 0, outcome
        return json.loads(outcome.out)

    def load(self, model: Model) -> None:
        """Checks every byte that a reader gets."""
        outcome = self.command(f"run {model.version} --timeout 300s -- sh -c 'cd $0 && md5sum *' {{}}")
        assert (outcome.code, outcome.out) == (0, model.sums), outcome

    def count(self, series: str) -> float:
        page = self.guest.run("busybox wget -qO- http://127.0.0.1:7401/metrics")
        return sum(map(float, re.findall(rf"^chainload_{re.escape(series)}\S* (\S+)$", page, re.MULTILINE)))

    def signal(self, name: str) -> None:
        self.guest.run(f"kill -{name} {self.pid}")

    def kill(self) -> None:
        if self.pid:
            self.guest.run(
                f"kill -KILL {self.pid} || true; while [ -e /proc/{self.pid} ]; do sleep 0.1; done"
            )
        self.pid = 0

    def end(self) -> None:
        self.kill()
        print(f"== {self.guest.name}", self.guest.run(f"touch {LOG}; tail -n 60 {LOG}"), sep="\n")
        self.guest.run(f"umount --lazy {TIER}")


def start_fleet(agents: list[Agent], flags: str = "") -> None:
    together(lambda it: it.start(flags), agents)
    await_fleet(agents)


def await_fleet(agents: list[Agent]) -> None:
    def is_whole(status: Outcome) -> bool:
        return status.code == 0 and len(json.loads(status.out)["nodes"]) == len(agents)

    together(lambda it: until(lambda: is_whole(it.command("status --json"))), agents)
