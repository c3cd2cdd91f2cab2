# Three controllers. Each passes /-/ready while it waits for the next to start.
# A new cluster needs `tidemark init` once: see docs/kubernetes.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark-controller
spec:
  serviceName: tidemark
  replicas: 3
  podManagementPolicy: OrderedReady
  selector:
    matchLabels: {app: tidemark, role: controller}
  template:
    metadata:
      labels: {app: tidemark, role: controller}
    spec:
      enableServiceLinks: false # Their variables would begin with TIDEMARK_ too.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity: # One machine must not take two of the three.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark, role: controller}
      containers:
        - name: tidemark
          image: tidemark
          args: [controller]
          envFrom:
            - secretRef: {name: tidemark}
          env:
            - name: TIDEMARK_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: TIDEMARK_DATA, value: /data/controller}
            - {name: TIDEMARK_LISTEN, value: "0.0.0.0:9490"}
            - {name: TIDEMARK_CLUSTER_LISTEN, value: "0.0.0.0:9491"}
            - {name: TIDEMARK_ADVERTISE, value: "$(TIDEMARK_ID).tidemark:9491"}
            - name: TIDEMARK_PEERS
              value: tidemark-controller-0.tidemark:9491,tidemark-controller-1.tidemark:9491,tidemark-controller-2.tidemark:9491
          ports:
            - {name: http, containerPort: 9490}
            - {name: cluster, containerPort: 9491}
          readinessProbe:
            httpGet: {path: /-/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 4
            failureThreshold: 2
          resources:
            requests: {cpu: 500m, memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 5Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark, role: controller}
