# Scrapes the four nodes of `tollway devnet`. List your own nodes' API addresses instead.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tollway
    static_configs:
      - targets: ["127.0.0.1:9001", "127.0.0.1:9003", "127.0.0.1:9005", "127.0.0.1:9007"]
