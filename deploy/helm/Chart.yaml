apiVersion: v2
name: fedkin
description: A fedkin cluster. See docs/kubernetes.md.
version: 0.5.1
kubeVersion: ">=1.30.0-0"
