apiVersion: v2
name: chainload
description: Gets huge models into the memory of hundreds of inference servers at once
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.28.0-0"
