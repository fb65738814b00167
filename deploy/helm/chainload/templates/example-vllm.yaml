{{- if .Values.example.enabled }}
{{- $example := .Values.example }}
{{- $startupSeconds := add $example.loadSeconds $example.engineSeconds }}
{{- $ramDir := include "chainload.ramDir" . }}
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ .Release.Name }}-vllm, namespace: {{ .Release.Namespace }} }
spec:
  replicas: {{ $example.replicas }}
  progressDeadlineSeconds: {{ add $startupSeconds 60 }}
  # A new pod beside an old one would wait for its room in the tier, while the old one waits for it to be ready.
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 1 }
  selector:
    matchLabels: { app.kubernetes.io/name: vllm, app.kubernetes.io/instance: {{ .Release.Name }} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: vllm, app.kubernetes.io/instance: {{ .Release.Name }} }
    spec:
      {{- include "chainload.placement" . | nindent 6 }}
      # Root would be an admin of the whole fleet.
      securityContext:
        runAsNonRoot: true
        runAsUser: {{ int $example.user }}
        runAsGroup: {{ int $example.user }}
        supplementalGroups: [{{ int .Values.socket.group }}]
      containers:
        - name: vllm
          image: {{ required "set example.image" $example.image }}
          terminationMessagePolicy: FallbackToLogsOnError
          # The lease is taken by the server's own process, so that it ends with it.
          command:
            - chainload
            - run
            - {{ required "set example.model" $example.model }}
            - --early
            {{- with $example.compileCache }}
            - --compile-cache={{ . }}
            {{- end }}
            - --timeout={{ int $example.loadSeconds }}s
            - --
          args: {{ concat (list "vllm" "serve" "{}") $example.args | toJson }}
          # PyTorch wants a user's name, and the caches need a home that this user can write.
          env:
            - { name: USER, value: vllm }
            - { name: HOME, value: /tmp/home }
            - { name: CHAINLOAD_READY_URL, value: "http://127.0.0.1:8000/health" }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          ports:
            - { name: http, containerPort: 8000 }
          # Both probes ask every second: the default of ten would add that much to a restart.
          startupProbe:
            httpGet: { path: /health, port: http }
            periodSeconds: 1
            failureThreshold: {{ $startupSeconds }}
          readinessProbe:
            httpGet: { path: /health, port: http }
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 10
          resources:
            limits: { nvidia.com/gpu: {{ $example.gpus }} }
          volumeMounts:
            # The directory and not the socket itself, which a restarted agent replaces.
            - { name: socket, mountPath: /run/chainload, readOnly: true }
            # At the same path as in the agent's container. A version that lies in two tiers needs the propagation.
            - { name: ram, mountPath: {{ $ramDir }}, readOnly: true, mountPropagation: HostToContainer }
            - { name: shm, mountPath: /dev/shm }
      volumes:
        - { name: socket, hostPath: { path: {{ .Values.socket.hostPath }}, type: DirectoryOrCreate } }
        # After a reboot, the kubelet holds this pod back until the agent has made the folder again.
        - { name: ram, hostPath: { path: {{ $ramDir }}, type: Directory } }
        - { name: shm, emptyDir: { medium: Memory } }
{{- end }}
