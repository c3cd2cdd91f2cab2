{{- if not .Values.existingSecret }}
{{- $stored := lookup "v1" "Secret" .Release.Namespace .Release.Name }}
{{- if and .Release.IsUpgrade (not $stored) }}
{{- fail (printf "the Secret %s was not found, and a new one would lock restarted members and all senders out: restore it, or set existingSecret" .Release.Name) }}
{{- end }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  annotations:
    helm.sh/resource-policy: keep # as the volumes are kept
# `helm template` cannot see the stored Secret, and draws a new one each time. Kubernetes must refuse that one.
immutable: true
data:
  {{- if $stored }}
  {{- toYaml $stored.data | nindent 2 }}
  {{- else }}
  {{- range list "SECRET" "READ_TOKEN" "WRITE_TOKEN" "RULES_TOKEN" "ADMIN_TOKEN" }}
  TIDEMARK_{{ . }}: {{ randAlphaNum 48 | b64enc | quote }}
  {{- end }}
  {{- end }}
{{- end }}
