{{- if and .Values.volumes.enabled (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $isExact := `.?volumeAttributes[?"model"].orValue("").matches("^[^:]+@[0-9a-fA-F]+$|@([0-9a-f]{40}|sha256:[0-9a-f]{64})")` }}
{{- $groups := list "leaderworkerset.sigs.k8s.io/name" "kueue.x-k8s.io/pod-group-name" "scheduling.x-k8s.io/pod-group" }}
{{- range $kind := list "replica" "replica-claim" }}
{{- $name := printf "%s-%s" $.Release.Name $kind }}
---
# Each pod resolves a tag by itself, so the pods of one replica could get two versions.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: { name: {{ $name }} }
spec:
  matchConstraints:
    resourceRules:
      - { apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods] }
  matchConditions:
    - name: is-one-of-several
      expression: object.metadata.?annotations[?"leaderworkerset.sigs.k8s.io/size"].orValue("") != "1"
  validations:
    - message: the pods of a replica must agree on their version, so give each volume's `model` as NAME@DIGEST
      {{- if eq $kind "replica" }}
      expression: >-
        object.spec.?volumes.orValue([]).all(it, it.?csi.?driver.orValue("") != "{{ $.Release.Name }}"
          || it.csi{{ $isExact }})
      {{- else }}
      expression: >-
        params.spec.?csi.?driver.orValue("") != "{{ $.Release.Name }}"
          || params.spec.csi{{ $isExact }}
          || params.spec.?claimRef[?"namespace"].orValue("") != request.namespace
          || object.spec.?volumes.orValue([]).all(it,
               it.?persistentVolumeClaim.?claimName.orValue("") != params.spec.claimRef.name)
  # The pod is checked against each of these.
  paramKind: { apiVersion: v1, kind: PersistentVolume }
      {{- end }}
{{- range $groups }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: { name: {{ $name }}-{{ splitList "." . | first }} }
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  matchResources:
    objectSelector:
      matchExpressions: [{ key: {{ . }}, operator: Exists }]
  {{- if eq $kind "replica-claim" }}
  paramRef: { selector: {}, parameterNotFoundAction: Allow }
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
