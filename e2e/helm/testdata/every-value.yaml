imagePullSecrets: [{name: registry}]
initUntil: "2027-01-31T15:04:05Z"
retention: 400d
bucket: {url: "s3://metrics/tidemark", localRetention: 30d, secret: aws}
tokens: {secret: teams}
tls: {secret: certificate}
alertmanager: {urls: ["http://a:9093", "http://b:9093"], externalURL: "https://metrics.example"}
monitoring: {podMonitor: true, labels: {release: prometheus}}
serviceAccountName: metrics
controller: {env: {TIDEMARK_SHARDS: 2048, TIDEMARK_AUTO_WIDEN: false}}
node:
  replicas: 6
  updateStrategy: OnDelete
  storageClass: ssd
  nodeSelector: {disk: ssd}
  tolerations: [{key: metrics, operator: Exists}]
gateway: {replicas: 3}
