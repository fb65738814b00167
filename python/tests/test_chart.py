"""The Helm chart, as far as it can be tried without a cluster."""

import json
import re
import shlex
import subprocess
import time
import urllib.request
from importlib.metadata import version
from pathlib import Path

import helm_python as helm
import kubernetes_validate
import pytest
import yaml
from checks import free_port, service
from conftest import BINARY, require, wait_until

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy/helm/chainload"
ALERTS = CHART / "files/alerts.yaml"
LEAST = {"store": "s3://models", "etcd": {"endpoints": ["http://127.0.0.1:1"]}, "domainLabels": ["rack"]}
MODEL = f"llama@{'1' * 64}"
BARE = {"store": "s3://models", "models": [{"model": MODEL}]}
TRIAL = LEAST | {"etcd": {"trial": True}}
REQUIRED = "requiredDuringSchedulingIgnoredDuringExecution"
EITHER = [{"key": "gpu", "operator": "In", "values": [kind]} for kind in ["h100", "b200"]]
MOST = {
    "store": "s3://models?region=eu-west-1",
    "domainLabels": ["topology.kubernetes.io/zone", "example.com/rack"],
    "etcd": {"endpoints": ["https://127.0.0.1:1", "https://127.0.0.1:2"], "tlsSecret": "etcd"},
    "secrets": {"tls": "tls", "registries": "registries"},
    "image": {"pullSecrets": [{"name": "pull"}]},
    "extraArgs": ["--restore-from-peers"],
    "extraVolumes": [{"name": "models", "nfs": {"server": "nfs", "path": "/models"}}],
    "extraVolumeMounts": [{"name": "models", "mountPath": "/models"}],
    "nodeSelector": {"pool": "gpu"},
    "affinity": {
        "nodeAffinity": {REQUIRED: {"nodeSelectorTerms": [{"matchExpressions": [it]} for it in EITHER]}},
        "podAntiAffinity": {REQUIRED: [{"topologyKey": "rack"}]},
    },
    "monitoring": {"operator": True, "dashboard": True, "labels": {"release": "prometheus"}},
    "example": {"enabled": True, "image": "vllm", "model": MODEL, "compileCache": f"cache@{'2' * 64}"},
}


def render(values):
    with helm.Chart.load(str(CHART)) as chart:
        texts = chart.render(values, name="chainload", namespace="chainload")
    del texts["chainload/templates/NOTES.txt"]
    resources = [it for text in texts.values() for it in yaml.safe_load_all(text) if it]
    return {key(it["kind"], it["metadata"]["name"].split("-")[-1]): it for it in resources}


def key(kind, part):
    if part in ["csi", "secret", "models", "registry"]:
        return f"{part} {kind}"
    return "gate" if part == "gate" else kind


def pod(workload):
    return workload["spec"]["template"]["spec"]


@pytest.mark.parametrize("kubernetes", ["1.32", "1.37"])
@pytest.mark.parametrize("values", [BARE, LEAST, MOST, TRIAL], ids=["bare", "least", "most", "trial"])
def test_what_it_renders_fits_the_strict_schemas(values, kubernetes):
    rendered = render(values)
    for resource in rendered.values():
        # The Prometheus Operator's schemas are not among them.
        if not resource["apiVersion"].startswith("monitoring."):
            kubernetes_validate.validate(resource, kubernetes, strict=True)
    agents = pod(rendered["DaemonSet"])
    assert agents["priorityClassName"] == rendered["PriorityClass"]["metadata"]["name"]
    mounts = {
        it["name"] for each in agents["initContainers"] + agents["containers"] for it in each["volumeMounts"]
    }
    assert mounts == {volume["name"] for volume in agents["volumes"]}
    assert agents["containers"][0]["image"] == f"chainload:{version('chainload')}"


def test_rdma_gets_its_devices_and_may_pin_memory_but_only_on_a_trusted_network():
    rdma, trusted = (
        {"devices": ["mlx5_0", "mlx5_1"], "resource": "rdma/hca"},
        {"extraArgs": ["--encrypt=false"]},
    )
    workload = render(LEAST | trusted | {"rdma": rdma})["DaemonSet"]
    kubernetes_validate.validate(workload, "1.37", strict=True)
    [agent], [usual] = (pod(it)["containers"] for it in (workload, render(LEAST)["DaemonSet"]))
    assert "--rdma=mlx5_0,mlx5_1" in agent["args"] and agent["resources"]["limits"]["rdma/hca"] == 1
    assert agent["securityContext"]["capabilities"] == {"drop": ["ALL"], "add": ["IPC_LOCK"]}
    assert usual["securityContext"]["capabilities"] == {"drop": ["ALL"]}
    with pytest.raises(helm.HelmError, match="if the network is trusted"):
        render(LEAST | {"rdma": rdma})
    with pytest.raises(helm.HelmError, match=r"set rdma\.resource"):
        render(LEAST | trusted | {"rdma": {"devices": ["mlx5_0"]}})


def test_only_the_store_has_no_default():
    with pytest.raises(helm.HelmError, match="set store"):
        render({})
    bare, least = render({"store": "s3://models"}), render(LEAST)
    assert "--kubernetes=chainload" in pod(bare["DaemonSet"])["containers"][0]["args"]
    assert pod(bare["DaemonSet"])["affinity"] == {} and "models Job" not in bare
    assert "registry Role" in bare and "registry Role" not in least
    # So a tool that renders the chart again and again never replaces it.
    assert "Secret" not in bare


def test_the_rendered_models_are_declared_and_a_wrong_list_fails_at_once(cluster):
    agent, model = cluster.add_agent(), cluster.publish("llama", {"config.json": b"{}"})

    def apply(models):
        [job] = pod(render(BARE | {"models": models})["models Job"])["containers"]
        env = {"PATH": f"{Path(BINARY).parent}:/usr/bin:/bin", "CHAINLOAD_SOCKET": agent.socket}
        env |= {it["name"]: it["value"] for it in job["env"]}
        ran = subprocess.run(job["command"], env=env, timeout=60)
        return ran.returncode, [
            it["declared"] for it in json.loads(agent.command("status", "--json").stdout)["rollouts"]
        ]

    assert apply([{"model": model, "pin": True, "only": ["*"]}]) == (0, [model])
    assert apply([{"model": "llama:absent"}]) == (66, [model])
    assert apply([{"modle": model}]) == (2, [model])
    assert apply([]) == (0, [])


@pytest.mark.parametrize(
    ("labels", "given", "domain"),
    [
        ({}, [], "default"),
        ({"topology.kubernetes.io/rack": "r", "topology.kubernetes.io/zone": "z", "a": "1"}, [], "z/r"),
        ({"topology.kubernetes.io/zone": "z", "a": "1", "b": "2"}, ["b", "a"], "2/1"),
        ({"topology.kubernetes.io/zone": "z"}, ["a"], None),
    ],
)
def test_a_domain_is_made_of_the_given_labels_or_else_of_the_usual_ones(tmp_path, labels, given, domain):
    (tmp_path / "token").touch()
    script = (ROOT / "deploy/helm/node-domain").read_text()
    script = script.replace("/var/run/secrets/kubernetes.io/serviceaccount", str(tmp_path))
    answer = shlex.quote(json.dumps({"metadata": {"labels": labels}}))
    command = ["bash", "-c", f"curl() {{ echo {answer}; }}\n{script}", "node-domain", "node1", *given]
    env = {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": "1"}
    ran = subprocess.run(command, env=env, capture_output=True, text=True)
    assert ran.stdout.partition("\n")[0] == (f'domain = "{domain}"' if domain else "")
    assert (ran.returncode == 0) == bool(domain)


@pytest.mark.parametrize("lacking", [["gate", "volumes", "rdma"], ["rdma"]], ids=["0.2.0", "0.3.0"])
def test_the_values_of_an_older_chart_are_refused_with_the_remedy(lacking):
    with pytest.raises(helm.HelmError, match="--reset-then-reuse-values"):
        render(LEAST | dict.fromkeys(lacking))


@pytest.mark.parametrize("size", ["700Gi", 0.5, -1])
def test_a_size_that_is_no_whole_number_of_gibibytes_is_refused(size):
    tiers = [{"tiers": {tier: {"gibibytes": size}}} for tier in ["ram", "disk"]]
    for values in [*tiers, {"resources": {"extraGibibytes": size}}]:
        with pytest.raises(helm.HelmError, match="ibibytes"):
            render(LEAST | values)


def test_placement_is_the_operators_and_every_alternative_still_needs_a_domain():
    def terms(spec):
        return [
            it["matchExpressions"] for it in spec["affinity"]["nodeAffinity"][REQUIRED]["nodeSelectorTerms"]
        ]

    assert terms(pod(render(LEAST)["DaemonSet"])) == [[{"key": "rack", "operator": "Exists"}]]
    labelled, rendered = [{"key": key, "operator": "Exists"} for key in MOST["domainLabels"]], render(MOST)
    for spec in [pod(rendered["DaemonSet"]), pod(rendered["Deployment"])]:
        assert terms(spec) == [[it, *labelled] for it in EITHER]
        assert spec["affinity"]["podAntiAffinity"] and spec["nodeSelector"] == {"pool": "gpu"}


def test_probes_outlast_a_flood_of_the_metrics_port():
    [agent] = pod(render(LEAST)["DaemonSet"])["containers"]
    # A probe at the back of a full queue waits up to about 2 s, and the default is 1.
    assert all(agent[probe].get("timeoutSeconds", 1) >= 5 for probe in ["livenessProbe", "readinessProbe"])


def test_the_dashboard_is_shipped_as_it_was_tested():
    shipped = render(MOST)["ConfigMap"]["data"]["chainload.json"]
    assert json.loads(shipped) == json.loads((CHART / "files/dashboard.json").read_text())


def test_the_trials_etcd_starts_as_rendered_and_agents_meet_there(cluster):
    rendered, port = render(TRIAL), free_port()
    [agent], [etcd] = (pod(rendered[kind])["containers"] for kind in ["DaemonSet", "Deployment"])
    name, spec = rendered["Service"]["metadata"]["name"], rendered["Service"]["spec"]
    assert f"--etcd=http://{name}.chainload.svc:{spec['ports'][0]['port']}" in agent["args"]
    assert spec["selector"] == rendered["Deployment"]["spec"]["template"]["metadata"]["labels"]
    here = shlex.join(etcd["command"]).replace("=/", f"={cluster.dir}/").replace(":2380", f":{free_port()}")
    url = f"http://127.0.0.1:{port}"
    with service(shlex.split(here.replace("http://0.0.0.0:2379", url)), port, cluster.dir / "log"):
        wait_until(lambda: answers(url + etcd["readinessProbe"]["httpGet"]["path"]))
        first, _ = (cluster.add_agent(etcd=url, registry_dir=None) for _ in range(2))
        wait_until(lambda: first.command("status").stdout.startswith("2 nodes"))
    with pytest.raises(helm.HelmError, match="takes neither"):
        render(LEAST | {"etcd": LEAST["etcd"] | {"trial": True}})


def test_the_agent_starts_on_its_rendered_flags_and_has_the_metrics_that_alerts_use(cluster):
    port, home = free_port(), cluster.dir
    values = MOST | {"ports": {"peers": free_port(), "metrics": port}, "tiers": {"ram": {"gibibytes": 1}}}
    # With a bucket, the agent could look for a cloud's credentials.
    values["store"] = "http://127.0.0.1:1"
    [agent] = pod(render(values)["DaemonSet"])["containers"]
    for mount in agent["volumeMounts"]:
        Path(f"{home}{mount['mountPath']}").mkdir(parents=True)
    configure(values, home, "127.0.0.1")
    cluster.secret.rename(home / "secrets/cluster/secret")
    subprocess.run([ROOT / "deploy/make-certificates", home / "made"], check=True, capture_output=True)
    for name, made in {"ca.crt": "ca.pem", "tls.crt": "agent.pem", "tls.key": "agent.key"}.items():
        for use in ["tls", "etcd"]:
            (home / "secrets" / use / name).hardlink_to(home / "made" / made)
    args = [it.replace("=/", f"={home}/") for it in agent["args"]]

    with service([BINARY, *args], port, home / "log"):
        for probe in ["livenessProbe", "readinessProbe"]:
            while not answers(f"http://127.0.0.1:{port}{agent[probe]['httpGet']['path']}"):
                time.sleep(0.05)
        scraped = answers(f"http://127.0.0.1:{port}/metrics")
    # Those that appear at their first event are known by the source that registers them.
    source = (ROOT / "crates/traffic/src/counters.rs").read_text() + (
        ROOT / "crates/agent/src/monitoring/metrics.rs"
    ).read_text()
    for name in re.findall(r"chainload_(\w+)", ALERTS.read_text()):
        assert f"\nchainload_{name}" in scraped or f'"{name.removesuffix("_total")}",' in source, name


def configure(values, home, ip):
    """Runs the init container that writes the agent's config file, with a stand-in for `node-domain`."""
    init = pod(render(values)["DaemonSet"])["initContainers"][-1]
    (home / "config").mkdir(exist_ok=True)
    command = [it.replace("/config/", f"{home}/config/") for it in init["command"] + init["args"]]
    command[2] = command[2].replace('node-domain "$NODE" "$@"', """echo 'domain = "zone/rack"'""")
    given = {"spec.nodeName": "node", "status.hostIP": ip}
    env = {
        it["name"]: it.get("value") or given[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in init["env"]
    }
    subprocess.run(command, env=env, check=True)


def test_the_agent_accepts_the_addresses_of_an_ipv6_node(tmp_path):
    [agent] = pod(render(LEAST)["DaemonSet"])["containers"]
    configure(LEAST, tmp_path, "::1")
    args = [it.replace("=/", f"={tmp_path}/").replace("$(NODE_IP)", "::1") for it in agent["args"]]
    # It gets as far as its secret, so the test needs no IPv6 here.
    assert "secrets/cluster/secret" in subprocess.run([BINARY, *args], capture_output=True, text=True).stderr
    assert "listen = '[::1]:7400'" in (tmp_path / "config/agent.toml").read_text()


def test_peers_are_remembered_on_the_hosts_disk_with_the_disk_tier_off():
    agents = pod(render(LEAST | {"tiers": {"disk": {"gibibytes": 0}}})["DaemonSet"])
    [agent] = agents["containers"]
    [disk] = (it["mountPath"] for it in agent["volumeMounts"] if it["name"] == "disk")
    assert f"--state-dir={disk}/state" in agent["args"]
    assert any(it["name"] == "disk" and "hostPath" in it for it in agents["volumes"])


def test_the_pins_are_on_the_host_and_not_on_the_disk_tiers_volume():
    agents = pod(render(LEAST | {"tiers": {"ram": {"hostPath": "/opt/chainload/ram"}}})["DaemonSet"])
    [agent] = agents["containers"]
    [name] = (it["name"] for it in agent["volumeMounts"] if it["mountPath"] == "/var/lib/chainload/state")
    [volume] = (it for it in agents["volumes"] if it["name"] == name)
    assert volume["hostPath"]["path"].startswith("/opt/chainload/state/")


def test_the_gate_starts_as_rendered_where_the_agent_looks_and_its_mounts_reach_the_example(cluster):
    rendered = render(MOST)
    pods = [pod(rendered[kind]) for kind in ["gate", "DaemonSet", "Deployment"]]
    [gate], [agent], [server] = (it["containers"] for it in pods)
    ours, agents, servers = ({it["name"]: it for it in each["volumes"]} for each in pods)
    assert gate["args"][-1] in agent["args"] and ours["gate"] == agents["gate"] and "gate" not in servers
    mounts = {it["name"]: it for it in gate["volumeMounts"] + server["volumeMounts"]}
    assert mounts["ram"]["mountPath"].startswith(mounts["above-ram"]["mountPath"]) and pods[0]["hostPID"]
    assert mounts["above-ram"]["mountPropagation"] == "Bidirectional"
    assert mounts["ram"]["mountPropagation"] == "HostToContainer"
    args = [it.replace("=/", f"={cluster.dir}/") for it in gate["args"]]
    with subprocess.Popen([BINARY, *args]) as process:
        wait_until(lambda: Path(args[-1].split("=")[1]).is_socket() or process.poll())
        assert process.poll() is None
        process.kill()
    assert "gate" not in json.dumps(render(LEAST | {"gate": {"enabled": False}}))


def test_every_container_names_its_requests_and_leaves_its_last_words():
    rendered = render(BARE)
    for spec in (
        pod(rendered[it]) for it in ["DaemonSet", "gate", "csi DaemonSet", "Job", "secret Job", "models Job"]
    ):
        for container in spec.get("initContainers", []) + spec["containers"]:
            assert container["resources"]["requests"].keys() == {"cpu", "memory"}
            assert container["terminationMessagePolicy"] == "FallbackToLogsOnError"


def test_the_plugin_accepts_its_rendered_flags():
    [plugin] = pod(render(LEAST | {"volumes": {"namespaces": ["*", "a"]}})["csi DaemonSet"])["containers"]
    ran = subprocess.run([BINARY, *plugin["args"]], env={}, capture_output=True, text=True)
    assert "this is not a pod" in ran.stderr and "--namespaces=*" in plugin["args"]
    assert "csi" not in json.dumps(render(LEAST | {"volumes": {"enabled": False}}))


def test_the_plugin_may_read_pods_only_if_that_is_asked_for():
    for values, may in [({}, False), ({"volumes": {"readPods": True}}, True)]:
        rules = render(LEAST | values)["csi ClusterRole"]["rules"]
        assert any("pods" in it["resources"] for it in rules) == may


def test_the_example_does_not_run_as_an_admin_of_the_fleet():
    rendered = render(MOST)
    agent, server = (pod(rendered[kind])["securityContext"] for kind in ["DaemonSet", "Deployment"])
    assert server.get("runAsNonRoot") and server["runAsUser"] not in (0, agent["runAsUser"])


def answers(url):
    try:
        with urllib.request.urlopen(url) as answer:
            return answer.read().decode()
    except OSError:
        return None


def test_the_example_is_a_command_that_run_accepts_and_sees_the_agents_tier(tmp_path):
    rendered = render(MOST)
    [agent], [server] = (pod(rendered[kind])["containers"] for kind in ["DaemonSet", "Deployment"])
    assert any(f"--ram-dir={mount['mountPath']}" in agent["args"] for mount in server["volumeMounts"])
    args = [it.replace("=600s", "=0") for it in server["command"][1:] + server["args"]]
    assert {"--early", MODEL, "{}"} < set(args) and any(it.startswith("--compile-cache=") for it in args)
    # The kubelet must not give up on a start before `run` does.
    assert server["startupProbe"]["failureThreshold"] * server["startupProbe"]["periodSeconds"] > 600
    ran = subprocess.run([BINARY, *args], env={"CHAINLOAD_SOCKET": tmp_path / "none"}, capture_output=True)
    assert ran.returncode == 124, ran.stderr


def test_the_tier_is_mounted_after_a_reboot_and_kept_through_a_restart(tmp_path):
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)

    def mount(gibibytes):
        ram = {"gibibytes": gibibytes, "hostPath": str(tmp_path / "ram")}
        command = pod(render(LEAST | {"tiers": {"ram": ram}})["DaemonSet"])["initContainers"][0]["command"]
        return shlex.join(command)

    script = f"{mount(1)}; touch ram/model; {mount(2)}; ls ram; findmnt -no FSTYPE,OPTIONS {tmp_path}/ram"
    printed = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path, text=True)
    assert re.fullmatch(rf"model\ntmpfs .*size={3 << 20}k.*huge=within_size.*\n", printed)


def test_a_tier_that_holds_more_than_its_new_size_does_not_keep_the_agent_from_starting(tmp_path):
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    mount = shlex.join(["sh", str(ALERTS.with_name("mount-tier.sh")), str(tmp_path / "ram")])
    script = f"""{mount} size=4m; head -c 3M /dev/zero >ram/model; {mount} size=1m; ls ram
        {mount} size=8m,noswap; findmnt -no OPTIONS ram"""
    printed = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path, text=True)
    assert re.fullmatch(r"model\n.*size=8192k.*\n", printed)


def test_each_alert_fires_on_its_fault_and_none_on_a_healthy_fleet(tmp_path):
    rules = render(MOST)["PrometheusRule"]["spec"]
    (tmp_path / "rules.yaml").write_text(json.dumps(rules))
    healthy = {
        "up": "1x900",
        'chainload_agent_info{version="1"}': "1x900",
        "chainload_load_readers": "1x900",
        "chainload_load_missing_bytes": "9000-1x900",
        'chainload_loads_total{outcome="served"}': "0+1x900",
        'chainload_loads_total{outcome="refused"}': "3x900",
        "chainload_load_wait_seconds_count": "0+1x900",
        "chainload_load_wait_seconds_sum": "0+55x900",
        "chainload_longest_wait_seconds": "55x900",
        "chainload_storage_failing": "0x900",
        "chainload_registry_connected": "1x900",
        "chainload_rotten_chunks_total": "0x900",
        "chainload_disk_errors_total": "0x900",
        "chainload_disk_full_total": "0x900",
        "chainload_uptime_seconds": "9000+60x900",
    }
    # A sample a minute. Faults begin after 70 of them, and all but one must be noticed by the 84th.
    faults = {
        "AgentDown": {"up": "1x70 0x20", 'chainload_agent_info{version="1"}': "1x70 stale"},
        "LoadStuck": {"chainload_load_missing_bytes": "9000-1x70 5x20"},
        "LoadsRefused": {'chainload_loads_total{outcome="refused"}': "3x70 4x20"},
        "LoadsSlow": {"chainload_load_wait_seconds_sum": "0+120x900"},
        "StorageFailing": {"chainload_storage_failing": "0x70 1x20"},
        "EtcdUnreachable": {"chainload_registry_connected": "1x70 0x20"},
        "PeersRefused": {"chainload_refused_handshakes_total": "0x70 1x20"},
        "DiskFull": {"chainload_disk_full_total": "0x70 1x20"},
        "HardwareFailing": {"chainload_disk_errors_total": "0x70 1x20"},
        "UpgradeUnfinished": {'chainload_agent_info{version="2"}': "1x900"},
    }
    assert {f"Chainload{name}" for name in faults} == {rule["alert"] for rule in rules["groups"][0]["rules"]}

    def case(series, alerts, at="84m"):
        samples = [{"labels": f'{{alertname="Chainload{name}"}}', "value": 1} for name in alerts]
        firing = {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "13h" if "UpgradeUnfinished" in alerts else at,
        }
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": values} for name, values in series.items()],
            "promql_expr_test": [firing | {"exp_samples": samples}],
        }

    cases = [case(healthy, []), *(case(healthy | fault, [name]) for name, fault in faults.items())]
    cases.append(case(healthy | {"chainload_longest_wait_seconds": "0x80 120x10"}, ["LoadsSlow"]))
    cases.append(case(healthy | {"chainload_disk_off": "1x900"}, ["HardwareFailing"]))
    counters = {
        "LoadsRefused": 'chainload_loads_total{outcome="refused"}',
        "PeersRefused": "chainload_refused_handshakes_total",
        "HardwareFailing": "chainload_rotten_chunks_total",
        "DiskFull": "chainload_disk_full_total",
    }
    for name, counter in counters.items():
        restarted = dict.fromkeys(counters.values(), "0x900")
        restarted |= {counter: "1x900", "chainload_uptime_seconds": "9000+60x79 30+60x20"}
        cases += [case(healthy | restarted, [name]), case(healthy | {counter: "1x68 stale 1x30"}, [])]
    said = {'chainload_agent_info{version="1"}': "1x70 stale"}
    cases.append(case(said | {"up": "1x70 0x600"}, ["AgentDown"], at="10h"))
    cases.append(case(said | {"up": "1x70 0x200 1x9"}, [], at="275m"))
    [label] = render(MOST)["PodMonitor"]["spec"]["podMetricsEndpoints"][0]["relabelings"]
    never_seen = {'up{{{targetLabel}="{replacement}"}}'.format(**label): "0x900"}
    cases += [case(never_seen, ["AgentDown"]), case({"up": "0x900"}, [])]
    (tmp_path / "cases.yaml").write_text(json.dumps({"rule_files": ["rules.yaml"], "tests": cases}))
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)
    subprocess.run(["promtool", "test", "rules", "cases.yaml"], cwd=tmp_path, check=True)
