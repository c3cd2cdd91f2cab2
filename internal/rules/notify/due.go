package notify

import (
	"maps"
	"slices"
	"time"
)

// maxListed bounds the alerts that one look at the batches lines up.
const maxListed = 64 * maxRequestAlerts

// delivery is what one Alertmanager knows of one alert.
type delivery struct {
	dueAt     time.Time
	maxBytes  int32 // of a request that has the alert and others
	refusals  uint8 // in a row, of requests that had only this alert
	confirmed bool  // at least once
	look      uint64
}

// dueAlert is an alert that is to be sent.
type dueAlert struct {
	*delivery
	batch *Batch
	index int
}

// deliveries has the delivery of each current alert, by its digest.
type deliveries struct {
	byDigest map[uint64]*delivery
	look     uint64 // counts the calls of due
}

// due returns the alerts to send, in order. Tenants take turns. So do a tenant's batches, and a batch's news and repeats.
// Within each of those the most overdue goes first. So no storm keeps another alert waiting for long.
func (d *deliveries) due(batches []Batch, now time.Time) []dueAlert {
	d.look++
	queues := map[string][][]dueAlert{}
	for i, b := range batches {
		news, repeats := d.dueOf(&batches[i], now)
		queues[b.Tenant] = append(queues[b.Tenant], news, repeats)
	}
	maps.DeleteFunc(d.byDigest, func(_ uint64, a *delivery) bool { return a.look != d.look })
	var tenants [][]dueAlert
	for _, own := range queues {
		tenants = append(tenants, inTurns(own))
	}
	return inTurns(tenants)
}

func (d *deliveries) dueOf(b *Batch, now time.Time) (news, repeats []dueAlert) {
	for i, digest := range b.Digests {
		a := d.byDigest[digest]
		if a == nil {
			a = &delivery{dueAt: now, maxBytes: maxRequestBytes}
			d.byDigest[digest] = a
		}
		a.look = d.look
		switch {
		case a.dueAt.After(now):
		case a.confirmed:
			repeats = append(repeats, dueAlert{a, b, i})
		default:
			news = append(news, dueAlert{a, b, i})
		}
	}
	slices.SortFunc(news, byDueTime)
	slices.SortFunc(repeats, byDueTime)
	return news, repeats
}

func byDueTime(a, b dueAlert) int { return a.dueAt.Compare(b.dueAt) }

// inTurns takes one alert of each queue at a time, beginning with the most overdue queue.
func inTurns(queues [][]dueAlert) (all []dueAlert) {
	isEmpty := func(q []dueAlert) bool { return len(q) == 0 }
	queues = slices.DeleteFunc(queues, isEmpty)
	slices.SortFunc(queues, func(a, b []dueAlert) int { return byDueTime(a[0], b[0]) })
	for len(queues) > 0 && len(all) < maxListed {
		for i, q := range queues {
			all = append(all, q[0])
			queues[i] = q[1:]
		}
		queues = slices.DeleteFunc(queues, isEmpty)
	}
	return all
}
