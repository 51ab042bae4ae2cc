# One region. The replica counts must match the cluster file.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: log}
spec:
  replicas: 1
  selector:
    matchLabels: {app: tarn, role: log}
  template:
    metadata:
      labels: {app: tarn, role: log}
    spec:
      volumes: [{name: keys, secret: {secretName: log, defaultMode: 0440}}]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tarn, role: log}}}
      containers:
        - name: tarn
          resources: {requests: {cpu: 2, memory: 8Gi}, limits: {memory: 8Gi}}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: controller}
spec:
  replicas: 2
  selector:
    matchLabels: {app: tarn, role: controller}
  template:
    metadata:
      labels: {app: tarn, role: controller}
    spec:
      volumes: [{name: keys, secret: {secretName: controller, defaultMode: 0440}}]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tarn, role: controller}}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tarn, role: controller}}
      containers:
        - name: tarn
          resources: {requests: {cpu: 1, memory: 2Gi}, limits: {memory: 2Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  replicas: 2
  selector:
    matchLabels: {app: tarn, role: gateway}
  template:
    metadata:
      labels: {app: tarn, role: gateway}
    spec:
      volumes: [{name: keys, secret: {secretName: gateway, defaultMode: 0440}}]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tarn, role: gateway}}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tarn, role: gateway}}
      # Time for the pause below, and for the requests under way.
      terminationGracePeriodSeconds: 45
      containers:
        - name: tarn
          resources: {requests: {cpu: 2, memory: 4Gi}, limits: {memory: 4Gi}}
          # The Service may send new connections for a moment after the pod is told to stop.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: server}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tarn, role: server}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: controller}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tarn, role: controller}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tarn, role: gateway}
---
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app: tarn, role: gateway}
  ports: [{name: http, port: 7400}, {name: redis, port: 7401}, {name: redis-cluster, port: 7402}]
---
# deploy/apply-keys.sh makes the real Secrets. These only have Kustomize give each volume its set's name.
apiVersion: v1
kind: Secret
metadata: {name: log, annotations: {config.kubernetes.io/local-config: "true"}}
---
apiVersion: v1
kind: Secret
metadata: {name: controller, annotations: {config.kubernetes.io/local-config: "true"}}
---
apiVersion: v1
kind: Secret
metadata: {name: gateway, annotations: {config.kubernetes.io/local-config: "true"}}
