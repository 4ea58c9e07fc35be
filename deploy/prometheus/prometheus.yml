global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - /usr/share/cuckoo/prometheus/alerts.yml

scrape_configs:
  - job_name: cuckoo
    authorization:
      credentials_file: /etc/prometheus/cuckoo-metrics-token
    static_configs:
      # Each node's metrics_listen.
      - targets: ["10.0.0.1:7431", "10.0.0.1:7421", "10.0.0.1:7411"]
  - job_name: cuckoo-etcd
    static_configs:
      - targets: ["10.0.0.1:2381", "10.0.0.2:2381", "10.0.0.3:2381"]
