# An example. On a secured cluster, add to each job:
#   scheme: https
#   tls_config: { ca_file: ca.pem }
#   authorization: { credentials_file: streamlift.token }
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Every node, for its own figures.
  - job_name: streamlift
    static_configs:
      - targets: ["10.0.1.1:7401", "10.0.1.2:7401", "10.0.1.3:7401", "10.0.1.4:7401"]

  # Two or three nodes in different zones, for the registry's figures. They all say the same.
  - job_name: streamlift-cluster
    metrics_path: /metrics/cluster
    static_configs:
      - targets: ["10.0.1.1:7401", "10.0.1.2:7401"]

  # Every member of the registry, at its --http.
  - job_name: streamlift-registry
    static_configs:
      - targets: ["10.0.0.1:7301", "10.0.0.2:7301", "10.0.0.3:7301"]
