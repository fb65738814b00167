# One agent on each node that has a rack label. docs/deploying.md says what to change.
apiVersion: v1
kind: ServiceAccount
metadata: { name: chainload, namespace: chainload }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: { name: chainload-read-nodes }
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [get] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: { name: chainload-read-nodes }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: chainload-read-nodes }
subjects:
  - { kind: ServiceAccount, name: chainload, namespace: chainload }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: chainload, namespace: chainload }
spec:
  selector:
    matchLabels: { app: chainload }
  updateStrategy:
    # Caches and leases outlive an agent, so a restart disturbs no running server.
    rollingUpdate: { maxUnavailable: 10% }
  template:
    metadata:
      labels: { app: chainload }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7401" }
    spec:
      serviceAccountName: chainload
      # Bulk bytes bypass the overlay network, and the agent keeps its address across restarts.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # Lets the agent name lease holders, and follow a reader that closes its inherited descriptors.
      hostPID: true
      # A Service named chainload would otherwise inject CHAINLOAD_* variables.
      enableServiceLinks: false
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{ key: example.com/rack, operator: Exists }]
      tolerations:
        - { key: nvidia.com/gpu, operator: Exists }
      # Root, because the kubelet makes host directories for root. The group is the socket's.
      securityContext: { runAsUser: 0, runAsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      initContainers:
        - name: domain
          image: chainload:0.1.0
          command: [sh, -c, 'node-domain "$NODE" example.com/rack >/config/agent.toml']
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /config }
      containers:
        - name: agent
          image: chainload:0.1.0
          args:
            - agent
            - --config=/config/agent.toml
            - --node=$(NODE)
            - --listen=$(NODE_IP):7400
            - --metrics-listen=$(NODE_IP):7401
            - --etcd=http://etcd.chainload:2379
            - --store=s3://models
            - --secret-file=/secret/secret
            - --ram-dir=/chainload/ram
            - --ram-size=700GiB
            - --disk-dir=/chainload/disk
            - --disk-size=2TB
            - --log-format=json
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: NODE_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
          envFrom:
            - secretRef: { name: chainload-storage, optional: true }
          resources:
            # The RAM tier is charged to this container. A CPU limit would throttle transfers.
            requests: { cpu: "2", memory: 704Gi }
            limits: { memory: 704Gi }
          readinessProbe:
            httpGet: { path: /readyz, port: 7401 }
          livenessProbe:
            httpGet: { path: /healthz, port: 7401 }
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: socket, mountPath: /run/chainload }
            - { name: ram, mountPath: /chainload/ram }
            - { name: disk, mountPath: /chainload/disk }
            - { name: config, mountPath: /config, readOnly: true }
            - { name: secret, mountPath: /secret, readOnly: true }
      volumes:
        - { name: socket, hostPath: { path: /run/chainload, type: DirectoryOrCreate } }
        # A tmpfs that the node must already have mounted.
        - { name: ram, hostPath: { path: /var/lib/chainload/ram, type: Directory } }
        - { name: disk, hostPath: { path: /var/cache/chainload, type: DirectoryOrCreate } }
        - { name: config, emptyDir: {} }
        - { name: secret, secret: { secretName: chainload, defaultMode: 256 } }
