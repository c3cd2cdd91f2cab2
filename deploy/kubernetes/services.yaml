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
