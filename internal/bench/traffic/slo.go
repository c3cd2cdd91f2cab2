package traffic

import "time"

// badShare is the share of a service's requests that failed within a window.
func badShare(window string) string {
	return `sum(rate(http_requests_total{` + ofJob + `,code=~"5.."}[` + window + `])) / sum(rate(http_requests_total{` + ofJob + `}[` + window + `]))`
}

func budgetLeft(window string) string {
	return `1 - sum(increase(http_requests_total{` + ofJob + `,code=~"5.."}[` + window + `])) / (0.01 * sum(increase(http_requests_total{` + ofJob + `}[` + window + `])))`
}

// useObjectives makes a library that of teams who watch their objectives, with no recording rules.
func (s *stock) useObjectives() {
	const day = 24 * time.Hour
	s.spans = []time.Duration{30 * day, 7 * day, 30 * day, day, 28 * day, 90 * day, 7 * day, 365 * day, 30 * day}
	s.boards = make([]board, 100)
	for i := range s.boards {
		s.boards[i] = board{"service", "", []template{
			{"budget left", table, budgetLeft("30d")},
			{"availability", table, `1 - ` + badShare("30d")},
			{"requests by route", table, sumBy("route", `increase(http_requests_total{`+ofJob+`}[30d])`)},
			{"uptime", table, `avg(avg_over_time(up{` + ofJob + `}[30d]))`},
			{"peak", table, `max(max_over_time(go_goroutines{` + ofJob + `}[30d]))`},
			{"budget left", graph, budgetLeft("28d")},
			{"burn rate", graph, badShare("1h") + ` / 0.01`},
			{"requests", graph, sumBy("code", `rate(http_requests_total{`+ofJob+`}[1h])`)},
		}}
	}
	s.boards[87] = board{"fleet", "", []template{
		{"requests by team", table, `sum by (namespace) (increase(http_requests_total{}[30d]))`},
		{"errors by team", table, `topk(10, sum by (namespace) (increase(http_requests_total{code=~"5.."}[7d])))`},
	}}
	// An alert needs both a long and a short window to burn fast.
	burning := func(long, short, limit string) string {
		return "(" + badShare(long) + " > " + limit + ") and (" + badShare(short) + " > " + limit + ")"
	}
	s.rules = []template{
		{"burn rate over 1h", 2, burning("1h", "5m", "0.00144")},
		{"burn rate over 6h", 2, burning("6h", "30m", "0.006")},
		{"burn rate over 1d", 2, burning("1d", "2h", "0.003")},
		{"burn rate over 3d", 2, burning("3d", "6h", "0.001")},
		{"budget of 28d", 1, budgetLeft("28d") + threshold + "< 0.25"},
		{"budget of 30d", 1, budgetLeft("30d") + threshold + "< 0.1"},
	}
	s.adHocs = []template{
		{"errors by route" + instantOnly, 5, sumBy("route", `increase(http_requests_total{`+ofJob+`,code=~"5.."}[14d])`)},
		{"a team's month" + instantOnly, 2, sumBy("job", `increase(http_requests_total{namespace="$namespace"}[30d])`)},
		{"against last week", 3, `sum(rate(http_requests_total{` + ofJob + `}[1h])) / sum(rate(http_requests_total{` + ofJob + `}[1h] offset 7d))`},
	}
}
