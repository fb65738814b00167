{{/* The RAM tier's gibibytes and the agent's cpu, in JSON. A DaemonSet asks the same of every node, so the smallest decides. */}}
{{- define "chainload.size" }}
{{- $size := dict "gibibytes" .Values.tiers.ram.gibibytes "cpu" .Values.resources.cpu }}
{{- if or (kindIs "invalid" $size.gibibytes) (kindIs "invalid" $size.cpu) }}
  {{- $found := dict }}
  {{- $fixed := dict "gibibytes" 700 "cpu" "8" }}
  {{- $agents := lookup "apps/v1" "DaemonSet" .Release.Namespace .Release.Name }}
  {{- $pod := dig "spec" "template" "spec" (dict) $agents }}
  {{- $placement := include "chainload.placement" . | fromYaml }}
  {{- $before := list ($pod.nodeSelector | default dict) ($pod.affinity | default dict) | toJson }}
  {{- if and $pod (eq $before (list $placement.nodeSelector $placement.affinity | toJson)) }}
    {{- /* Or each upgrade would resize the tier by whichever nodes there happen to be. */}}
    {{- $found = dig "metadata" "annotations" "chainload/size" "{}" $agents | fromJson }}
  {{- else if not (include "chainload.etcd" .) }}
    {{- /* Values with an etcd may be from a chart whose defaults were fixed. */}}
    {{- range (lookup "v1" "Node" "" "").items }}
      {{- if include "chainload.isPlaced" (dict "node" . "placement" $placement) }}
        {{- $third := div (include "chainload.number" .status.allocatable.memory) (mul 3000 0x40000000) | max 1 }}
        {{- $eighth := div (include "chainload.number" .status.allocatable.cpu) 8 | min 8000 }}
        {{- $_ := set $found "gibibytes" (min $third ($found.gibibytes | default $third)) }}
        {{- $_ := set $found "millicores" (min $eighth ($found.millicores | default $eighth)) }}
        {{- $_ := set $found "cpu" (printf "%dm" $found.millicores) }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- range $key, $value := $fixed }}
    {{- if kindIs "invalid" (index $size $key) }}{{ $_ := set $size $key (get $found $key | default $value) }}{{ end }}
  {{- end }}
{{- end }}
{{- toJson $size }}
{{- end }}

{{/* Not empty if the node would get an agent. Where it cannot tell, it says so too, which can only make the tier smaller. */}}
{{- define "chainload.isPlaced" }}
{{- $labels := .node.metadata.labels | default dict }}
{{- $fits := true }}
{{- range $key, $value := .placement.nodeSelector }}
  {{- $fits = and $fits (eq (get $labels $key) (toString $value)) }}
{{- end }}
{{- range $taint := dig "spec" "taints" (list) .node }}
  {{- $isTolerated := or (eq .effect "PreferNoSchedule") (hasPrefix "node." .key) }}
  {{- range $.placement.tolerations }}{{ $isTolerated = or $isTolerated (not .key) (eq (.key | default "") $taint.key) }}{{ end }}
  {{- $fits = and $fits $isTolerated }}
{{- end }}
{{- range dig "nodeAffinity" "requiredDuringSchedulingIgnoredDuringExecution" "nodeSelectorTerms" (list (dict)) .placement.affinity }}
  {{- $matches := $fits }}
  {{- range .matchExpressions }}
    {{- $has := hasKey $labels .key }}
    {{- $isIn := and $has (has (get $labels .key) (.values | default list)) }}
    {{- $verdicts := dict "In" $isIn "NotIn" (not $isIn) "Exists" $has "DoesNotExist" (not $has) }}
    {{- $matches = and $matches (dig .operator true $verdicts) }}
  {{- end }}
  {{- if $matches }}yes{{ end }}
{{- end }}
{{- end }}
