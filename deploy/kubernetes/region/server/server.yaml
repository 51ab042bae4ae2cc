# The servers of one zone. The count must match the cluster file. Their memory is mostly page cache.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server}
spec:
  replicas: 2
  selector:
    matchLabels: {app: tarn, role: server}
  template:
    metadata:
      labels: {app: tarn, role: server}
    spec:
      volumes: [{name: keys, secret: {secretName: server, defaultMode: 0440}}]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tarn, role: server}}}
      containers:
        - name: tarn
          resources: {requests: {cpu: 2, memory: 16Gi}, limits: {memory: 16Gi}}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
---
# deploy/apply-keys.sh makes the real Secrets. This only has Kustomize give the volume its set's name.
apiVersion: v1
kind: Secret
metadata: {name: server, annotations: {config.kubernetes.io/local-config: "true"}}
