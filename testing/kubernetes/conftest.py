import json
from collections.abc import Iterator

import pytest

from node import HERE, STORE, chainload, install, kubectl, run, until


@pytest.fixture(scope="session")
def cluster() -> Iterator[None]:
    STORE.mkdir(exist_ok=True)
    try:
        run(HERE / "cluster", "up")
        for namespace, level in {
            "chainload": "privileged",
            "tenant": "restricted",
            "team": "restricted",
        }.items():
            kubectl(f"create namespace {namespace}")
            kubectl(f"label namespace {namespace} pod-security.kubernetes.io/enforce={level}")
        # Every container of the chart must then name its requests.
        kubectl("-n chainload create quota requests --hard=requests.cpu=99,requests.memory=99Gi")
        yield
    finally:
        run(HERE / "cluster", "down")
        run("rm", "-rf", STORE)


@pytest.fixture(autouse=True)
def chart(cluster: None) -> Iterator[None]:
    """Each test begins with the usual values, and must leave no lease once its pods have gone."""
    install()
    yield
    kubectl("-n tenant delete deployments --all --cascade=foreground")
    kubectl("delete pods --all-namespaces -l test")
    install("resources.mayPreempt=true")
    until(lambda: not any(it["leased"] for it in json.loads(chainload("ls --json"))), seconds=10)
    for version in json.loads(chainload("ls --json")):
        chainload(f"evict {version['model']}")
    run("find", STORE, "-name", "*.bin", "-delete")
