namespace: tarn
namePrefix: central-
resources: [../region]
labels:
  - {pairs: {region: central}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/region: central}}
