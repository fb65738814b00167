{{- if .Values.etcd.trial }}
{{- $labels := dict "app.kubernetes.io/name" "etcd" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ .Release.Name }}-etcd, namespace: {{ .Release.Namespace }} }
spec:
  replicas: 1
  # Two at once would be two fleets.
  strategy: { type: Recreate }
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      automountServiceAccountToken: false
      # A Service named etcd would otherwise inject ETCD_* variables.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext: { runAsNonRoot: true, runAsUser: 2379, seccompProfile: { type: RuntimeDefault } }
      containers:
        - name: etcd
          image: {{ .Values.etcd.trialImage }}
          command:
            - etcd
            - --data-dir=/data/etcd
            - --listen-client-urls=http://0.0.0.0:2379
            - --advertise-client-urls={{ include "chainload.trialEtcd" . }}
            - --listen-peer-urls=http://127.0.0.1:2380
            - --auto-compaction-retention=1
          ports:
            - { name: client, containerPort: 2379 }
          readinessProbe:
            httpGet: { path: /health, port: client }
          resources:
            requests: { cpu: 100m, memory: 256Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
      volumes:
        # Agents register again with an empty etcd. Only rollouts are lost.
        - { name: data, emptyDir: {} }
---
apiVersion: v1
kind: Service
metadata: { name: {{ .Release.Name }}-etcd, namespace: {{ .Release.Namespace }} }
spec:
  selector: {{ $labels }}
  ports:
    - { name: client, port: 2379, targetPort: client }
{{- end }}
