{{- define "tidemark.secret" -}}
{{ .Values.existingSecret | default .Release.Name }}
{{- end }}

{{- define "tidemark.controllers" -}}
{{- $name := .Release.Name -}}
{{ $name }}-controller-0.{{ $name }}:9491,{{ $name }}-controller-1.{{ $name }}:9491,{{ $name }}-controller-2.{{ $name }}:9491
{{- end }}

{{/* The variables that only one role has. An empty one is left out. */}}
{{- define "tidemark.env.controller" -}}
TIDEMARK_PEERS: {{ include "tidemark.controllers" . | quote }}
TIDEMARK_NODES: {{ .Values.node.replicas | quote }}
TIDEMARK_INIT_UNTIL: {{ .Values.initUntil | quote }}
TIDEMARK_RETENTION: {{ .Values.retention | quote }}
TIDEMARK_BUCKET: {{ .Values.bucket.url | quote }}
TIDEMARK_LOCAL_RETENTION: {{ .Values.bucket.localRetention | quote }}
{{- end }}

{{- define "tidemark.env.node" -}}
TIDEMARK_CONTROLLERS: {{ include "tidemark.controllers" . | quote }}
{{- end }}

{{- define "tidemark.env.gateway" -}}
TIDEMARK_CONTROLLERS: {{ include "tidemark.controllers" . | quote }}
TIDEMARK_ALERTMANAGER_URL: {{ join "," .Values.alertmanager.urls | quote }}
TIDEMARK_EXTERNAL_URL: {{ .Values.alertmanager.externalURL | quote }}
{{- if .Values.tls.secret }}
# For commands that are run in the pod, such as init.
TIDEMARK_URL: https://127.0.0.1:9290
TIDEMARK_TLS_CA: /tls/ca.crt
{{- end }}
{{- end }}
