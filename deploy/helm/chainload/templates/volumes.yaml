{{- /* Helm renders this file first. */}}
{{- if not (and .Values.gate .Values.volumes .Values.rdma) }}
{{- fail "--reuse-values leaves out this chart's new defaults; upgrade with --reset-then-reuse-values" }}
{{- end }}
{{- if .Values.volumes.enabled }}
{{- $aboveRam := dir .Values.tiers.ram.hostPath }}
{{- $kubelet := .Values.volumes.kubeletDir }}
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: { name: {{ .Release.Name }} }
spec:
  attachRequired: false
  podInfoOnMount: true
  fsGroupPolicy: None
  volumeLifecycleModes: [Ephemeral, Persistent]
---
# Volumes and their leases outlive this pod, so an upgrade replaces it under running servers.
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: {{ .Release.Name }}-csi, namespace: {{ .Release.Namespace }} }
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: chainload-csi, app.kubernetes.io/instance: {{ .Release.Name }} }
  updateStrategy:
    rollingUpdate: { maxUnavailable: {{ .Values.maxUnavailable }} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: chainload-csi, app.kubernetes.io/instance: {{ .Release.Name }} }
    spec:
      serviceAccountName: {{ .Release.Name }}-csi
      priorityClassName: {{ include "chainload.priorityClass" . }}
      {{- include "chainload.placement" . | nindent 6 }}
      # It need not wait for the pods' network after a reboot.
      hostNetwork: true
      # It ends the containers of a volume whose load has failed.
      hostPID: true
      containers:
        - name: csi
          {{- include "chainload.container" . | nindent 10 }}
          args:
            - csi
            - --node=$(NODE)
            - --driver={{ .Release.Name }}
            - --kubelet-dir={{ $kubelet }}
            - --cgroup-dir=/run/cgroups
            {{- range .Values.volumes.namespaces }}
            - --namespaces={{ . }}
            {{- end }}
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          {{- include "chainload.smallResources" . | nindent 10 }}
          securityContext: { privileged: true, runAsUser: 0, readOnlyRootFilesystem: true }
          volumeMounts:
            - { name: pods, mountPath: {{ $kubelet }}/pods, mountPropagation: Bidirectional }
            - { name: registry, mountPath: {{ $kubelet }}/plugins_registry }
            - { name: records, mountPath: {{ $kubelet }}/plugins/{{ .Release.Name }} }
            - { name: cgroups, mountPath: /run/cgroups }
            - { name: socket, mountPath: /run/chainload, readOnly: true }
            - { name: above-ram, mountPath: {{ $aboveRam }}, mountPropagation: HostToContainer }
      volumes:
        - { name: pods, hostPath: { path: {{ $kubelet }}/pods, type: Directory } }
        - { name: registry, hostPath: { path: {{ $kubelet }}/plugins_registry, type: Directory } }
        - { name: records, hostPath: { path: {{ $kubelet }}/plugins/{{ .Release.Name }}, type: DirectoryOrCreate } }
        - { name: cgroups, hostPath: { path: /sys/fs/cgroup, type: Directory } }
        - { name: socket, hostPath: { path: {{ .Values.socket.hostPath }}, type: DirectoryOrCreate } }
        - { name: above-ram, hostPath: { path: {{ $aboveRam }}, type: DirectoryOrCreate } }
{{- end }}
