# See docs/kubernetes.md.

# Required, as REGISTRY/tidemark:TAG. No image is published: build the Containerfile.
image: ""
imagePullSecrets: []

# Spread the pods over the machines' topology.kubernetes.io/zone, and keep a shard's copies in different zones.
# It needs Kubernetes 1.35, and that label on the machines. With false, each machine is a zone.
zones: true

# Until this time, found a new cluster without `tidemark init`. Give a fixed time at most a day ahead, like 2027-01-31T15:04:05Z.
initUntil: ""

# Such as 400d. A new cluster's default is 15d. This can raise an existing cluster's; only `tidemark retention` lowers it.
retention: ""

bucket:
  url: "" # s3://BUCKET/PREFIX. Empty leaves it as it was, and none ends it.
  localRetention: "" # Older samples are kept only in the bucket.
  secret: "" # A Secret with the nodes' AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.

# Your own Secret, in place of the generated one. Set it wherever `helm template` renders the chart, as in Argo CD.
# Its keys are TIDEMARK_SECRET, TIDEMARK_READ_TOKEN, TIDEMARK_WRITE_TOKEN, TIDEMARK_ADMIN_TOKEN and, if wanted, TIDEMARK_RULES_TOKEN.
existingSecret: ""

tokens:
  secret: "" # A Secret whose key `tokens` is a token file. Changes need no restart.

tls:
  secret: "" # A Secret with tls.crt, tls.key and ca.crt, for RELEASE-gateway.NAMESPACE.svc and 127.0.0.1.

alertmanager:
  urls: [] # Each Alertmanager of a cluster.
  externalURL: "" # Where people reach the status page, for the links in alerts.

# Objects for the Prometheus Operator.
monitoring:
  podMonitor: false
  alerts: "" # The text of a PrometheusRule: --set-file monitoring.alerts=deploy/prometheus/alerts.yml
  labels: {} # Those by which your Prometheus selects both.

# An existing ServiceAccount, such as one with a role for the bucket.
serviceAccountName: ""

# A member takes 60% of its memory limit as --memory. `env` sets any other flag, as in {TIDEMARK_LOG_LEVEL: debug}.
# Kubernetes does not let `storage` or `storageClass` change after the install.
controller:
  resources:
    requests: {cpu: 500m}
    limits: {memory: 2Gi}
  storage: 5Gi
  storageClass: ""
  env: {}
  nodeSelector: {}
  tolerations: []

node:
  replicas: 3 # Each needs a machine. Run `tidemark decommission` before you lower this.
  updateStrategy: RollingUpdate # or OnDelete, for `tidemark roll`
  resources:
    requests: {cpu: "2"}
    limits: {memory: 16Gi}
  storage: 200Gi
  storageClass: ""
  env: {}
  nodeSelector: {}
  tolerations: []

gateway:
  replicas: 2
  resources:
    requests: {cpu: "2"}
    limits: {memory: 8Gi}
  storage: 5Gi
  storageClass: ""
  env: {}
  nodeSelector: {}
  tolerations: []
