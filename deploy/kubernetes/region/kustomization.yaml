resources: [nodes.yaml, zone-a, zone-b, zone-c]
patches:
  - path: every-node.yaml
    target: {kind: StatefulSet}
  # It saves large replies a round trip. It is off since Kubernetes before 1.37 refuses such pods by default, so turn it
  # on wherever that file's conditions hold. See journal/operating.md.
  # - {path: no-slow-start.yaml, target: {kind: StatefulSet}}
