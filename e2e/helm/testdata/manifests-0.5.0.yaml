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
---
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
---
# A gateway is a member with a name, so under a Deployment each replaced pod would stay listed as down.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark-gateway
spec:
  serviceName: tidemark
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tidemark, role: gateway}
  template:
    metadata:
      labels: {app: tidemark, role: gateway}
    spec:
      enableServiceLinks: false # Their variables would begin with TIDEMARK_ too.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 150 # A read in progress may take two minutes.
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tidemark, role: gateway}
      containers:
        - name: tidemark
          image: tidemark
          args: [gateway]
          envFrom:
            - secretRef: {name: tidemark}
          env:
            - name: TIDEMARK_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDEMARK_TOKEN # for commands that are run in the pod, such as init
              valueFrom: {secretKeyRef: {name: tidemark, key: TIDEMARK_ADMIN_TOKEN, optional: true}}
            - {name: TIDEMARK_DATA, value: /data/gateway}
            - {name: TIDEMARK_LISTEN, value: "0.0.0.0:9290"}
            - {name: TIDEMARK_CLUSTER_LISTEN, value: "0.0.0.0:9289"}
            - {name: TIDEMARK_ADVERTISE, value: "$(TIDEMARK_ID).tidemark:9289"}
            - name: TIDEMARK_CONTROLLERS
              value: tidemark-controller-0.tidemark:9491,tidemark-controller-1.tidemark:9491,tidemark-controller-2.tidemark:9491
          ports:
            - {name: http, containerPort: 9290}
            - {name: cluster, containerPort: 9289}
          readinessProbe:
            httpGet: {path: /-/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 4
            failureThreshold: 2
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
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
  name: tidemark-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark, role: gateway}
---
# Gives every member a name. Members must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tidemark}
---
# For senders, Grafana and operators.
apiVersion: v1
kind: Service
metadata:
  name: tidemark-gateway
spec:
  selector: {app: tidemark, role: gateway}
  ports:
    - {name: http, port: 9290, targetPort: http}
