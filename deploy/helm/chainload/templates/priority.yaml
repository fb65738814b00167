{{- if .Values.priorityClass.create }}
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: { name: {{ include "chainload.priorityClass" . }} }
value: {{ int .Values.priorityClass.value }}
description: Chainload's agents, without which a node's inference servers cannot start.
{{- end }}
