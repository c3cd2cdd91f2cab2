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
