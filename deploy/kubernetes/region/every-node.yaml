# What all roles share.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: any}
spec:
  serviceName: nodes
  podManagementPolicy: Parallel
  # Kubernetes would roll all sets side by side, and disruption budgets don't apply to that. Use deploy/roll-out.sh.
  updateStrategy: {type: OnDelete}
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # A set's pods can't each name a Secret, and a mount of one file would miss its renewal. So this sidecar, which
        # listens on no port, keeps copying the pod's own key to where the node reads it.
        - name: key
          image: tarn:0.7.0
          restartPolicy: Always
          command:
            - bash
            - -c
            - |
              trap exit TERM
              while true; do
                install -m 600 "$FROM" "$TO.new" && mv "$TO.new" "$TO"
                sleep 5 & wait
              done
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: FROM, value: /etc/tarn-keys/$(NODE).pem}
            - {name: TO, value: /etc/tarn-key/node.pem}
          startupProbe: {exec: {command: [test, -f, /etc/tarn-key/node.pem]}, periodSeconds: 1, failureThreshold: 300}
          resources: {requests: {cpu: 10m, memory: 32Mi}, limits: {memory: 32Mi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: keys, mountPath: /etc/tarn-keys, readOnly: true}
            - {name: key, mountPath: /etc/tarn-key}
      containers:
        - name: tarn
          image: tarn:0.7.0
          args: [$(ROLE), $(NODE)]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ROLE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['role']"}}}
            - {name: TARN_CLUSTER, value: /etc/tarn/cluster.toml}
            - {name: TARN_NODE_KEY, value: /etc/tarn-key/node.pem}
          startupProbe: {httpGet: {path: /live, port: 7403, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /live, port: 7403, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          # A region's Service has no other gateways to turn to, and a rollout must go on while the region is drained.
          readinessProbe: {httpGet: {path: "/ready?ignore=drain", port: 7403, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 2}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: cluster, mountPath: /etc/tarn, readOnly: true}
            # A mount inside security/ would take the place of that folder's link, and hide its files.
            - {name: key, mountPath: /etc/tarn-key, readOnly: true}
      volumes:
        - name: cluster
          projected:
            sources:
              - configMap: {name: tarn-cluster}
              - secret:
                  name: tarn-trust
                  items: [{key: ca.pem, path: security/ca.pem}, {key: access.json, path: security/access.json}]
        - {name: key, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
