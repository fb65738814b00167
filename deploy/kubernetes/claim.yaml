# An administrator gives one model to one namespace, which need not be in the chart's volumes.namespaces.
# Its pods then use `persistentVolumeClaim: { claimName: llama, readOnly: true }`. The sizes mean nothing.
apiVersion: v1
kind: PersistentVolume
metadata: { name: llama-for-team }
spec:
  accessModes: [ReadOnlyMany]
  capacity: { storage: 1Gi }
  claimRef: { namespace: team, name: llama }
  csi:
    driver: chainload
    volumeHandle: llama-for-team
    volumeAttributes: { model: llama@9f2c41d07a3b }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: llama, namespace: team }
spec:
  accessModes: [ReadOnlyMany]
  resources: { requests: { storage: 1Gi } }
  storageClassName: ""
  volumeName: llama-for-team
