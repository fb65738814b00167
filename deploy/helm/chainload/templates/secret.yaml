{{- if and .Values.secrets.cluster (not (lookup "v1" "Secret" .Release.Namespace .Values.secrets.cluster)) }}
{{- $name := printf "%s-secret" .Release.Name }}
{{- $hook := dict "helm.sh/hook" "pre-install,pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $metadata := dict "name" $name "namespace" .Release.Namespace "annotations" $hook | toJson }}
# A Job makes the Secret, unless there is one. If it were rendered, a tool that cannot look it up would replace it at each sync.
apiVersion: v1
kind: ServiceAccount
metadata: {{ $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ $metadata }}
rules:
  - { apiGroups: [""], resources: [secrets], verbs: [create] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ $metadata }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }} }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }} }
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
  annotations: {{ merge (dict "helm.sh/hook-weight" "1") $hook | toJson }}
spec:
  backoffLimit: 2
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      {{- include "chainload.placement" . | nindent 6 }}
      containers:
        - name: secret
          {{- include "chainload.container" . | nindent 10 }}
          command: [bash, -c, {{ .Files.Get "files/make-secret.sh" | quote }}, make-secret.sh]
          args: [{{ quote .Release.Namespace }}, {{ quote .Values.secrets.cluster }}]
          {{- include "chainload.smallResources" . | nindent 10 }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
{{- end }}
