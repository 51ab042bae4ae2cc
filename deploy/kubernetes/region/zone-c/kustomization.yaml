nameSuffix: -c
resources: [../server]
labels:
  - {pairs: {zone: c}, includeTemplates: true, fields: [{kind: StatefulSet, path: spec/selector/matchLabels}]}
