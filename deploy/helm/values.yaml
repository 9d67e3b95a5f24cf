# `fedkin cluster kubernetes` writes this table to values.json. Do not set it by hand.
cluster: {}

# Required: an image built from deploy/Containerfile.
image: ""
imagePullSecrets: []

# The slice cache takes up to half of the memory limit.
resources:
  requests: {cpu: 4, memory: 16Gi}
  limits: {memory: 16Gi}

storage:
  size: 300Gi
  # Empty for the default class. It should have `volumeBindingMode: WaitForFirstConsumer`.
  className: ""

# Pods are spread evenly over the values of this label. Empty if the machines have no zones.
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []

# The Service for clients. The URL of `cluster init --load-balancer` must lead to it.
service:
  type: LoadBalancer
  annotations: {}

# A Secret with environment variables, such as AWS_ACCESS_KEY_ID for the archive.
environmentSecretName: ""

# It needs the Prometheus Operator.
monitoring:
  enabled: false
  # Those that the Prometheus resource selects.
  labels: {}
  # A Secret whose key `token` holds a viewer's token. Without it, no series names a federation.
  tokenSecretName: ""
  # --set-file monitoring.rules=deploy/alerts.yml
  rules: ""
