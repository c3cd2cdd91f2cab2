package mixed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// Every tenant has this group. What its alerts do follows from the times of the evaluations alone, since no series of alive
// goes silent without a stale marker. Each firing of Periodic has labels of its own.
const ruleFile = `groups:
  - name: mixed
    interval: 2s
    rules:
      - record: depth:count
        expr: sum(count_over_time(depth[3m]))
      - record: depth:doubled
        expr: 2 * depth:count
      - alert: Periodic
        expr: count_values("period", floor(group(alive) * time() / 20)) and on () vector(time()) % 20 < 10
        for: 4s
      - alert: Lasting
        expr: group(alive)
        for: 4s
`

// The times in ruleFile, in milliseconds.
const (
	ruleInterval = 2000
	countWindow  = 180_000
	alertPeriod  = 20_000
	activeFor    = 10_000
	pendingFor   = 4000
)

func resultsRequest(tenant string, from, to int64) Request {
	const selector = `{__name__=~"depth:count|depth:doubled|ALERTS",alertname=~"|Periodic|Lasting"}`
	return Request{Route: resultsRoute, Tenant: tenant, Query: client.Query{Expr: selector, Start: from, End: to, Exact: true}}
}

func (l *Load) loadRules(ctx context.Context) error {
	for _, tenant := range tenants() {
		e := l.gateways[0].exchange(ctx, tenant, http.MethodPut, "/config/v1/rules/mixed", http.Header{}, []byte(ruleFile))
		if !e.OK() {
			return fmt.Errorf("load the rules: %s", e.Body)
		}
	}
	return nil
}

// AlertmanagerURL is where the gateways must send their alerts.
func (l *Load) AlertmanagerURL() string { return "http://" + l.alertmanager.Addr().String() }

func (l *Load) listenForAlerts(ctx context.Context) (err error) {
	if l.alertmanager, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var sent []Notification
		if err := json.NewDecoder(r.Body).Decode(&sent); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, n := range sent {
			n.Received = time.Now()
			l.record.Notifications = append(l.record.Notifications, n)
		}
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(l.alertmanager) }() // until it is closed
	return nil
}

// RulesCaughtUp succeeds once the rules have done all that was due at its first call. They may need the senders for that.
func (l *Load) RulesCaughtUp(ctx context.Context) error {
	l.locked(func() {
		if l.record.RulesTo == 0 {
			l.record.RulesTo = now()
		}
	})
	for _, tenant := range tenants() {
		r := l.Record()
		req := resultsRequest(tenant, l.origin, r.RulesTo)
		req.Audit = true
		r.Reads = append(slices.Clip(r.Reads), Read{req.send(ctx, l.gateways[0]), req})
		j := newJudge(r)
		j.checkRules(tenant)
		for _, found := range j.report.Findings {
			return errors.New(found[0])
		}
	}
	return nil
}
