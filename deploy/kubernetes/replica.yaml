# Replicas of two pods each, which serve one model together. It needs the LeaderWorkerSet controller.
#
# A replica's pods must all have one version. So both name the same exact one, and the controller replaces a replica
# whole when that changes.
#
# Each pod is one stage of a pipeline, and mounts only the files with that stage's layers, which the checkpoint's
# model.safetensors.index.json lists. Give both a file that has layers of both, and leave the index itself out.
# Without the two `only` lines, each mounts the whole model. Add early: "true" beside them to boot while the weights arrive.
apiVersion: leaderworkerset.x-k8s.io/v1
kind: LeaderWorkerSet
metadata: { name: llama }
spec:
  replicas: 1
  rolloutStrategy:
    type: RollingUpdate
    rollingUpdateConfiguration: { maxSurge: 0, maxUnavailable: 1 }
  leaderWorkerTemplate:
    size: 2
    restartPolicy: RecreateGroupOnPodRestart
    leaderTemplate:
      spec:
        volumes:
          - name: model
            csi:
              driver: chainload
              readOnly: true
              volumeAttributes:
                model: &model llama@9f2c41d07a3b
                only: "*config.json,tokenizer*,model-0000[1-3]-*"
          - &shm { name: shm, emptyDir: { medium: Memory } }
        securityContext: &security
          runAsNonRoot: true
          runAsUser: 10000
          seccompProfile: { type: RuntimeDefault }
        containers: &containers
          - name: vllm
            image: vllm/vllm-openai
            command:
              - sh
              - -c
              - |
                [ "$LWS_WORKER_INDEX" = 0 ] || set -- --headless
                exec vllm serve /models/llama --served-model-name=llama --tensor-parallel-size=8 \
                    --pipeline-parallel-size="$LWS_GROUP_SIZE" --nnodes="$LWS_GROUP_SIZE" \
                    --node-rank="$LWS_WORKER_INDEX" --master-addr="$LWS_LEADER_ADDRESS" "$@"
            terminationMessagePolicy: FallbackToLogsOnError
            env:
              - { name: USER, value: vllm }
              - { name: HOME, value: /tmp/home }
            volumeMounts:
              - { name: model, mountPath: /models/llama, mountPropagation: HostToContainer }
              - { name: shm, mountPath: /dev/shm }
            resources:
              limits: { nvidia.com/gpu: 8 }
            securityContext:
              allowPrivilegeEscalation: false
              capabilities: { drop: [ALL] }
            # Only the leader answers requests.
            startupProbe:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    [ "$LWS_WORKER_INDEX" != 0 ] ||
                    python3 -c 'from urllib.request import urlopen; urlopen("http://127.0.0.1:8000/health")'
              periodSeconds: 1
              timeoutSeconds: 5
              failureThreshold: 1200
    workerTemplate:
      spec:
        volumes:
          - name: model
            csi:
              driver: chainload
              readOnly: true
              volumeAttributes:
                model: *model
                only: "*config.json,tokenizer*,model-0000[3-5]-*"
          - *shm
        securityContext: *security
        containers: *containers
