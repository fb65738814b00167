{{- if .Values.evictOnUninstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-uninstall
  namespace: {{ .Release.Namespace }}
  annotations:
    helm.sh/hook: pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      {{- include "chainload.placement" . | nindent 6 }}
      containers:
        - name: evict
          {{- include "chainload.container" . | nindent 10 }}
          command: [sh, -c, {{ .Files.Get "files/evict-all.sh" | quote }}]
          {{- include "chainload.smallResources" . | nindent 10 }}
          # Root is an admin of the fleet.
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: socket, mountPath: /run/chainload, readOnly: true }
      volumes:
        - { name: socket, hostPath: { path: {{ .Values.socket.hostPath }}, type: DirectoryOrCreate } }
{{- end }}
