{{- define "chainload.selector" -}}
app.kubernetes.io/name: chainload
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "chainload.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "chainload.priorityClass" -}}
{{ .Values.priorityClass.name | default .Release.Name }}
{{- end }}

{{/* A folder inside the tmpfs, so that it exists only while that is mounted. */}}
{{- define "chainload.ramDir" -}}
{{ .Values.tiers.ram.hostPath }}/tier
{{- end }}

{{/* The nodes that have an agent. */}}
{{- define "chainload.placement" -}}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions:
            {{- range .Values.domainLabels | default (list) }}
            - { key: {{ quote . }}, operator: Exists }
            {{- else }}
            {{- fail "set domainLabels to the node labels that name a rack" }}
            {{- end }}
tolerations: {{ toJson .Values.tolerations }}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
# A Service named chainload would otherwise inject CHAINLOAD_* variables.
enableServiceLinks: false
{{- end }}
