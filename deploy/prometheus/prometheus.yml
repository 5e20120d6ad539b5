# Scrapes the four nodes of `tollway devnet`, which is public. For a real network list each node's
# `metrics` address instead, which is 127.0.0.1:9990 unless its node.toml says otherwise.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tollway
    static_configs:
      - targets: ["127.0.0.1:9001", "127.0.0.1:9003", "127.0.0.1:9005", "127.0.0.1:9007"]
