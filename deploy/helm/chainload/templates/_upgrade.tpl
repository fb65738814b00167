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

  {{- if lookup "apps/v1" "DaemonSet" .Release.Namespace (printf "%s-csi" .Release.Name) }}
    {{- $args := (first $agents.spec.template.spec.containers).args }}
    {{- if not (has (printf "--ram-dir=%s" (include "chainload.ramDir" .)) $args) }}
      {{- fail "another tiers.ram.hostPath would end every server that has a volume; delete those, uninstall, and install again" }}
    {{- end }}
  {{- end }}

  {{- if not .Values.resources.mayPreempt }}
    {{- $added := 0 }}
    {{- range $name, $isWanted := dict "gate" .Values.gate.enabled "csi" .Values.volumes.enabled }}
      {{- if and $isWanted (not (lookup "apps/v1" "DaemonSet" $.Release.Namespace (printf "%s-%s" $.Release.Name $name))) }}
        {{- $added = add1 $added }}
      {{- end }}
    {{- end }}
    {{- $small := (include "chainload.smallResources" . | fromYaml).resources.requests }}
    {{- $now := (first $agents.spec.template.spec.containers).resources.requests }}
    {{- range $kind, $wanted := dict "memory" (printf "%dGi" .gibibytes) "cpu" .cpu }}
      {{- $raised := sub (include "chainload.number" $wanted) (include "chainload.number" (get $now $kind)) }}
      {{- $beside := mul $added (include "chainload.number" (get $small $kind)) }}
      {{- if or (gt $raised 0) $beside }}
        {{- include "chainload.checkRoom" (dict "kind" $kind "wanted" $wanted "beside" $beside "Release" $.Release) }}
      {{- end }}
    {{- end }}
  {{- end }}
{{- end }}
{{- end }}

{{/* Our pods outrank servers, so the scheduler would make their room by preempting one. */}}
{{- define "chainload.checkRoom" }}
{{- $taken := dict }}
{{- $ours := dict }}
{{- range (lookup "v1" "Pod" "" "").items }}
  {{- if and .spec.nodeName (not (has .status.phase (list "Succeeded" "Failed"))) }}
    {{- $request := include "chainload.podRequest" (dict "spec" .spec "kind" $.kind) }}
    {{- $_ := set $taken .spec.nodeName (add (get $taken .spec.nodeName) $request) }}
    {{- if and (eq .metadata.namespace $.Release.Namespace) (eq (.spec.serviceAccountName | default "") $.Release.Name) }}
      {{- $node := .spec.nodeName }}
      {{- range .spec.containers }}
        {{- if eq .name "agent" }}{{ $_ := set $ours $node (dig "resources" "requests" $.kind 0 .) }}{{ end }}
      {{- end }}
    {{- end }}
  {{- end }}
{{- end }}
{{- $full := list }}
{{- range (lookup "v1" "Node" "" "").items }}
  {{- if hasKey $ours .metadata.name }}
    {{- $free := sub (include "chainload.number" (get .status.allocatable $.kind)) (get $taken .metadata.name) }}
    {{- /* The last upgrade may not have reached this node's agent. And new pods come before any agent has shrunk. */}}
    {{- $raised := sub (include "chainload.number" $.wanted) (include "chainload.number" (get $ours .metadata.name)) }}
    {{- if lt $free (add (max 0 $raised) $.beside) }}{{ $full = append $full .metadata.name }}{{ end }}
  {{- end }}
{{- end }}
{{- with $full }}
  {{- fail (printf "this needs more %s than is free on %d nodes (%s), which preempts servers there; make room, or set resources.mayPreempt=true" $.kind (len .) (join ", " . | abbrev 200)) }}
{{- end }}
{{- end }}

{{/* No less than the scheduler counts. */}}
{{- define "chainload.podRequest" }}
{{- $running := 0 }}
{{- $starting := 0 }}
{{- $beside := include "chainload.number" (dig "overhead" .kind 0 .spec) }}
{{- range .spec.containers }}
  {{- $running = add $running (include "chainload.number" (dig "resources" "requests" $.kind 0 .)) }}
{{- end }}
{{- range .spec.initContainers }}
  {{- $request := include "chainload.number" (dig "resources" "requests" $.kind 0 .) }}
  {{- if .restartPolicy }}{{ $beside = add $beside $request }}{{ else }}{{ $starting = max $starting $request }}{{ end }}
{{- end }}
{{- add $beside (max $running $starting (include "chainload.number" (dig "resources" "requests" .kind 0 .spec))) }}
{{- end }}

{{/* A quantity, in thousandths. */}}
{{- define "chainload.number" }}
{{- $text := toString (. | default 0) }}
{{- $unit := regexFind "[A-Za-z]*$" $text }}
{{- $units := dict "m" 1e-3 "" 1 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "Ki" 0x1p10 "Mi" 0x1p20 "Gi" 0x1p30 "Ti" 0x1p40 }}
{{- mulf (trimSuffix $unit $text) (get $units $unit) 1000 | int64 }}
{{- end }}
