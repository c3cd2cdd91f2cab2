package notify

import (
	"encoding/json"
	"time"
)

// A request stays well below 1 MiB, which is the most that nginx takes by default.
const maxRequestAlerts, maxRequestBytes = 256, 512 << 10

// request is some alerts that are sent together. The zero value has none.
type request struct {
	alerts []*delivery
	items  []byte // of a JSON array
}

// nextRequest makes a request of the first alerts, and returns the others.
func nextRequest(due []dueAlert, now time.Time) (r request, rest []dueAlert) {
	limit := maxRequestBytes
	for ; len(due) > 0 && len(r.alerts) < maxRequestAlerts; due = due[1:] {
		next := due[0]
		alert, ok := next.batch.Alert(next.index)
		item, err := json.Marshal(alert)
		if !ok || err != nil {
			next.dueAt = now.Add(checkEvery)
			continue
		}
		limit = min(limit, int(next.maxBytes))
		if len(r.alerts) > 0 {
			if len(r.items)+len(item) >= limit {
				break
			}
			r.items = append(r.items, ',')
		}
		r.items = append(r.items, item...)
		r.alerts = append(r.alerts, next.delivery)
	}
	return r, due
}

func (r request) body() string { return "[" + string(r.items) + "]" }

func (r request) confirm(now time.Time) {
	for _, a := range r.alerts {
		a.confirmed = true
		a.refusals = 0
		a.dueAt = now.Add(ResendEvery)
	}
}

// blame notes that a request was refused for what it held. Its alerts go in requests of half the size from now on.
// One that was refused by itself is set aside, for longer each time.
func (r request) blame(now time.Time) {
	const maxDoublings = 5
	for _, a := range r.alerts {
		a.maxBytes = int32(min(len(r.items)/2+1, maxRequestBytes))
		if len(r.alerts) == 1 {
			a.dueAt = now.Add(min(checkEvery<<a.refusals-checkEvery, ResendEvery))
			a.refusals = min(a.refusals+1, maxDoublings)
		}
	}
}
