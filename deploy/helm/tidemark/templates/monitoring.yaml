{{- if .Values.monitoring.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: {{ .Release.Name }}}
  podMetricsEndpoints:
    - port: http
      interval: 15s
      authorization:
        credentials: {name: {{ include "tidemark.secret" . | quote }}, key: TIDEMARK_READ_TOKEN}
      {{- with .Values.tls.secret }}
      scheme: https
      tlsConfig:
        serverName: {{ $.Release.Name }}-gateway.{{ $.Release.Namespace }}.svc
        ca: {secret: {name: {{ quote . }}, key: ca.crt}}
      {{- end }}
      relabelings: # The labels that the alerts and the dashboard expect.
        - {targetLabel: job, replacement: tidemark}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
        - {targetLabel: member_role, sourceLabels: [__meta_kubernetes_pod_label_role]}
        - {targetLabel: zone, sourceLabels: [__meta_kubernetes_pod_label_topology_kubernetes_io_zone]}
{{- end }}
{{- with .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  namespace: {{ quote $.Release.Namespace }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  groups: {{ required "monitoring.alerts must be the text of a rule file: give it with --set-file" (fromYaml .).groups | toYaml | nindent 4 }}
{{- end }}
