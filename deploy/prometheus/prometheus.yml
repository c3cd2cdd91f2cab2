# Scrapes every member of a cluster, as a gateway lists them. Use a Prometheus of its own for this and for the alerts,
# so that they work while Tidemark does not.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidemark
    # Name each gateway, or a load balancer in front of them.
    http_sd_configs:
      - url: http://127.0.0.1:9290/api/v1/discovery
        # authorization: {credentials_file: read-token}
    # authorization: {credentials_file: read-token}
