# A start for one party's Prometheus. List the metrics_listen address of each of your own processes.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: korvane
    static_configs:
      - targets:
          - 127.0.0.1:7990
