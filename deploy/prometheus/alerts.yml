# Alerts for Tidemark itself, over the scrapes of prometheus.yml. docs/monitoring.md says what to do about each.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNotScraped
        expr: absent(up{job="tidemark"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No member of Tidemark can be scraped."
      - alert: TidemarkMemberDown
        expr: up{job="tidemark"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.member_role }} {{ $labels.instance }} does not answer."
      - alert: TidemarkNoLeader
        expr: max(tidemark_member_controller_connected) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so a failed node is not replaced and the plan stands still."
      - alert: TidemarkShardsShort
        expr: max(tidemark_controller_shards_short and tidemark_controller_leader == 1) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have fewer copies in sync than the cluster keeps."
      - alert: TidemarkNoRoomToRepair
        expr: max by (resource) (tidemark_controller_shortage_bytes{when="now"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Some copies of shards have no place. Add nodes with {{ $value | humanize }}B of {{ $labels.resource }} in all."
      - alert: TidemarkNoRoomForALoss
        expr: max by (resource) (tidemark_controller_shortage_bytes{when="after_loss"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A lost node could not be rebuilt. Add nodes with {{ $value | humanize }}B of {{ $labels.resource }} in all."
      - alert: TidemarkWritesRefused
        expr: >-
          sum(rate(tidemark_http_requests_total{handler=~"write|otlp",code=~"5.."}[5m]))
          / sum(rate(tidemark_http_requests_total{handler=~"write|otlp"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of writes are refused, so senders fall behind."
      - alert: TidemarkSamplesRejected
        expr: sum by (reason) (rate(tidemark_write_rejected_samples_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Samples are rejected for good, as {{ $labels.reason }}."
      - alert: TidemarkSeriesNearLimit
        expr: tidemark_series_counted / tidemark_series_limit > 0.85
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanizePercentage }} of the series that it has room for."
      - alert: TidemarkSeriesRefused
        expr: increase(tidemark_series_refused_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its series limit, and refuses new series. `tidemark status` names the metric."
      - alert: TidemarkQueriesRefused
        expr: >-
          sum(rate(tidemark_http_requests_total{handler=~"query|query_range",code=~"5.."}[5m]))
          / sum(rate(tidemark_http_requests_total{handler=~"query|query_range"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries are refused or time out."
      - alert: TidemarkQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_http_request_seconds_bucket{handler=~"query|query_range"}[5m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slowest hundredth of queries takes over {{ $value | humanizeDuration }}."
      - alert: TidemarkPlanBehind
        # The version is NaN, which differs from itself, until a member has caught up after its start.
        expr: >-
          tidemark_member_plan_version < scalar(max(tidemark_member_plan_version offset 2m))
          or tidemark_member_plan_version != tidemark_member_plan_version
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is stuck at plan version {{ $value }}, so newer summaries may go unused."
      - alert: TidemarkBudgetFull
        expr: max(tidemark_plan_budget_full) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some repeated queries have no summary for lack of room."
      - alert: TidemarkDiskErrors
        expr: increase(tidemark_replication_disk_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
      - alert: TidemarkDamagedData
        # Most damage is found at a start, before the first scrape, where increase cannot see it.
        expr: >-
          increase(tidemark_store_damaged_shards_total[1h]) > 0
          or tidemark_store_damaged_shards_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged files, and copies them from its peers."
      - alert: TidemarkCredentialsBroken
        expr: tidemark_credentials_broken == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its new {{ $labels.file }}, and would not start again."
      - alert: TidemarkRulesFailing
        expr: increase(tidemark_rule_evaluation_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some rules on {{ $labels.instance }} fail, so they record nothing and their alerts stand still."
      - alert: TidemarkRulesBehind
        expr: tidemark_rule_lag_seconds > 10
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A rule on {{ $labels.instance }} is {{ $value | humanizeDuration }} overdue."
      - alert: TidemarkRuleEvaluationsMissed
        expr: increase(tidemark_rule_evaluations_missed_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has given up some evaluations."
      - alert: TidemarkAlertsNotSent
        expr: increase(tidemark_alertmanager_errors_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot send alerts to {{ $labels.alertmanager }}."
