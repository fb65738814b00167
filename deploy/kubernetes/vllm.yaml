# An unmodified vLLM image, fed by its node's agent. Set MODEL to what `chainload publish` printed.
apiVersion: v1
kind: Pod
metadata: { name: vllm, namespace: chainload }
spec:
  enableServiceLinks: false
  affinity:
    nodeAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        nodeSelectorTerms:
          - matchExpressions: [{ key: example.com/rack, operator: Exists }]
  securityContext:
    # The socket's group.
    supplementalGroups: [7400]
  initContainers:
    # Only brings the binary. The lease must be taken by the server's own process, so that it ends with it.
    - name: chainload
      image: chainload:0.1.0
      command: [cp, /usr/local/bin/chainload, /tools/]
      volumeMounts:
        - { name: tools, mountPath: /tools }
  containers:
    - name: vllm
      image: vllm/vllm-openai
      command: [/tools/chainload, run, $(MODEL), --timeout=10m, --]
      args: [vllm, serve, "{}", --served-model-name=llama]
      env:
        - { name: MODEL, value: NAME@DIGEST }
      ports:
        - containerPort: 8000
      readinessProbe:
        httpGet: { path: /health, port: 8000 }
      resources:
        limits: { nvidia.com/gpu: 1 }
      volumeMounts:
        - { name: tools, mountPath: /tools, readOnly: true }
        # The directory and not the socket itself, which a restarted agent replaces.
        - { name: socket, mountPath: /run/chainload, readOnly: true }
        # At the same path as in the agent's container.
        - { name: ram, mountPath: /chainload/ram, readOnly: true }
        - { name: shm, mountPath: /dev/shm }
  volumes:
    - { name: tools, emptyDir: {} }
    - { name: socket, hostPath: { path: /run/chainload, type: DirectoryOrCreate } }
    - { name: ram, hostPath: { path: /var/lib/chainload/ram, type: Directory } }
    - { name: shm, emptyDir: { medium: Memory } }
