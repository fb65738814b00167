{{- if and .Values.volumes.enabled (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $name := printf "%s-replica" .Release.Name }}
# Each pod resolves a tag by itself, so the pods of one replica could get two versions.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: { name: {{ $name }} }
spec:
  matchConstraints:
    objectSelector:
      matchExpressions: [{ key: leaderworkerset.sigs.k8s.io/name, operator: Exists }]
    resourceRules:
      - { apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods] }
  matchConditions:
    - name: is-one-of-several
      expression: object.metadata.?annotations[?"leaderworkerset.sigs.k8s.io/size"].orValue("1") != "1"
  validations:
    - message: the pods of a replica must agree on their version, so give each volume's `model` as NAME@DIGEST
      expression: >-
        object.spec.?volumes.orValue([]).all(it, it.?csi.?driver.orValue("") != "{{ .Release.Name }}"
          || it.csi.?volumeAttributes[?"model"].orValue("").matches("^[^:]+@[0-9a-fA-F]+$|@([0-9a-f]{40}|sha256:[0-9a-f]{64})"))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: { name: {{ $name }} }
spec: { policyName: {{ $name }}, validationActions: [Deny] }
{{- end }}
