# For Grafana's provisioning/datasources folder.
apiVersion: 1
datasources:
  - name: Tidemark
    type: prometheus
    access: proxy
    url: http://127.0.0.1:9290
    jsonData:
      timeInterval: 15s # your scrape interval
      prometheusType: Prometheus
      prometheusVersion: 2.50.1 # so that variables use the label routes, which are cheaper than listing series
    # basicAuth: true
    # basicAuthUser: grafana
    # secureJsonData: {basicAuthPassword: $TIDEMARK_READ_TOKEN}
