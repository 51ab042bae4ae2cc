namespace: tarn
namePrefix: central-
resources: [../region]
labels:
  - {pairs: {region: central}, includeSelectors: true}
# Put in the labels of your own machines.
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/region: central}}
  - target: {kind: StatefulSet, labelSelector: zone=a}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: central-a}
  - target: {kind: StatefulSet, labelSelector: zone=b}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: central-b}
  - target: {kind: StatefulSet, labelSelector: zone=c}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector/topology.kubernetes.io~1zone, value: central-c}
