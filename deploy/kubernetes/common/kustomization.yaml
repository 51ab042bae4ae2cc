namespace: tarn
resources: [common.yaml]
configMapGenerator:
  - name: tarn-cluster
    files: [cluster.toml]
    # A new name would restart all regions at once.
    options: {disableNameSuffixHash: true}
