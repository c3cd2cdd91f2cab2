# Gives every member a name. Members must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ .Release.Name }}}
---
# For senders, Grafana and operators.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  namespace: {{ quote .Release.Namespace }}
spec:
  selector: {app: {{ .Release.Name }}, role: gateway}
  ports:
    - {name: http, port: 9290, targetPort: http}
