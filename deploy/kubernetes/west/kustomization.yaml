namespace: tarn
namePrefix: west-
resources: [../region]
labels:
  - {pairs: {region: west}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/region: west}}
