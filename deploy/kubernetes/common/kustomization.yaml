namespace: tarn
resources: [common.yaml]
# A new name would outdate every pod.
generatorOptions: {disableNameSuffixHash: true}
secretGenerator:
  - name: tarn-trust
    files: [security/ca.pem, security/access.json]
configMapGenerator:
  - name: tarn-cluster
    files: [cluster.toml]
