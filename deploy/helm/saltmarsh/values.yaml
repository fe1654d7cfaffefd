# See docs/kubernetes.md. values.schema.json refuses unknown keys.

image:
  # Required. Build it from deploy/Containerfile.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullSecrets: []

# Creates an empty ledger before the pods start. Only 'helm install' reads it, and only a new cluster needs it.
format: false

# The names of secrets that you create.
secrets:
  # ca.pem, node.pem and node-key.pem
  cluster: saltmarsh-cluster
  # tls.crt and tls.key, and ca.crt for monitoring
  https: saltmarsh-https
  # tokens, which only the formatting reads
  tokens: saltmarsh-tokens

clusterDomain: cluster.local

# Takes each pod's zone from its node, and refuses to start a pod without one. Turn it off if the nodes have no zones.
zones: true

# In each role:
#   resources: requests default to the limits, which makes the pods Guaranteed. Heaps and threads follow the limits.
#   options: further arguments of the node's command.
#   env: further environment variables, such as SALTMARSH_JVM_OPTIONS or the archive's credentials.
wallet:
  replicas: 3
  storage: 100Gi
  storageClassName: ""
  resources:
    limits: {cpu: 4, memory: 4Gi}
  options: []
  env: []
  nodeSelector: {}
  tolerations: []

gateway:
  replicas: 2
  storage: 200Gi
  storageClassName: ""
  resources:
    limits: {cpu: 4, memory: 4Gi}
  options: []
  env: []
  nodeSelector: {}
  tolerations: []
  # How long a terminating gateway keeps bidding, while load balancers learn that it leaves.
  drainGraceSeconds: 5
  service:
    type: ClusterIP
    annotations: {}

bidder:
  # The fleet has this many for each gateway, or at least this many with autoscaling.
  replicasPerGateway: 3
  resources:
    limits: {cpu: 1, memory: 768Mi}
  options: []
  env: []
  nodeSelector: {}
  tolerations: []
  # Follows the gateways' demand. It is off because it needs an external metrics adapter. Turn it on with a pricer, or
  # if the load varies. See journal/kubernetes.md.
  autoscaling:
    enabled: false
    maxReplicas: 100

# Scrapes every pod, and installs deploy/alerts.yml. It is off because it needs the Prometheus Operator. Turn it on if the
# cluster has that. See journal/kubernetes.md.
monitoring:
  enabled: false
  # A secret whose key 'token' is a read-only token.
  tokenSecret: saltmarsh-prometheus
  # A name in the HTTPS certificate, because Prometheus dials IP addresses. Default: that of the admin service.
  serverName: ""
  # The labels by which Prometheus selects monitors and rules.
  labels: {}
