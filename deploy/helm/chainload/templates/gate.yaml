{{- if .Values.gate.enabled }}
{{- $aboveRam := dir .Values.tiers.ram.hostPath }}
# A pod of its own, so that a restart of the agent's pod leaves the mounts alone.
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: {{ .Release.Name }}-gate, namespace: {{ .Release.Namespace }} }
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: chainload-gate, app.kubernetes.io/instance: {{ .Release.Name }} }
  # Replacing this pod ends the servers that are still inside a gate, so the operator chooses the moment.
  updateStrategy: { type: OnDelete }
  template:
    metadata:
      labels: { app.kubernetes.io/name: chainload-gate, app.kubernetes.io/instance: {{ .Release.Name }} }
    spec:
      automountServiceAccountToken: false
      priorityClassName: {{ include "chainload.priorityClass" . }}
      {{- include "chainload.placement" . | nindent 6 }}
      # It uses no network, and so need not wait for the pods' network after a reboot.
      hostNetwork: true
      # It must see whether a reader that waits has been killed.
      hostPID: true
      terminationGracePeriodSeconds: {{ int .Values.gate.drainSeconds }}
      containers:
        - name: gate
          {{- include "chainload.container" . | nindent 10 }}
          args: [gate, --user=0, --gate-socket=/run/chainload-gate/gate.sock]
          {{- include "chainload.smallResources" . | nindent 10 }}
          lifecycle:
            preStop: { exec: { command: [sh, -c, {{ .Files.Get "files/drain-gates.sh" | quote }}] } }
          # Kubernetes lets only a privileged container mount for the host.
          securityContext: { privileged: true, runAsUser: 0, readOnlyRootFilesystem: true }
          volumeMounts:
            - { name: gate, mountPath: /run/chainload-gate }
            - { name: above-ram, mountPath: {{ $aboveRam }}, mountPropagation: Bidirectional }
      volumes:
        - { name: gate, hostPath: { path: {{ .Values.gate.hostPath }}, type: DirectoryOrCreate } }
        - { name: above-ram, hostPath: { path: {{ $aboveRam }}, type: DirectoryOrCreate } }
{{- end }}
