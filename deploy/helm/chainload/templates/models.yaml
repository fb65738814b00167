{{- if not (kindIs "invalid" .Values.models) }}
{{- $beside := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "chainload.selector" . | fromYaml)) }}
{{- $values := deepCopy .Values }}
{{- $_ := set $values.affinity "podAffinity" (dict "requiredDuringSchedulingIgnoredDuringExecution" (list $beside)) }}
{{- $_ := unset $values.affinity "podAntiAffinity" }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-models
  namespace: {{ .Release.Namespace }}
  annotations:
    helm.sh/hook: post-install,post-upgrade,post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  # A second try is for an agent of an earlier release, which has no `apply` until it is replaced.
  backoffLimit: 1
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      {{- include "chainload.placement" (dict "Values" $values) | nindent 6 }}
      containers:
        - name: apply
          {{- include "chainload.container" . | nindent 10 }}
          command: [bash, -c, {{ .Files.Get "files/apply-models.sh" | quote }}]
          env:
            - { name: MODELS, value: {{ dict "models" .Values.models | toToml | quote }} }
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
