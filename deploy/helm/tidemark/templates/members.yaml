{{- if and .Values.zones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone, so a shard's copies could share one: set zones=false to accept that" }}
{{- end }}
{{- /*
Names, selectors and data folders must never change: they tie a member to its volume, also one from the manifests of 0.5.0.
A gateway is a member with a name too. Under a Deployment each replaced pod would stay listed as down.
Pods start together, since a controller is ready only beside a second, and a node once three have joined. An update still replaces one at a time.
The grace periods: a node stays for up to 5 minutes while its peers warm up, and a gateway's read may take two.
*/}}
{{- $roles := dict
  "controller" (dict "http" 9490 "cluster" 9491 "grace" 30)
  "node" (dict "http" 9390 "cluster" 9391 "grace" 360)
  "gateway" (dict "http" 9290 "cluster" 9289 "grace" 150) }}
{{- $name := .Release.Name }}
{{- range $role, $fixed := $roles }}
{{- $values := get $.Values $role }}
{{- $labels := dict "app" $name "role" $role | toJson }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $role }}
  namespace: {{ $.Release.Namespace | quote }}
spec:
  serviceName: {{ $name }}
  replicas: {{ eq $role "controller" | ternary 3 $values.replicas }}
  podManagementPolicy: Parallel
  updateStrategy:
    type: {{ $values.updateStrategy | default "RollingUpdate" }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      enableServiceLinks: false # Their variables would begin with TIDEMARK_ too.
      automountServiceAccountToken: false
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      {{- with $.Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
      {{- end }}
      terminationGracePeriodSeconds: {{ $fixed.grace }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- with $values.nodeSelector }}
      nodeSelector: {{ toJson . }}
      {{- end }}
      {{- with $values.tolerations }}
      tolerations: {{ toJson . }}
      {{- end }}
      {{- if ne $role "gateway" }}
      affinity:
        podAntiAffinity: # One machine must not take two controllers, or two copies of a shard.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
        {{- if $.Values.zones }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ eq $role "gateway" | ternary "ScheduleAnyway" "DoNotSchedule" }}
          nodeTaintsPolicy: Honor # A zone whose machines are all closed to these pods must not hold the others back.
          labelSelector:
            matchLabels: {{ $labels }}
        {{- end }}
      containers:
        - name: tidemark
          image: {{ required "set image to REGISTRY/tidemark:TAG, built from the Containerfile" $.Values.image | quote }}
          args: [{{ $role }}]
          envFrom:
            - secretRef: {name: {{ include "tidemark.secret" $ | quote }}}
            {{- if and (eq $role "node") $.Values.bucket.secret }}
            - secretRef: {name: {{ quote $.Values.bucket.secret }}}
            {{- end }}
          env:
            - name: TIDEMARK_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if and (eq $role "node") $.Values.zones (not (hasKey ($values.env | default dict) "TIDEMARK_ZONE")) }}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- end }}
            {{- if eq $role "gateway" }}
            - name: TIDEMARK_TOKEN # for commands that are run in the pod, such as init
              valueFrom: {secretKeyRef: {name: {{ include "tidemark.secret" $ | quote }}, key: TIDEMARK_ADMIN_TOKEN, optional: true}}
            {{- end }}
            - {name: TIDEMARK_DATA, value: /data/{{ $role }}}
            - {name: TIDEMARK_LISTEN, value: "0.0.0.0:{{ $fixed.http }}"}
            - {name: TIDEMARK_CLUSTER_LISTEN, value: "0.0.0.0:{{ $fixed.cluster }}"}
            - {name: TIDEMARK_ADVERTISE, value: "$(TIDEMARK_ID).{{ $name }}:{{ $fixed.cluster }}"}
            {{- if $.Values.tls.secret }}
            - {name: TIDEMARK_TLS_CERT, value: /tls/tls.crt}
            - {name: TIDEMARK_TLS_KEY, value: /tls/tls.key}
            {{- end }}
            {{- if $.Values.tokens.secret }}
            - {name: TIDEMARK_TOKEN_FILE, value: /tokens/tokens}
            {{- end }}
            {{- $env := include (print "tidemark.env." $role) $ | fromYaml }}
            {{- range $variable, $value := mergeOverwrite $env ($values.env | default dict) }}
            {{- if kindIs "float64" $value }}{{ $value = int64 $value }}{{ end }}{{/* Helm prints a large number with an exponent. */}}
            {{- if and (not (kindIs "invalid" $value)) (toString $value) }}
            - {name: {{ quote $variable }}, value: {{ quote $value }}}
            {{- end }}
            {{- end }}
          ports:
            - {name: http, containerPort: {{ $fixed.http }}}
            - {name: cluster, containerPort: {{ $fixed.cluster }}}
          # There is no liveness probe, since a member that is replaying a long log must not be killed for it.
          readinessProbe:
            httpGet: {path: /-/ready, port: http, scheme: {{ empty $.Values.tls.secret | ternary "HTTP" "HTTPS" }}}
            periodSeconds: 2
            timeoutSeconds: 4
            failureThreshold: 2
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if $.Values.tls.secret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
            {{- if $.Values.tokens.secret }}
            - {name: tokens, mountPath: /tokens, readOnly: true}
            {{- end }}
      {{- if or $.Values.tls.secret $.Values.tokens.secret }}
      volumes:
        {{- with $.Values.tls.secret }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
        {{- with $.Values.tokens.secret }}
        - {name: tokens, secret: {secretName: {{ quote . }}}}
        {{- end }}
      {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.storage }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}-{{ $role }}
  namespace: {{ $.Release.Namespace | quote }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
{{- end }}
