# Make the list of targets with: tarn targets > targets.json
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tarn
    honor_labels: true
    # After `tarn security user prometheus`. For a cluster without certificates, leave out these two settings.
    scheme: https
    tls_config: {ca_file: ca.pem, cert_file: prometheus.pem, key_file: prometheus.pem}
    file_sd_configs:
      - files: [targets.json]
  - job_name: tarn-feeds
    # List the address that each `tarn ingest` was given as --metrics.
    static_configs:
      - targets: []
