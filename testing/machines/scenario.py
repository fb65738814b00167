"""A scenario's file, and the draws that turn it into a plan. Every machine draws the same plan from the seed.

Files give sizes in MB and rates in MB/s. From here on they are bytes, and bytes a second.
"""

import math
import random
import sys
import tomllib
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from bucket import Bucket
from models import part_size

MB = 1e6


@dataclass(frozen=True)
class Node:
    rack: int
    place: int
    site: int | None

    @property
    def name(self):
        return f"node-{self.rack}-{self.place}"

    @property
    def site_name(self):
        return None if self.site is None else f"site-{self.site}"

    @property
    def domain(self):
        return "/".join(filter(None, [self.site_name, f"rack-{self.rack}"]))


@dataclass
class Fleet:
    racks: list[int]
    nic: float
    uplink: float
    storage: float
    storage_per_node: float
    chunk_kib: int
    sites: list[int] = field(default_factory=list)
    site_link: float = float("inf")
    cold_agents: bool = False
    queue_ms: float = 100
    small_first: bool = True
    agent_flags: list[str] = field(default_factory=list)


@dataclass
class Model:
    size: int
    files: int
    weights: str = "random"
    # Over how many servers a replica is split.
    parts: int = 1
    pack: bool = False
    # The model that this one is a step of training after.
    base: str | None = None


@dataclass
class Engine:
    boot: float
    ingest: float
    warm_up: float


@dataclass(eq=False)
class Load:
    node: Node
    models: list[str]  # One after another.
    at: float
    hold: float = 0
    flags: list[str] = field(default_factory=list)
    engine: Engine | None = None
    restart: bool = False
    keep_disk: bool = False
    # How many nodes before this one drew the same first model. Neighbours thus take its parts in turn.
    rank: int = 0


@dataclass
class Fault:
    do: str
    nodes: list[Node]
    at: float
    lasts: float | None
    to: float = 0.05
    loss: float = 0.1
    # It strikes whoever plans for the fleet at that moment.
    is_for_planner: bool = False


@dataclass
class Phase:
    name: str
    loads: list[Load]
    faults: list[Fault]
    limits: dict[str, float] = field(default_factory=dict)
    timeout: float = 120
    status_at: list[float] = field(default_factory=list)
    # Whether a node waits for the last of its loads, and is judged by the floor of all loads together.
    by_server: bool = False

    def speed(self, kind, node):
        """The share of its rate that a link has for the whole phase."""
        lasting = [it for it in self.faults if (it.do, it.at, it.lasts) == (kind, 0, None)]
        return min((fault.to for fault in lasting if node in fault.nodes), default=1)


class Plan:
    def __init__(self, text, seed, scale):
        self.name, self.about = text["name"], text["about"]
        self.seed, self.unit, self.rng = seed, MB * scale, random.Random(seed)
        fleet = {**text["fleet"], "racks": self.racks(text["fleet"]["racks"])}
        self.fleet = Fleet(**self.scaled(fleet, "nic", "uplink", "storage", "storage_per_node", "site_link"))
        sites = [site for site, racks in enumerate(self.fleet.sites) for _ in range(racks)]
        self.nodes = [
            Node(rack, place, sites[rack] if sites else None)
            for rack, size in enumerate(self.fleet.racks)
            for place in range(size)
        ]
        self.tiers = {tier: int(text["tiers"].get(tier, 0) * self.unit) for tier in ("accel", "ram", "disk")}
        self.bucket = Bucket(**text["bucket"]) if "bucket" in text else None
        self.models, self.families = {}, {}
        for name, model in text["models"].items():
            self.add_models(name, **model)
        self.phases = [self.phase(**text.get("every_phase", {}) | phase) for phase in text["phase"]]

    def floor(self, phase, node, model):
        """Seconds for the model to cross the tightest link to the node. A rack wants every part."""
        nic = self.fleet.nic * phase.speed("slow", node)
        uplink = self.fleet.uplink * phase.speed("slow-uplink", node)
        whole = self.models[model].size / min(uplink, self.fleet.site_link, self.fleet.storage)
        return max(whole, part_size(self.models[model]) / nic)

    def scaled(self, table, *keys):
        return {key: value * self.unit if key in keys else value for key, value in table.items()}

    def racks(self, racks):
        match racks:
            case {"count": count, "size": size, "keep": keep}:
                least = racks.get("at_least", 0)
                slots = self.rng.sample(range(count * (size - least)), keep - count * least)
                kept = Counter([*range(count)] * least + [slot // (size - least) for slot in slots])
                return [kept[rack] for rack in sorted(kept)]
            case {"count": count, "size": size}:
                return [size] * count
            case {"nodes": nodes, "least": least, "most": most}:
                sizes = []
                while (left := nodes - sum(sizes)) > most:
                    sizes.append(self.rng.randint(least, min(most, left - least)))
                return [*sizes, left]
        return racks

    def add_models(self, name, mb, count=None, **rest):
        self.families[name] = [f"{name}-{number + 1}" for number in range(count)] if count else [name]
        self.models |= dict.fromkeys(self.families[name], Model(int(mb * self.unit), **rest))

    def part(self, load, model):
        return load.rank % self.models[model].parts

    def phase(self, name, loads, faults=(), every_load=None, is_new=False, **rest):
        # So that a phase draws the same whichever others are played.
        self.rng = random.Random(f"{self.seed} {name}")
        self.unpicked = list(self.nodes)
        loads = [load for table in loads for load in self.loads(**(every_load or {}) | table)]
        for load in loads if is_new else []:
            self.models |= {f"{it}-{name}": self.models[it] for it in load.models}
            load.models = [f"{it}-{name}" for it in load.models]
        faults = [self.fault(loads, **table) for table in faults]
        dark = {node for fault in faults if fault.do == "dark" for node in fault.nodes}
        return Phase(name, [load for load in loads if load.node not in dark], faults, **rest)

    def loads(self, model, nodes, at=0, spread=0, repeat=1, engine=None, beside=None, **rest):
        names = [model] if isinstance(model, str) else model
        names = [member for name in names for member in self.families[name]]
        engine = engine and Engine(**self.scaled(engine, "ingest"))
        nodes, drawn = self.pick(nodes), Counter()
        self.unpicked = sorted(set(self.unpicked) - set(nodes), key=lambda it: (it.rack, it.place))
        others = self.deal(nodes, **beside) if beside else {}
        for node in nodes:
            models = self.rng.choices(names, popularity(names), k=repeat)
            moment = at + self.rng.random() * spread
            yield Load(node, models, moment, engine=engine, rank=drawn[models[0]], **rest)
            yield from (Load(node, [other], moment) for other in others.get(node, []))
            drawn[models[0]] += 1

    def deal(self, nodes, model, each):
        """So many different ones of a family for each node. All go once, and then by popularity."""
        names, hands = self.families[model], {node: [] for node in nodes}
        for node, name in zip(self.rng.sample(nodes, len(nodes)) * each, names, strict=False):
            hands[node].append(name)
        weights = popularity(names)
        for hand in hands.values():
            while len(hand) < min(each, len(names)):
                hand += [name for name in self.rng.choices(names, weights) if name not in hand]
        return hands

    def fault(self, loads, do, at, nodes=None, **rest):
        arrived = list(dict.fromkeys(load.node for load in loads if load.at <= at - 1))
        if nodes == "planner":
            nodes, rest["is_for_planner"] = None, True
        nodes, lasts = self.pick(nodes or [], arrived), rest.pop("for", None)
        if do == "slow-uplink":
            racks = {node.rack for node in nodes}
            nodes = [node for node in self.nodes if node.rack in racks]
        return Fault(do, nodes, at, lasts, **rest)

    def pick(self, who, arrived=()):
        if isinstance(who, list):
            return list(dict.fromkeys(node for part in who for node in self.pick(part, arrived)))
        match who.split(":"):
            case ["all"]:
                found = self.nodes
            case ["rack", rack]:
                found = [node for node in self.nodes if node.rack == int(rack)]
            case ["arrived", share] if share.endswith("%"):
                found = self.rng.sample(arrived, count_of(share, len(self.nodes)))
            case ["random", count]:
                found = self.rng.sample(self.nodes, count_of(count, len(self.nodes)))
            case ["more", count]:
                found = self.rng.sample(self.unpicked, count_of(count, len(self.nodes)))
            case ["rest"]:
                found = self.unpicked
            case ["racks", count]:
                racks = range(len(self.fleet.racks))
                found = self.pick(
                    [f"rack:{it}" for it in self.rng.sample(racks, count_of(count, len(racks)))]
                )
            case ["each-rack", count]:
                racks = [self.pick(f"rack:{rack}") for rack in range(len(self.fleet.racks))]
                found = [node for rack in racks for node in self.rng.sample(rack, min(len(rack), int(count)))]
            case _:
                found = [node for node in self.nodes if f"{node.rack}.{node.place}" == who]
        return found or sys.exit(f"`{who}` names no node of this fleet")


def count_of(text: str, whole: int) -> int:
    return math.ceil(float(text[:-1]) * whole / 100) if text.endswith("%") else int(text)


def popularity(names):
    return [1 / rank for rank in range(1, len(names) + 1)]


def read(args):
    text = parse(args.scenario)
    for setting in args.set:
        override(text, *setting.split("=", 1))
    if args.phases:
        by_name = {phase["name"]: phase for phase in text["phase"]}
        text["phase"] = [by_name[name] for name in args.phases]
    return Plan(text, args.seed, args.scale)


def parse(name):
    """A file that `extends` another replaces its phases, and single keys of its other tables."""
    ours = Path(__file__).with_name("scenarios") / f"{name}.toml"
    path = ours if ours.exists() else Path(name)
    text = {"name": path.stem, "about": path.stem, **tomllib.loads(path.read_text())}
    base = parse(text["extends"]) if "extends" in text else {}
    return base | {key: base.get(key, {}) | it if isinstance(it, dict) else it for key, it in text.items()}


def override(table, path, value):
    *parents, last = [int(key) if key.isdigit() else key for key in path.split(".")]
    for key in parents:
        table = table[key]
    try:
        table[last] = tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        table[last] = value
