{{- define "chainload.selector" -}}
app.kubernetes.io/name: chainload
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "chainload.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "chainload.container" -}}
image: {{ include "chainload.image" . }}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* A ResourceQuota refuses a pod if any of its containers has no requests. */}}
{{- define "chainload.smallResources" -}}
resources:
  requests: { cpu: 100m, memory: 64Mi }
{{- end }}

{{- define "chainload.priorityClass" -}}
{{ .Values.priorityClass.name | default .Release.Name }}
{{- end }}

{{/* A folder inside the tmpfs, so that it exists only while that is mounted. */}}
{{- define "chainload.ramDir" -}}
{{ .Values.tiers.ram.hostPath }}/tier
{{- end }}

{{- define "chainload.trialEtcd" -}}
http://{{ .Release.Name }}-etcd.{{ .Release.Namespace }}.svc:2379
{{- end }}

{{/* Empty if agents use the Kubernetes API. */}}
{{- define "chainload.etcd" -}}
{{- if not .Values.etcd.trial }}
{{- if and .Values.etcd.tlsSecret (not .Values.etcd.endpoints) }}{{ fail "set etcd.endpoints, or leave out etcd.tlsSecret" }}{{ end }}
{{- join "," .Values.etcd.endpoints }}
{{- else if or .Values.etcd.endpoints .Values.etcd.tlsSecret }}
{{- fail "etcd.trial takes neither etcd.endpoints nor etcd.tlsSecret" }}
{{- else }}
{{- include "chainload.trialEtcd" . }}
{{- end }}
{{- end }}

{{/* The nodes that have an agent. Terms are alternatives, so each must ask for the domain's labels. */}}
{{- define "chainload.placement" -}}
{{- $labelled := list }}
{{- range .Values.domainLabels | default (list) }}
{{- $labelled = append $labelled (dict "key" . "operator" "Exists") }}
{{- end }}
{{- $required := "requiredDuringSchedulingIgnoredDuringExecution" }}
{{- $affinity := deepCopy .Values.affinity }}
{{- $terms := dig "nodeAffinity" $required "nodeSelectorTerms" (list (dict)) $affinity }}
{{- range $terms }}
{{- $_ := set . "matchExpressions" (concat (.matchExpressions | default (list)) $labelled) }}
{{- end }}
{{- /* A term that asks nothing matches no node. */}}
{{- if $labelled }}
{{- $affinity = merge $affinity (dict "nodeAffinity" (dict $required (dict "nodeSelectorTerms" $terms))) }}
{{- else }}
{{- $affinity = .Values.affinity }}
{{- end -}}
affinity: {{ toJson $affinity }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
# A Service named chainload would otherwise inject CHAINLOAD_* variables.
enableServiceLinks: false
{{- end }}
