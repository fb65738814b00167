"""What the tests do with `cluster`: they install the chart, publish models, and start the examples' pods."""

import hashlib
import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import yaml

HERE = Path(__file__).parent
DEPLOY = HERE.parents[1] / "deploy"
STORE = Path(os.environ["WORK"]) / "store"
# Storage gives this many bytes a second, so a model's size sets how long its load takes.
RATE = 4 << 20
# The kind of gate, for the tests that name none.
GATE = os.environ.get("GATE", "auto")
T = TypeVar("T")
Object = dict[str, Any]
VALUES: Object = {
    "image": {"repository": "localhost/chainload", "tag": "test"},
    "store": "/store",
    "extraArgs": [f"--gate={GATE}", f"--max-storage-rate={RATE}"],
    "extraVolumes": [{"name": "store", "hostPath": {"path": str(STORE)}}],
    "extraVolumeMounts": [{"name": "store", "mountPath": "/store", "readOnly": True}],
    "etcd": {"trialImage": "localhost/etcd:1"},
    "domainLabels": ["example.com/rack"],
    "nodeLabels": ["example.com/rack", "example.com/absent"],
    "tiers": {"ram": {"gibibytes": 1}, "disk": {"gibibytes": 1}},
    "resources": {"cpu": "1", "extraGibibytes": 1},
    "volumes": {"namespaces": ["tenant"]},
    "example": {"image": "localhost/engine:chainload", "gpus": 0},
}


def run(*command: object, given: object = None) -> str:
    words = [str(it) for it in command]
    ran = subprocess.run(words, input=json.dumps(given), capture_output=True, text=True)
    if ran.returncode:
        raise RuntimeError(f"{words} failed: {ran.stdout}{ran.stderr}")
    return ran.stdout.strip()


def on_node(*command: object, given: object = None) -> str:
    return run(HERE / "cluster", "in", *command, given=given)


def kubectl(words: str, *more: str, given: object = None) -> str:
    return on_node("kubectl", *words.split(), *more, given=given)


def chainload(words: str) -> str:
    return on_node(os.environ["CHAINLOAD"], *words.split())


def helm(verb: str, *flags: str, values: Object = VALUES) -> str:
    chart = ["chainload", DEPLOY / "helm/chainload", "--namespace=chainload", "--values=-"]
    return on_node("helm", *verb.split(), *chart, *flags, given=values)


def install(*settings: str) -> None:
    helm("upgrade --install --force-conflicts", *(f"--set={it}" for it in settings))
    await_daemons()


def install_with(gate: str = GATE, rate: int = RATE) -> None:
    install(f"extraArgs={{--gate={gate},--max-storage-rate={rate}}}")


def patch_agent(change: dict[str, object]) -> None:
    patch = json.dumps({"spec": {"template": {"spec": {"containers": [{"name": "agent"} | change]}}}})
    kubectl("-n chainload patch daemonset chainload --patch", patch)
    kubectl("-n chainload rollout status daemonset/chainload --timeout=120s")


def limit_tier(seconds: int) -> None:
    """To a model that takes so long to load."""
    args = json.loads(kubectl("-n chainload get daemonset chainload -o jsonpath={..containers[0].args}"))
    patch_agent({"args": [f"--ram-size={seconds * RATE}" if "--ram-size" in it else it for it in args]})


def await_daemons() -> None:
    for name in ["chainload", "chainload-csi"]:
        kubectl(f"-n chainload rollout status daemonset/{name} --timeout=120s")
    until(
        lambda: kubectl(
            "-n chainload wait pod -l app.kubernetes.io/name=chainload-gate --for=condition=Ready"
        )
    )


def replace(*daemons: str) -> None:
    kubectl("-n chainload delete pod -l", f"app.kubernetes.io/name in ({','.join(daemons)})")
    await_daemons()


def until(look: Callable[[], T], seconds: float = 120) -> T:
    end, last = time.monotonic() + seconds, None
    while time.monotonic() < end:
        try:
            if found := look():
                return found
        except RuntimeError as error:
            last = error
        time.sleep(0.25)
    raise TimeoutError(f"{last}\n{kubectl('get pods -A')}\n{kubectl('events -A --types=Warning')}")


class Model:
    def __init__(self, name: str, seconds: int, files_a_second: int = 1, naming: str = "w{:04}.bin") -> None:
        self.folder = STORE / os.urandom(4).hex()
        self.folder.mkdir(parents=True)
        names = (naming.format(at) for at in range(seconds * files_a_second))
        files = {"config.json": b"{}", "tokenizer.json": b"[]"}
        files |= {it: os.urandom(RATE // files_a_second) for it in names}
        for file, data in files.items():
            (self.folder / file).parent.mkdir(exist_ok=True)
            (self.folder / file).write_bytes(data)
        self.version = chainload(f"publish {self.folder.name} --name={name} --store={STORE}")
        self.digits = self.version.split("@")[1][:12]

    def hash(self, only: str) -> str:
        files = sorted({file for pattern in only.split(",") for file in self.folder.glob(pattern)})
        return hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()

    def tag(self) -> str:
        chainload(f"tag {self.version} prod --store={STORE}")
        return self.version.split("@")[0] + ":prod"

    def cached(self) -> Object:
        return next((it for it in json.loads(chainload("ls --json")) if it["model"] == self.version), {})


def example(name: str, model: str) -> list[Object]:
    """A file of deploy/kubernetes, with this model, the stand-in engine and no GPU."""
    text = (DEPLOY / f"kubernetes/{name}.yaml").read_text().replace("llama@9f2c41d07a3b", f'"{model}"')
    text = text.replace("9f2c41d07a3b", model.partition("@")[2][:12] or "none")
    text = text.replace("vllm/vllm-openai", "localhost/engine:stock")
    return list(yaml.safe_load_all(text.replace("gpu: 1", "gpu: 0").replace("gpu: 8", "gpu: 0")))


def start_early(spec: Object) -> Object:
    spec["volumes"][0]["csi"]["volumeAttributes"]["early"] = "true"
    return spec


def server(model: str, propagation: str = "HostToContainer") -> Object:
    """The example's pod, but starting early."""
    spec = start_early(example("deployment", model)[0]["spec"]["template"]["spec"])
    spec["containers"][0]["volumeMounts"][0]["mountPropagation"] = propagation
    if "@" not in model:
        spec["volumes"][0]["csi"]["volumeAttributes"]["wholeReplica"] = "true"
    del spec["affinity"]["podAntiAffinity"]
    return spec


def with_mounts(spec: Object, *mounts: Object) -> Object:
    spec["containers"][0]["volumeMounts"] += mounts
    return spec


def with_volume(spec: Object, name: str, **attributes: str) -> Object:
    """Another model, at /NAME."""
    csi = spec["volumes"][0]["csi"] | {"volumeAttributes": attributes | {"early": "true"}}
    spec["volumes"].append({"name": name, "csi": csi})
    return with_mounts(spec, {"name": name, "mountPath": f"/{name}"})


def as_job(spec: Object, script: str) -> Object:
    spec["containers"][0]["command"] = ["sh", "-c", script]
    return spec | {"restartPolicy": "Never"}


def claim(name: str, model: str) -> Object:
    """Gives the namespace `tenant` a claim and its volume, both of this name. Returns a pod's way to it."""
    volume, wish = example("claim", model)
    volume["spec"]["claimRef"] = wish["metadata"] = {"namespace": "tenant", "name": name}
    volume["metadata"]["name"] = volume["spec"]["csi"]["volumeHandle"] = wish["spec"]["volumeName"] = name
    for resource in [volume, wish]:
        kubectl("create -f -", given=resource)
    return {"persistentVolumeClaim": {"claimName": name, "readOnly": True}}


def under_run(model: str) -> Object:
    flags = [f"--set=example.enabled=true,example.model={model}", "-s=templates/example-vllm.yaml"]
    spec: Object = yaml.safe_load(helm("template", *flags))["spec"]["template"]["spec"]
    return spec


class Pod:
    def __init__(self, name: str, spec: Object | None = None, namespace: str = "tenant", **env: str) -> None:
        self.name, self.namespace, self.born = name, namespace, time.time()
        if spec:
            spec["containers"][0]["env"] += [{"name": key, "value": value} for key, value in env.items()]
            metadata = {"name": name, "namespace": namespace, "labels": {"test": "yes"}}
            kubectl(
                "create -f -", given={"apiVersion": "v1", "kind": "Pod", "metadata": metadata, "spec": spec}
            )

    def kubectl(self, verb: str, *more: str) -> str:
        return kubectl(f"-n {self.namespace} {verb} pod/{self.name}", *more)

    def status(self) -> Object:
        status: Object = json.loads(self.kubectl("get -o json"))["status"]
        return {**status, **status.get("containerStatuses", [{"state": {}}])[0]}

    def is_running(self) -> bool:
        return "running" in self.status()["state"]

    def exit_code(self) -> int:
        return int(until(lambda: self.status()["state"].get("terminated"))["exitCode"])

    def kill(self) -> None:
        container = self.status()["containerID"].split("//")[1]
        on_node("ctr", "--namespace=k8s.io", "tasks", "kill", "--all", "--signal=KILL", container)

    def events(self) -> str:
        return self.kubectl("events --for")

    def await_serving(self, model: Model, only: str = "*") -> float:
        """Checks what it first read, has mapped, and opens now. Returns the seconds that it took."""
        [(at, first)] = until(lambda: re.findall(r"^serving (\S+) (\S+)", self.kubectl("logs"), re.M))
        answer = until(lambda: on_node("curl", "-sS", f"http://{self.status()['podIP']}:8000/"))
        assert [first, *answer.split()] == [model.hash(only)] * 3
        return float(at) - self.born


def daemon(name: str) -> Pod:
    found = kubectl(f"-n chainload get pod -l app.kubernetes.io/name={name} -o name")
    return Pod(found.removeprefix("pod/"), namespace="chainload")
