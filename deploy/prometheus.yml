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
    static_configs:
      - targets:
          - w1.example.net:7400
          - w2.example.net:7400
          - w3.example.net:7400
          - g1.example.net:7410
          - g2.example.net:7410
          - b1.example.net:7500
          - b1.example.net:7501
