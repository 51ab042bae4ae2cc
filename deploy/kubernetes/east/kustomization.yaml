namespace: tarn
namePrefix: east-
resources: [../region]
labels:
  - {pairs: {region: east}, includeSelectors: true}
# Put in the labels of your own machines.
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/region: east}}
  - target: {kind: StatefulSet, labelSelector: zone=a}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: east-a}
  - target: {kind: StatefulSet, labelSelector: zone=b}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: east-b}
  - target: {kind: StatefulSet, labelSelector: zone=c}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: east-c}
