package limit

import (
	"cmp"
	"math"
	"sync"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// burst is how much of its rate a tenant may save up, since senders' batches come unevenly.
const burst = 10 * time.Second

// recordedSpread is about how long a rule's samples take to be counted. All at once, they would stop the senders at each evaluation.
const recordedSpread = time.Minute

// Rates has a token bucket for each tenant with a quota of samples. A request gets in while its bucket is not in debt, and pays
// once its samples are counted. So a batch of any size gets in at some time. The zero value is ready, and it is safe for concurrent use.
type Rates struct {
	mu      sync.Mutex
	buckets map[tenant.ID]*bucket
	heard   map[string]map[tenant.ID]int64 // each other gateway's last Totals
	// heardAt is the last two calls of Hear, the older first. The totals in heard were taken after that one.
	heardAt [2]time.Time
}

type bucket struct {
	rate     float64
	balance  float64
	at       time.Time
	own      int64   // samples that this gateway has taken
	recorded float64 // samples of its rules that are not in balance and own yet
}

func (r *Rates) refillLocked(id tenant.ID, rate int64, now time.Time) *bucket {
	most := float64(rate) * burst.Seconds()
	b := r.buckets[id]
	if b == nil {
		if r.buckets == nil {
			r.buckets = map[tenant.ID]*bucket{}
		}
		b = &bucket{at: now}
		r.buckets[id] = b
	}
	if b.rate != float64(rate) { // A new quota forgives the debt that an old one has left.
		b.rate = float64(rate)
		b.balance = most
	}
	if now.After(b.at) {
		elapsed := now.Sub(b.at).Seconds()
		paid := b.payRecorded(elapsed, 1+len(r.heard))
		b.balance = min(b.balance+b.rate*elapsed-paid, most)
		b.at = now
	}
	return b
}

// payRecorded returns how many recorded samples are due after some seconds. All gateways together pay at most half of the rate.
func (b *bucket) payRecorded(seconds float64, gateways int) float64 {
	most := b.rate / 2 / float64(gateways) // each second
	b.recorded = min(b.recorded, 2*most*recordedSpread.Seconds())
	left := max(b.recorded*math.Exp(-seconds/recordedSpread.Seconds()), b.recorded-most*seconds)
	paid := math.Floor(b.recorded) - math.Floor(left)
	b.recorded = left
	b.own += int64(paid)
	return paid
}

// Wait returns how long a tenant with a positive rate must wait before it may write, or 0.
func (r *Rates) Wait(id tenant.ID, rate int64, now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.refillLocked(id, rate, now)
	return time.Duration(max(-b.balance, 0) / b.rate * float64(time.Second))
}

// Spend counts samples that this gateway has taken.
func (r *Rates) Spend(id tenant.ID, rate, samples int64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.refillLocked(id, rate, now)
	b.balance -= float64(samples)
	b.own += samples
}

// SpendRecorded is Spend for the samples that rules record as time passes. They slow the bucket's refill, and never make a debt.
func (r *Rates) SpendRecorded(id tenant.ID, rate, samples int64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refillLocked(id, rate, now).recorded += float64(samples)
}

// SpendSavings is Spend for a backfill's samples, which cannot be made to wait. They leave half of the burst to the senders,
// so they never run up a debt that those would have to wait for.
func (r *Rates) SpendSavings(id tenant.ID, rate, samples int64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.refillLocked(id, rate, now)
	spare := int64(b.balance - b.rate*burst.Seconds()/2)
	spent := max(min(samples, spare), 0)
	b.balance -= float64(spent)
	b.own += spent
}

// Totals returns all that this gateway has counted.
func (r *Rates) Totals() map[tenant.ID]int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	totals := make(map[tenant.ID]int64, len(r.buckets))
	for id, b := range r.buckets {
		if b.own > 0 {
			totals[id] = b.own
		}
	}
	return totals
}

// Savings is what a tenant has saved up, by one gateway's bucket.
type Savings struct {
	Rate    int64 `json:"rate"`
	Samples int64 `json:"samples"` // 0 in debt
}

// Savings returns those of the tenants that this gateway has counted.
func (r *Rates) Savings(now time.Time) map[tenant.ID]Savings {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make(map[tenant.ID]Savings, len(r.buckets))
	for id, b := range r.buckets {
		rate := int64(b.rate)
		all[id] = Savings{Rate: rate, Samples: int64(max(r.refillLocked(id, rate, now).balance, 0))}
	}
	return all
}

// Inherit lowers the buckets of a gateway that has just started, which are full, to another's Savings. It takes over no debt.
func (r *Rates) Inherit(savings map[tenant.ID]Savings, quotas map[tenant.ID]Quota, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, s := range savings {
		if s.Rate > 0 && s.Rate == Of(quotas, id).SamplesPerSecond {
			b := r.refillLocked(id, s.Rate, now)
			b.balance = min(b.balance, float64(s.Samples))
		}
	}
}

// Hear takes the Totals of the other gateways that answer, and counts what each has taken since the last call. One that was
// missing then only sets a mark, so that the end of a partition brings no debt. What was taken over a long time, as while
// this gateway was paused, is first set against the allowance of that time, which the bucket could not hold.
func (r *Rates) Hear(totals map[string]map[tenant.ID]int64, quotas map[tenant.ID]Quota, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var unheard time.Duration
	if since := cmp.Or(r.heardAt[0], r.heardAt[1]); !since.IsZero() {
		unheard = max(now.Sub(since)-burst/2, 0)
	}
	r.heardAt = [2]time.Time{r.heardAt[1], now}
	for gateway, before := range r.heard {
		for id, total := range totals[gateway] {
			if rate := Of(quotas, id).SamplesPerSecond; rate > 0 && total > before[id] {
				r.refillLocked(id, rate, now).balance -= max(float64(total-before[id])-float64(rate)*unheard.Seconds(), 0)
			}
		}
	}
	r.heard = totals
	for id, b := range r.buckets { // The others must hear of recorded samples evenly, even if no sender uses this gateway.
		if rate := Of(quotas, id).SamplesPerSecond; rate > 0 && b.recorded >= 1 {
			r.refillLocked(id, rate, now)
		}
	}
}
