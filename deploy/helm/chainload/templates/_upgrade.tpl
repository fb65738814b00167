{{/* Refuses an upgrade that would harm what is running. `helm template` sees no cluster, and so checks nothing. */}}
{{- define "chainload.checkUpgrade" }}
{{- $agents := lookup "apps/v1" "DaemonSet" .Release.Namespace .Release.Name }}
{{- if dig "status" "desiredNumberScheduled" 0 $agents }}
  {{- $hasNode := false }}
  {{- range (lookup "v1" "Node" "" "").items }}
    {{- $missing := $.Values.domainLabels | default list }}
    {{- range keys .metadata.labels }}{{ $missing = without $missing . }}{{ end }}
    {{- $hasNode = or $hasNode (empty $missing) }}
  {{- end }}
  {{- if not $hasNode }}
    {{- fail (printf "no node has all the domainLabels %v, so this would remove every agent" .Values.domainLabels) }}
  {{- end }}

  {{- $now := (first $agents.spec.template.spec.containers).resources.requests }}
  {{- range $kind, $wanted := dict "memory" (printf "%dGi" .gibibytes) "cpu" (toString .Values.resources.cpu) }}
    {{- $grows := gt (include "chainload.number" $wanted | float64) (include "chainload.number" (get $now $kind) | float64) }}
    {{- if and $grows (not $.Values.resources.mayPreempt) }}
      {{- fail (printf "this raises each agent's %s from %s to %s, which preempts servers on a full node; make room, and set resources.mayPreempt=true" $kind (get $now $kind) $wanted) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- end }}

{{/* A quantity, as the API server writes those that we give it. */}}
{{- define "chainload.number" -}}
{{- $unit := regexFind "[A-Za-z]+" . -}}
{{ mulf (trimSuffix $unit .) (get (dict "" 1 "m" 0.001 "Mi" 1 "Gi" 1024 "Ti" 1048576) $unit) }}
{{- end }}
