apiVersion: v1
kind: Namespace
metadata:
  name: tarn
  labels: {pod-security.kubernetes.io/enforce: restricted, pod-security.kubernetes.io/warn: restricted}
---
# Gives each pod the name POD.nodes.tarn.svc. Nodes need each other to become ready.
apiVersion: v1
kind: Service
metadata: {name: nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tarn}
  ports: [{name: monitoring, port: 7403}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: log}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tarn, role: log}
