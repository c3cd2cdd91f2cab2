package sched

import (
	"hash/maphash"
	"math"
	"sync"
	"time"
)

// demand sums what queries have lately brought, by their shapes and dashboards. It halves every second, so a steady rate shows
// as one to two seconds' worth.
type demand struct {
	mu     sync.Mutex
	second time.Duration
	all    float64
	blamed float64 // the sum of amount times blame
	by     [1 << 13]float64
}

// sums are a demand's. A query's blame grows with its amount and with those of its shape and dashboard, and is 1 for the mean unit of all.
type sums struct{ all, shape, dashboard, blame float64 }

var seed = maphash.MakeSeed()

// add counts a query, and returns the sums with it.
func (t *demand) add(now time.Duration, amount float64, shape uint64, dashboard string) sums {
	ofShape, ofDashboard := &t.by[shape%uint64(len(t.by))], &t.by[maphash.String(seed, dashboard)%uint64(len(t.by))]
	t.mu.Lock()
	defer t.mu.Unlock()
	if passed := now/time.Second - t.second; passed > 0 {
		fade := math.Exp2(-float64(passed))
		t.second = t.second + passed
		t.all = t.all * fade
		t.blamed = t.blamed * fade
		for i := range t.by {
			t.by[i] *= fade
		}
	}
	t.all, *ofShape, *ofDashboard = t.all+amount, *ofShape+amount, *ofDashboard+amount
	blame := amount * (*ofShape + *ofDashboard)
	t.blamed += amount * blame
	return sums{t.all, *ofShape, *ofDashboard, blame * t.all / t.blamed}
}
