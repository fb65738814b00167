# vLLM's own image on a model's volume. It passes the `restricted` Pod Security level.
# List its namespace in the chart's volumes.namespaces, and put your version in both places below.
apiVersion: apps/v1
kind: Deployment
metadata: { name: llama }
spec:
  replicas: 1
  # A new pod beside an old one would wait for its room in the tier, while the old one waits for it to be ready.
  # So the old one goes first, and replicas keep apart. For them to share nodes, drop the podAntiAffinity, and
  # use `type: Recreate` unless the tier holds two versions.
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 1 }
  selector:
    matchLabels: { app: llama }
  template:
    metadata:
      labels: { app: llama }
    spec:
      volumes:
        - name: model
          csi:
            driver: chainload
            readOnly: true
            # Add early: "true" to boot the engine while the weights arrive.
            volumeAttributes: { model: llama@9f2c41d07a3b }
        - { name: shm, emptyDir: { medium: Memory } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: llama } } }
        nodeAffinity:
          # Never require it, or no pod would ever go to a new node.
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              preference:
                matchExpressions: [{ key: version.chainload/9f2c41d07a3b, operator: Exists }]
      securityContext:
        runAsNonRoot: true
        runAsUser: 10000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: vllm
          image: vllm/vllm-openai
          command: [vllm, serve, /models/llama, --served-model-name=llama]
          terminationMessagePolicy: FallbackToLogsOnError
          # PyTorch wants a user's name, and the caches need a home that this user can write.
          env:
            - { name: USER, value: vllm }
            - { name: HOME, value: /tmp/home }
          volumeMounts:
            # Before Linux 6.9, the propagation saves a second copy of the weights.
            - { name: model, mountPath: /models/llama, mountPropagation: HostToContainer }
            - { name: shm, mountPath: /dev/shm }
          resources:
            limits: { nvidia.com/gpu: 1 }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          # The default period of ten seconds would add to every start. The threshold leaves time for an early one.
          startupProbe:
            httpGet: { path: /health, port: 8000 }
            periodSeconds: 1
            failureThreshold: 1200
