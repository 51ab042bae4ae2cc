resources: [nodes.yaml, zone-a, zone-b, zone-c]
patches:
  - path: every-node.yaml
    target: {kind: StatefulSet}
  - path: no-slow-start.yaml
    target: {kind: StatefulSet}
  - path: gateway-keys.yaml
