# docs/kubernetes.md explains these values. Sizes are written as for the daemons: 90GB or 2GiB.

image:
  repository: stripecache
  tag: ""  # The default is the chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: []

# Whether the pods' first IP address is IPv6.
ipv6: false

cluster:
  # Runs `stripecache init` at the installation. The other two values apply only to that.
  initialize: true
  parity: 3
  groups: 0  # 0 is the default of `init`.

credentials:
  # A Secret with the keys node.secret, admin.token, write.token and read.token. Without one, the
  # chart generates them at the installation, which needs `helm install` and not `helm template`.
  secretName: ""

tls:
  mode: required
  # A Secret with tls.crt and tls.key for nodes and controllers. Without one, TLS authenticates the
  # servers by the tokens.
  secretName: ""
  # The DNS name in that certificate. It makes all pods verify servers with the Secret's ca.crt, so
  # in a running cluster, set it in a second upgrade.
  serverName: ""

node:
  # A node runs on each host that matches hostSelector, and `count` is the number of those hosts.
  count: 16
  hostSelector:
    stripecache/node: "true"
  tolerations: []
  memory: 8GB
  memoryLimit: ""  # Of the container. The default is 16/15 of `memory`.
  cpu: "1"
  # Labels of the hosts. A host without the first is a rack of its own. Surviving the loss of a
  # zone can cost memory, which an empty zoneLabel avoids.
  rackLabel: topology.kubernetes.io/rack
  zoneLabel: topology.kubernetes.io/zone
  # The release uses the subdirectory NAMESPACE/NAME, for its state files and sockets.
  hostDirectory: /var/lib/stripecache
  # Runs an init container as root, with only CAP_CHOWN, to give that subdirectory to user 7400.
  setDirectoryOwner: true
  # The hosts that have two pods at once during a rollout.
  maxSurge: 15%
  # The reservation pods hold the memory request, so a node's pod uses more than its own. This class
  # exempts it from the kubelet's evictions, and makes it the last victim of the host's OOM killer.
  priorityClassName: system-node-critical
  # Covers the wait for a turn if all pods are deleted at once. A pod ends as soon as it can.
  terminationGracePeriodSeconds: 1800
  extraArguments: []

controller:
  # More than one requires etcd.
  replicas: 1
  storage:
    size: 1Gi
    className: ""
  etcd:
    endpoints: []
    secretName: ""  # With tls.crt, tls.key and ca.crt, for https:// endpoints.
  resources:
    requests: {cpu: 500m, memory: 512Mi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  extraArguments: []

# For Redis clients.
gateway:
  replicas: 0
  memory: 2GB
  cpu: "1"
  serviceType: ClusterIP
  tlsSecretName: ""  # With tls.crt and tls.key. Without it, clients cannot verify the gateway.
  nodeSelector: {}
  tolerations: []
  extraArguments: []

s3Gateway:
  replicas: 0
  memory: 2GB
  cpu: "1"
  serviceType: ClusterIP
  tlsSecretName: ""
  nodeSelector: {}
  tolerations: []
  extraArguments: []

monitoring:
  # A PodMonitor and a PrometheusRule, which require the Prometheus Operator.
  prometheusOperator: false
  labels: {}
  # A ConfigMap with the label grafana_dashboard.
  dashboard: false
