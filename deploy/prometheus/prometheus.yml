# Make the list of targets with: tarn targets > targets.json
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tarn
    honor_labels: true
    file_sd_configs:
      - files: [targets.json]
