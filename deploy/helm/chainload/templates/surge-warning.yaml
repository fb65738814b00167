{{- if and .Values.volumes.enabled (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $name := printf "%s-surge" .Release.Name }}
# It only warns, since such a Deployment is right wherever a tier holds two versions, and a policy cannot see their sizes.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: { name: {{ $name }} }
spec:
  failurePolicy: Ignore
  matchConstraints:
    resourceRules:
      - { apiGroups: [apps], apiVersions: [v1], operations: [CREATE, UPDATE], resources: [deployments] }
  matchConditions:
    - name: has-a-new-model
      expression: >-
        object.spec.template.spec.?volumes.orValue([]).exists(it, it.?csi.?driver.orValue("") == "{{ .Release.Name }}"
          && (oldObject == null || !(it in oldObject.spec.template.spec.?volumes.orValue([]))))
  validations:
    - message: >-
        a change of model will wait for ever on a node whose tier holds only one version; use the strategy Recreate,
        or set maxSurge to 0 and keep replicas on separate nodes
      expression: >-
        object.spec.strategy.type == "Recreate" || string(object.spec.strategy.rollingUpdate.maxSurge) in ["0", "0%"]
        && object.spec.replicas <= 1
        || object.spec.template.spec.?affinity.?podAntiAffinity.?requiredDuringSchedulingIgnoredDuringExecution.hasValue()
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: { name: {{ $name }} }
spec: { policyName: {{ $name }}, validationActions: [Warn] }
{{- end }}
