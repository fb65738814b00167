{{- $size := include "chainload.size" . | fromJson }}
{{- $ram := set (deepCopy .Values.tiers.ram) "gibibytes" $size.gibibytes }}
{{- $disk := .Values.tiers.disk }}
{{- $gibibytes := add $ram.gibibytes .Values.resources.extraGibibytes }}
{{- $memory := printf "%dGi" $gibibytes }}
{{- include "chainload.checkUpgrade" (merge (dict "gibibytes" $gibibytes "cpu" $size.cpu) .) }}
{{- $secrets := dict "cluster" .Values.secrets.cluster "tls" .Values.secrets.tls "registries" .Values.secrets.registries "etcd" .Values.etcd.tlsSecret }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  annotations: { chainload/size: {{ toJson $size | quote }} }
spec:
  selector:
    matchLabels: {{- include "chainload.selector" . | nindent 6 }}
  updateStrategy:
    rollingUpdate: { maxUnavailable: {{ .Values.maxUnavailable }} }
  template:
    metadata:
      labels: {{- include "chainload.selector" . | nindent 8 }}
      {{- if not .Values.monitoring.operator }}
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: {{ quote .Values.ports.metrics }} }
      {{- end }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      priorityClassName: {{ include "chainload.priorityClass" . }}
      {{- include "chainload.placement" . | nindent 6 }}
      # Bulk bytes bypass the overlay network, and the agent keeps its address across restarts.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # Lets the agent name lease holders, and follow a reader that closes its inherited descriptors.
      hostPID: true
      # Root, because the kubelet makes host directories for root. The group is the socket's.
      securityContext:
        runAsUser: 0
        runAsGroup: {{ int .Values.socket.group }}
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        {{- if $ram.mount }}
        - name: mount-tier
          {{- include "chainload.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - {{ .Files.Get "files/mount-tier.sh" | quote }}
            - mount-tier.sh
            - {{ $ram.hostPath }}
            # The size is only a backstop: the agent keeps to its own cap.
            - size={{ add1 $ram.gibibytes }}g{{ with $ram.mountOptions }},{{ . }}{{ end }}
          {{- include "chainload.smallResources" . | nindent 10 }}
          securityContext: { privileged: true }
          volumeMounts:
            - { name: above-ram, mountPath: {{ dir $ram.hostPath }}, mountPropagation: Bidirectional }
        {{- end }}
        - name: domain
          {{- include "chainload.container" . | nindent 10 }}
          command:
            - sh
            - -ec
            - |
              exec >/config/agent.toml
              node-domain "$NODE" "$@"
              case $NODE_IP in *:*) NODE_IP="[$NODE_IP]" ;; esac
              echo "listen = '$NODE_IP:{{ int .Values.ports.peers }}'"
              echo "metrics-listen = '$NODE_IP:{{ int .Values.ports.metrics }}'"
            - node-domain
          args: {{ toJson (.Values.domainLabels | default list) }}
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: NODE_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
            - { name: LABELS, value: {{ toJson (.Values.nodeLabels | default list) | quote }} }
          {{- include "chainload.smallResources" . | nindent 10 }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /config }
      containers:
        - name: agent
          {{- include "chainload.container" . | nindent 10 }}
          args:
            - agent
            - --config=/config/agent.toml
            - --node=$(NODE)
            - {{ printf "--store=%s" (required "set store to where the models are" .Values.store) | quote }}
            {{- with include "chainload.etcd" . }}
            - --etcd={{ . }}
            {{- else }}
            - --kubernetes={{ .Release.Name }}
            {{- end }}
            {{- if $secrets.etcd }}
            - --etcd-ca=/secrets/etcd/ca.crt
            - --etcd-cert=/secrets/etcd/tls.crt
            - --etcd-key=/secrets/etcd/tls.key
            {{- end }}
            - --secret-file=/secrets/cluster/secret
            {{- if $secrets.tls }}
            - --tls-ca=/secrets/tls/ca.crt
            - --tls-cert=/secrets/tls/tls.crt
            - --tls-key=/secrets/tls/tls.key
            {{- end }}
            - --reload-every=30s
            - --socket=/run/chainload/agent.sock
            {{- if .Values.gate.enabled }}
            - --gate-socket=/run/chainload-gate/gate.sock
            {{- end }}
            - --ram-dir={{ include "chainload.ramDir" . }}
            - --ram-size={{ int $ram.gibibytes }}GiB
            - --disk-dir=/var/cache/chainload
            - --disk-size={{ int $disk.gibibytes }}GiB
            {{- if not (int $disk.gibibytes) }}
            # With the tier on, peers are remembered here too, and the pins lie in their default place, apart from it.
            - --state-dir=/var/cache/chainload/state
            {{- end }}
            - --log-format=json
            {{- with .Values.interfaces }}
            - {{ printf "--interfaces=%s" (join "," .) | quote }}
            {{- end }}
            {{- with .Values.rdma.devices }}
            {{- if not (has "--encrypt=false" $.Values.extraArgs) }}
            {{- fail "RDMA neither encrypts nor authenticates; if the network is trusted, add --encrypt=false to extraArgs" }}
            {{- end }}
            - --rdma={{ join "," . }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            # The pod's own, in case something has lowered it. The tier then takes no memory that is promised to others.
            - { name: CHAINLOAD_RESERVED_MEMORY, valueFrom: { resourceFieldRef: { resource: requests.memory, divisor: "1" } } }
            {{- if $secrets.registries }}
            - { name: REGISTRY_AUTH_FILE, value: /secrets/registries/.dockerconfigjson }
            {{- end }}
          {{- with .Values.secrets.storage }}
          envFrom:
            - secretRef: { name: {{ . }}, optional: true }
          {{- end }}
          ports:
            - { name: peers, containerPort: {{ .Values.ports.peers }} }
            - { name: metrics, containerPort: {{ .Values.ports.metrics }} }
          resources:
            # A CPU limit would throttle transfers.
            requests: { cpu: {{ quote $size.cpu }}, memory: {{ $memory }} }
            limits:
              memory: {{ $memory }}
              {{- if .Values.rdma.devices }}
              {{ required "set rdma.resource to what your device plug-in offers" .Values.rdma.resource }}: 1
              {{- end }}
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL]{{ if .Values.rdma.devices }}, add: [IPC_LOCK]{{ end }} }
          volumeMounts:
            - { name: socket, mountPath: /run/chainload }
            - { name: above-ram, mountPath: {{ dir $ram.hostPath }}, mountPropagation: HostToContainer }
            {{- if .Values.gate.enabled }}
            - { name: gate, mountPath: /run/chainload-gate, readOnly: true }
            {{- end }}
            - { name: disk, mountPath: /var/cache/chainload }
            # The agent's default place for its pins.
            - { name: pins, mountPath: /var/lib/chainload/state }
            - { name: config, mountPath: /config, readOnly: true }
            # Only links, which name the pods that hold leases. The logs to which they lead stay out of sight.
            - { name: pod-names, mountPath: /var/log/containers, readOnly: true }
            {{- range $use, $name := $secrets }}{{ if $name }}
            - { name: {{ $use }}-secret, mountPath: /secrets/{{ $use }}, readOnly: true }
            {{- end }}{{ end }}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - { name: socket, hostPath: { path: {{ .Values.socket.hostPath }}, type: DirectoryOrCreate } }
        - { name: above-ram, hostPath: { path: {{ dir $ram.hostPath }}, type: DirectoryOrCreate } }
        {{- if .Values.gate.enabled }}
        - { name: gate, hostPath: { path: {{ .Values.gate.hostPath }}, type: DirectoryOrCreate } }
        {{- end }}
        - { name: disk, hostPath: { path: {{ $disk.hostPath }}, type: DirectoryOrCreate } }
        - { name: pins, hostPath: { path: {{ dir $ram.hostPath }}/state/{{ .Release.Name }}, type: DirectoryOrCreate } }
        - { name: config, emptyDir: {} }
        - { name: pod-names, hostPath: { path: /var/log/containers, type: DirectoryOrCreate } }
        {{- range $use, $name := $secrets }}{{ if $name }}
        - { name: {{ $use }}-secret, secret: { secretName: {{ $name }}, defaultMode: 256 } }
        {{- end }}{{ end }}
        {{- range .Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
