nameSuffix: -b
resources: [../server]
labels:
  - {pairs: {zone: b}, includeTemplates: true, fields: [{kind: StatefulSet, path: spec/selector/matchLabels}]}
