package host

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/quota"
)

const (
	// Once live series fill half of the limit, they are counted whenever they have changed by this part of it.
	countPart = 32
	// But while this part of the limit is free, no count can lead to a refusal, and a burst of new series must not wait for one after another.
	freePart = 8
	// Weighing the store waits for every shard, so between ticks it is done only once new series come to this part of the limit.
	weighPart = 4 * countPart
	// They are also counted after this many times as long as the last count took: as a matter of course, and before a refusal.
	routineCost, refusalCost = 100, 20
	// appliedWithin is ample time for an admitted series to reach the store.
	appliedWithin = time.Minute
	// refusalShown is how long a refusal stays in the node's status.
	refusalShown = 5 * time.Minute
)

// seriesLimit keeps new series that do not fit out of the log. Only a primary consults it, so replicas cannot disagree.
type seriesLimit struct {
	max   int64
	weigh func() int64 // the whole store, which waits for every shard
	held  func() []*store.Shard

	resident  atomic.Int64 // base, and all that may have been added since
	counted   atomic.Int64 // against the limit, at the last tick
	cullEvery atomic.Int64 // how often to look for series that have ended, or 0 while they take little room
	refusal   atomic.Pointer[refusal]
	refused   prometheus.Counter

	mu        sync.Mutex
	ledger    *quota.Ledger // nil while there is ample room
	restored  []byte        // from the last run, for the first ledger
	askedAt   time.Time     // when new series last asked the ledger
	base      int64         // resident, as the last tick left it
	countedAt time.Time
	took      time.Duration
	weight    int64           // of the store, at that count
	confirmed bool            // that count left no room for some series
	unweighed int64           // of the new series that have asked to get in since the store was last weighed
	counting  bool            // a tick is, without mu
	meanwhile []labels.Labels // admitted during that count, which may miss them
}

type refusal struct {
	at          time.Time
	metric, job string
}

// tick keeps the count up while nothing is being defined.
func (l *seriesLimit) tick() {
	weight := l.weigh()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rebaseLocked(weight)
	// The weight lacks series that are admitted and not yet applied. A new ledger would take those for the size that a group always had.
	hasAmpleRoom := weight <= l.max/2 && time.Since(l.askedAt) > appliedWithin
	if l.max == 0 || hasAmpleRoom {
		l.ledger = nil
		l.restored = nil
		l.counted.Store(weight)
		l.cullEvery.Store(0)
		return
	}
	l.unweighed = 0
	if l.outdatedLocked(weight) {
		l.countAsideLocked()
		l.unweighed += l.base - weight // The count lacks those that are admitted and not yet applied.
	}
	counted, ended := l.ledger.Size()
	l.counted.Store(counted)
	switch {
	case weight <= l.max+l.max/4 || ended <= l.max/4:
		l.cullEvery.Store(0)
	case weight <= 2*l.max-l.max/4:
		l.cullEvery.Store(int64(store.EndedEvery))
	default: // Prometheus can drop what it has queued if it is made to wait for a minute.
		l.cullEvery.Store(int64(store.PackedEvery))
	}
}

// rebaseLocked starts resident anew from the store's weight. What has been added since the last tick may not be applied yet,
// so it counts until the next.
func (l *seriesLimit) rebaseLocked(weight int64) {
	resident := l.resident.Load()
	added := resident - l.base
	l.base = weight + added
	l.resident.Add(l.base - resident)
}

// save returns what a restart should begin with, or nil.
func (l *seriesLimit) save() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ledger == nil {
		return nil
	}
	return l.ledger.Save()
}

func (l *seriesLimit) outdatedLocked(weight int64) bool {
	if l.ledger == nil {
		return true
	}
	age := time.Since(l.countedAt)
	if max(weight, l.weight) < l.max-l.max/freePart && age < refusalCost*l.took {
		return false
	}
	return max(weight-l.weight, l.weight-weight) > l.max/countPart || age > routineCost*l.took
}

// census takes seconds for ten million series.
func (l *seriesLimit) census() (c *quota.SeriesCounts, began time.Time, weight int64) {
	began, weight = time.Now(), l.weigh()
	c = quota.NewCensus(began)
	for _, sh := range l.held() {
		c.AddShard(sh)
	}
	return c, began, weight
}

func (l *seriesLimit) adoptLocked(c *quota.SeriesCounts, began time.Time, weight int64) {
	if l.ledger == nil {
		l.ledger = quota.Restore(l.max, l.restored)
		l.restored = nil
	}
	l.ledger.Update(c)
	l.countedAt, l.weight, l.confirmed, l.took = began, weight, false, time.Since(began)
}

// countAsideLocked lets go of mu while it counts, so that new series need not wait. One that gets in meanwhile may be
// counted twice, which the count before a refusal puts right.
func (l *seriesLimit) countAsideLocked() {
	l.counting = true
	l.mu.Unlock()
	c, began, weight := l.census()
	l.mu.Lock()
	if l.ledger == nil || began.After(l.countedAt) {
		l.adoptLocked(c, began, weight)
		for _, lset := range l.meanwhile {
			l.ledger.Admit(lset)
		}
	}
	l.counting = false
	l.meanwhile = nil
}

// vet returns a checked entry as it may be logged, and if anything was cut from it, how.
func (l *seriesLimit) vet(sh *store.Shard, entry []byte, outline batch.Outline) ([]byte, *batch.Cut) {
	most := int64(outline.Defines + outline.LabelBytes/store.WeightBytes)
	if l.max == 0 || outline.Defines == 0 || l.resident.Add(most) <= l.max/2 {
		return entry, nil
	}
	var b batch.Batch
	if err := b.Decode(entry); err != nil {
		panic(fmt.Sprintf("an entry passed Check but not Decode: %v", err))
	}
	// A gateway that has restarted defines every series again, and so does each request that was sent before the first reply.
	firsts, sameAs := map[string]int{}, map[int]int{}
	var fresh []int
	for i, lset := range b.Defines {
		if sh != nil && (!sh.NeedsRoom(lset) || hasLeft(sh, lset, b.Pins)) {
			continue
		}
		name := string(lset.Bytes(nil))
		if first, seen := firsts[name]; seen {
			sameAs[i] = first
		} else {
			firsts[name], fresh = i, append(fresh, i)
		}
	}
	refused := l.admit(b.Defines, fresh, b.Spans())
	if refused == nil {
		return entry, nil
	}
	for i, first := range sameAs {
		refused[i] = refused[first]
	}
	return b.Without(refused)
}

// hasLeft reports whether the shard will redirect a series. Only its present shard can tell whether it is new.
func hasLeft(sh *store.Shard, lset labels.Labels, pins []widen.Pin) bool {
	return sh.Moves().AdmitDefine(lset.Get(model.MetricNameLabel), pins).Verdict == widen.Redirect
}

// admit returns why each of the series is refused, or nil if none is. Only the fresh ones can be.
func (l *seriesLimit) admit(series []labels.Labels, fresh []int, spans []batch.Span) (refused []batch.Cause) {
	if len(fresh) == 0 {
		return nil
	}
	began := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askedAt = began
	for _, i := range fresh {
		l.unweighed += store.Weight(series[i])
	}
	if l.ledger == nil || l.unweighed > l.max/weighPart {
		l.unweighed = 0
		if l.outdatedLocked(l.weigh()) {
			l.adoptLocked(l.census())
		}
	}
	count, refuse := 0, func(i int, why batch.Cause) {
		if refused == nil {
			refused = make([]batch.Cause, len(series))
		}
		refused[i] = why
	}
	for k, i := range fresh {
		if spans[i].Historical(began) {
			if !l.ledger.AdmitHistory(series[i]) {
				refuse(i, batch.Crowded)
			}
			continue
		}
		cause := l.ledger.Judge(series[i], spans[i].Oldest)
		// Series may have ended since the last count. A sender that insists does not get one for each request.
		if cause == batch.SeriesLimit && l.countedAt.Before(began) && (!l.confirmed || l.ledger.InGoodStanding(series[i]) ||
			began.Sub(l.countedAt) > max(time.Second, refusalCost*l.took)) {
			l.adoptLocked(l.census())
			for _, admitted := range fresh[:k] {
				if !spans[admitted].Historical(began) && (refused == nil || refused[admitted] == 0) {
					l.ledger.Admit(series[admitted])
				}
			}
			cause = l.ledger.Judge(series[i], spans[i].Oldest)
		}
		if cause == 0 {
			l.ledger.Admit(series[i])
			if l.counting {
				l.meanwhile = append(l.meanwhile, series[i])
			}
			continue
		}
		refuse(i, cause)
		if cause == batch.Crowded {
			continue
		}
		if count == 0 {
			l.refusal.Store(&refusal{began, series[i].Get(model.MetricNameLabel), series[i].Get(model.JobLabel)})
		}
		l.ledger.Refuse(series[i])
		l.confirmed = true
		count = count + 1
	}
	l.refused.Add(float64(count))
	return refused
}

// trouble says what has been refused lately, or returns "".
func (l *seriesLimit) trouble() string {
	r := l.refusal.Load()
	if r == nil || time.Since(r.at) > refusalShown {
		return ""
	}
	return fmt.Sprintf("it is at its limit of %d series, and refuses new ones of metric %.200q from job %.200q", l.max, r.metric, r.job)
}
