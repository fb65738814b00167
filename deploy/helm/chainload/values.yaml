image:
  # Built from deploy/Dockerfile, and pushed where your nodes can pull it.
  repository: chainload
  # Empty is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: a bucket's or a web server's URL. For a shared directory, mount it with extraVolumes.
store: ""

# What the fleet keeps warm, as for `chainload apply`. Each install or upgrade replaces the fleet's list with this one, and
# fails if a model is not published. [] ends every declaration, and null leaves the list alone.
#   - { model: "llama:prod", pin: true }
#   - { model: embedder@41d07c6e2b9a, tier: disk, select: [node.kubernetes.io/instance-type=p5.48xlarge] }
models: null

etcd:
  # Empty keeps members and the fleet's record in the Kubernetes API. Or name an etcd of your own, and not the control plane's.
  endpoints: []
  # A Secret with ca.crt, tls.crt and tls.key, for an etcd that asks for a certificate.
  tlsSecret: ""
  # Brings up one etcd with no authentication and no lasting storage. Any pod can then start prefetches and slow loads.
  # Off for that risk, and since the chart needs no etcd: turn it on only to try etcd. Nothing was measured (journal/installing.md).
  trial: false
  trialImage: registry.k8s.io/etcd:3.5.21-0

# The node labels that make up a domain, widest first, such as [topology.kubernetes.io/zone, example.com/rack]. Agents run on the
# nodes that have them all. If it is empty, they run on any node, and use the zone and rack labels that deploy/helm/node-domain knows.
domainLabels: []
# Node labels that each agent takes as its own when it starts, for `--select`, such as [node.kubernetes.io/instance-type].
nodeLabels: []

secrets:
  # Has the key `secret`, which every agent shares. An install makes it if there is none. Agents pick up a change without a restart.
  cluster: chainload
  # Has ca.crt, tls.crt and tls.key, and turns on mutual TLS between agents.
  # Agents encrypt without it, but with it a stolen secret is not enough to join them. It is off since it needs an authority of
  # yours, so set it if you have one (journal/encrypting-by-default.md).
  tls: ""
  # Its keys become the agent's variables, such as AWS_ACCESS_KEY_ID or HF_TOKEN. It need not exist.
  storage: chainload-storage
  # Of type kubernetes.io/dockerconfigjson, for models in OCI registries.
  registries: ""

tiers:
  ram:
    # null is a third of the smallest node that gets an agent, and then stays until nodeSelector, affinity or domainLabels change.
    # It is 700 with an etcd, or where Helm sees no such node, as under Argo CD.
    # An upgrade may raise this only by what every node has free: see resources.mayPreempt.
    gibibytes: null
    # A privileged init container mounts a tmpfs here, on the host, whenever there is none.
    # Set mount to false if the node does that itself. A spare list of pins goes in `state`, beside this folder,
    # so its parent must outlast a reboot: with the disk tier on, `pin` is refused if that is a tmpfs.
    hostPath: /var/lib/chainload/ram
    mount: true
    # Add noswap on Linux 6.4 and later, if nodes have swap.
    mountOptions: huge=within_size
  disk:
    # 0 turns it off. Agents still keep their state, with their pins and peers, there, so it must outlast a reboot.
    gibibytes: 2000
    hostPath: /var/cache/chainload

socket:
  hostPath: /run/chainload
  # A reader's pod needs this among its supplementalGroups.
  group: 7400

gate:
  # A small privileged pod on each node. Without it, even `run --early` and volumes with `early` wait for all the weights.
  enabled: true
  # When that pod is deleted, it first waits this long at most for the loads that servers have started on.
  drainSeconds: 600
  # Only the agent may be given this. A pod that is root could otherwise make the models' files writable.
  hostPath: /run/chainload-gate

volumes:
  # Another small privileged pod on each node, which gives pods their models. Its `driver` is the release's name.
  enabled: true
  # Pods of these namespaces may name any model in the store, and ["*"] means all. Others need a claim.
  namespaces: []
  # Lets `chainload history` show when each volume's engine was ready. Off, since every node could then read any pod in the
  # cluster, with its environment. Turn it on where no pod has a secret in its spec. See journal/large-fleets.md.
  readPods: false
  kubeletDir: /var/lib/kubelet

# The network cards to spread chunks over, such as [eth1, eth2]. Four carry nearly four times as much as one. It is empty since only
# you know which networks are meant for models. Set it if nodes have several cards that are not bonded (journal/several-links.md).
interfaces: []

ports:
  peers: 7400
  metrics: 7401

resources:
  # All that the agent is sure of on a busy node, at about 0.45 GB/s a core. See docs/sizing.md.
  # null is an eighth of the smallest node, up to 8, found as tiers.ram.gibibytes is.
  cpu: null
  # The RAM tier is charged to the agent, so its request and limit are the tier's size and this much more.
  # Only that request reserves the tier, and a restarted agent's usage does not show it. If an autoscaler lowers it, the tier shrinks.
  extraGibibytes: 4
  # Lets an upgrade ask for more than some node has free, and spares it a listing of all pods. Off, since that preempts a
  # running server. Turn it on for just that upgrade, if the servers can move (journal/kubernetes.md).
  mayPreempt: false

priorityClass:
  # An agent must be scheduled before the servers that wait for it, and evicted after them.
  create: true
  # Empty is the release's name.
  name: ""
  value: 1000000

# Caches and leases outlive an agent, so a restart disturbs no running server.
maxUnavailable: 10%

# `helm uninstall` first evicts every version that is neither leased nor pinned, since nothing would reserve its memory.
evictOnUninstall: true

# Where agents and the example run, among the nodes that have the domainLabels. Name your GPU pool here.
nodeSelector: {}
affinity: {}
tolerations:
  - { key: nvidia.com/gpu, operator: Exists }
serviceAccountAnnotations: {}

# The cards do the copying, which saves CPU. Off, since RDMA neither encrypts nor authenticates, and no real card has been
# timed. Turn it on where the network is trusted, and cores limit a load (journal/rdma.md). See docs/guides/rdma.md.
rdma:
  # Such as [mlx5_0, mlx5_1].
  devices: []
  # What your device plug-in calls them, such as rdma/hca_shared_devices_a. Only that lets a container open them.
  resource: ""

# Any other flags of `chainload agent`, such as [--restore-from-peers].
extraArgs: []
extraVolumes: []
extraVolumeMounts: []

monitoring:
  # A PodMonitor and a PrometheusRule, for the Prometheus Operator. Without it, pods carry the usual
  # prometheus.io annotations, and files/alerts.yaml is an ordinary rule file.
  # Off, since the install fails without that operator; turn it on if you run it. Nothing was measured (journal/installing.md).
  operator: false
  labels: {}
  # A ConfigMap with files/dashboard.json, for Grafana's sidecar. That file can also be imported by hand.
  # Off, since it is of no use without that sidecar; turn it on if you run it. Nothing was measured (journal/installing.md).
  dashboard: false

# A Deployment of vLLM under `chainload run`, with a compile cache.
example:
  # Off, since it takes GPUs and needs your image and model; turn it on for a first server. No cluster has run it
  # (journal/installing.md).
  enabled: false
  # vLLM's image with Chainload's wheel installed: see docs/start/deploying.md.
  image: ""
  # Each is NAME@DIGEST, as `chainload publish` prints it. The cache is optional.
  model: ""
  compileCache: ""
  # Any but root, whom the agent lets pin, evict and prefetch on every node. It need not exist in the image.
  user: 10000
  replicas: 1
  gpus: 1
  # For the weights to arrive, and then for the engine to finish starting. The pod restarts after either.
  loadSeconds: 600
  engineSeconds: 600
  args: [--served-model-name=llama]
