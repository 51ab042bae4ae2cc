resources: [nodes.yaml]
patches:
  - path: every-node.yaml
    target: {kind: StatefulSet}
