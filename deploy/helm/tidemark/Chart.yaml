apiVersion: v2
name: tidemark
description: A Prometheus-compatible metrics cluster
version: 0.1.0
