{{- if .Values.evictOnUninstall }}
{{- $name := printf "%s-uninstall" .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata: { name: {{ $name }}, namespace: {{ .Release.Namespace }} }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: {{ $name }}, namespace: {{ .Release.Namespace }} }
rules:
  - { apiGroups: [""], resources: [pods], verbs: [list] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: {{ $name }}, namespace: {{ .Release.Namespace }} }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }} }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }} }
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
  annotations:
    helm.sh/hook: pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      {{- include "chainload.placement" . | nindent 6 }}
      containers:
        - name: evict
          {{- include "chainload.container" . | nindent 10 }}
          command: [bash, -c, {{ .Files.Get "files/evict-all.sh" | quote }}, evict-all.sh]
          args: [{{ quote .Release.Namespace }}, {{ quote .Release.Name }}]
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
