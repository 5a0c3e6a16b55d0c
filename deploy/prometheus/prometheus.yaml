# Beside this file: alerts.yaml, the cluster's ca.pem, and monitor.token from `furrow token create --role monitor`.
global:
  scrape_interval: 30s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: furrow
    scheme: https
    authorization:
      credentials_file: monitor.token
    tls_config:
      ca_file: ca.pem
      server_name: furrow.internal  # in the certificate of every node
    file_sd_configs:
      # furrow node list --json | jq '[.nodes[] | {targets: [.api_address], labels: {instance: .name, zone}}]'
      - files: [targets.json]
