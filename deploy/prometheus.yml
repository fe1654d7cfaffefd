# An example Prometheus configuration for the cluster in docs/deployment.md. Every node is one target.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: saltmarsh
    scheme: https
    authorization:
      # saltmarsh token add prometheus --scope read-only >/etc/prometheus/saltmarsh-token
      credentials_file: /etc/prometheus/saltmarsh-token
    tls_config:
      ca_file: /etc/prometheus/saltmarsh-https.pem
    # The other job supplies these.
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: saltmarsh_(bidder_ready|gateway_ready|receipt_log_failed|wallet_connections|wallet_has_leader|wallet_is_leader)
        action: drop
    static_configs: &nodes
      - targets:
          - w1.example.net:7400
          - w2.example.net:7400
          - w3.example.net:7400
          - g1.example.net:7410
          - g2.example.net:7410
          - b1.example.net:7500
          - b1.example.net:7501

  # Needs no token, so it also works while the wallet has no quorum and no node can check one.
  - job_name: saltmarsh-health
    scheme: https
    metrics_path: /healthz/metrics
    tls_config:
      ca_file: /etc/prometheus/saltmarsh-https.pem
    # Rules join these series with those of the first job. The series "up" keeps this job's name.
    metric_relabel_configs:
      - target_label: job
        replacement: saltmarsh
    static_configs: *nodes
