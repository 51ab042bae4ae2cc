namespace: tarn
namePrefix: east-
resources: [../region]
labels:
  - {pairs: {region: east}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/region: east}}
