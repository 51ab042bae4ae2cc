nameSuffix: -a
resources: [../server]
labels:
  - {pairs: {zone: a}, includeTemplates: true, fields: [{kind: StatefulSet, path: spec/selector/matchLabels}]}
