# The nodes start together, since none is ready until three have joined. An update still replaces one at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark-node
spec:
  serviceName: tidemark
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tidemark, role: node}
  template:
    metadata:
      labels: {app: tidemark, role: node}
    spec:
      enableServiceLinks: false # Their variables would begin with TIDEMARK_ too.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 360 # A node stays for up to 5 minutes while its peers warm up.
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity: # One machine must not take two copies of a shard.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark, role: node}
      containers:
        - name: tidemark
          image: tidemark
          args: [node]
          envFrom:
            - secretRef: {name: tidemark}
          env:
            - name: TIDEMARK_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: TIDEMARK_DATA, value: /data/node}
            - {name: TIDEMARK_LISTEN, value: "0.0.0.0:9390"}
            - {name: TIDEMARK_CLUSTER_LISTEN, value: "0.0.0.0:9391"}
            - {name: TIDEMARK_ADVERTISE, value: "$(TIDEMARK_ID).tidemark:9391"}
            - name: TIDEMARK_CONTROLLERS
              value: tidemark-controller-0.tidemark:9491,tidemark-controller-1.tidemark:9491,tidemark-controller-2.tidemark:9491
          ports:
            - {name: http, containerPort: 9390}
            - {name: cluster, containerPort: 9391}
          readinessProbe:
            httpGet: {path: /-/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 4
            failureThreshold: 2
          resources:
            requests: {cpu: "2", memory: 16Gi}
            limits: {memory: 16Gi}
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
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark, role: node}
