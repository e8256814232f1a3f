# Any one metadata node reports the whole cluster. A second target keeps the metrics available while
# the first is down; the rules count each series once.
rule_files:
  - rules.yml

scrape_configs:
  - job_name: caldera
    scrape_interval: 15s
    scrape_timeout: 15s
    scheme: https
    metrics_path: /v1/metrics
    authorization:
      credentials_file: read-only.token
    tls_config:
      ca_file: authority.crt
    static_configs:
      - targets: ["10.0.0.1:7480", "10.0.0.2:7480"]
