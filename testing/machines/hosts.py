"""The hosts file: lines of `ADDRESS storage`, `ADDRESS etcd` or `ADDRESS agents DOMAIN COUNT`."""

import sys
from dataclasses import dataclass

STORAGE_PORT, ETCD_PORT, ETCD_PEER_PORT = 8080, 2379, 2380


@dataclass(frozen=True)
class Host:
    address: str
    role: str
    domain: str = ""
    agents: int = 0

    @property
    def is_rack(self):
        return self.agents > 1


@dataclass(frozen=True)
class Fleet:
    hosts: list[Host]
    own_address: str | None

    @classmethod
    def read(cls, path, own_address):
        hosts = []
        for line in path.read_text().splitlines():
            match line.split("#")[0].split():
                case []:
                    pass
                case [address, "storage" | "etcd" as role]:
                    hosts.append(Host(address, role))
                case [address, "agents", domain, count]:
                    hosts.append(Host(address, "agents", domain, int(count)))
                case _:
                    sys.exit(f"{path}: cannot make sense of `{line}`")
        return cls(hosts, own_address)

    @property
    def me(self):
        found = (host for host in self.hosts if host.address == self.own_address)
        return next(found, None) or sys.exit("--me must be an address in the hosts file")

    def having(self, role):
        return [host for host in self.hosts if host.role == role]

    @property
    def storage_url(self):
        return f"http://{self.having('storage')[0].address}:{STORAGE_PORT}"

    @property
    def etcd_urls(self):
        return ",".join(f"http://{host.address}:{ETCD_PORT}" for host in self.having("etcd"))
