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
	// While a quarter of the limit is free, entries go to the log undecoded. Those under way may define this part of the limit.
	uncheckedPart = 32
	// refusalShown is how long a refusal stays in the node's status.
	refusalShown = 5 * time.Minute
)

// seriesLimit keeps new series that do not fit out of the log. Only a primary consults it, so replicas cannot disagree.
type seriesLimit struct {
	max   atomic.Int64     // the ledger's Room.Counted, or 0 for none
	ample atomic.Int64     // the resident weight up to which entries go to the log undecoded
	meter *memoryMeter     // nil if the limit is fixed
	now   func() time.Time // the cluster's time

	resident  atomic.Int64 // of the ledger, for readers without mu
	unchecked atomic.Int64 // the sum of reservation.unchecked
	counted   atomic.Int64 // against the limit, at the last tick
	cullEvery atomic.Int64 // how often to look for series that have ended, or 0 while they take little room
	isCrowded atomic.Bool  // the node is within its limit, and ended series take it or a peer close to the ceiling
	refusal   atomic.Pointer[refusal]
	refused   prometheus.Counter
	peers     fullPeers
	batches   sync.Pool // of *batch.Batch
	toldAt    time.Time // see tellRefusals

	// mu is taken under a shard's lock and under Host.mu, so its holder must wait for neither.
	mu     sync.Mutex
	ledger *quota.Ledger
}

type refusal struct {
	at          time.Time
	metric, job string
}

// newcomer is a define of a series or a stream that is not live.
type newcomer struct {
	index int
	need  store.Need
}

// reservation is the room that an entry's new series hold between vet and the store.
type reservation struct {
	unchecked  int64 // the most that the entry can add, if the ledger was not asked
	admitted   quota.Reservation
	isReleased atomic.Bool
}

// unlock is mu.Unlock after a change to the ledger's total.
func (l *seriesLimit) unlock() {
	l.resident.Store(l.ledger.Total().Resident)
	l.mu.Unlock()
}

func (l *seriesLimit) setRoom(room quota.Room) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.SetRoom(room)
	l.max.Store(room.Counted)
	l.ample.Store(min(room.Counted, room.Most) / 4 * 3)
}

// release may be called again for the same reservation, or with nil.
func (l *seriesLimit) release(r *reservation) {
	if r == nil || r.isReleased.Load() {
		return
	}
	l.mu.Lock()
	defer l.unlock()
	l.releaseLocked(r, l.now())
}

func (l *seriesLimit) releaseLocked(r *reservation, now time.Time) {
	if r != nil && !r.isReleased.Swap(true) {
		l.unchecked.Add(-r.unchecked)
		l.ledger.Release(r.admitted, now)
	}
}

// tick publishes the count, and sets the pace at which ended series retire.
func (l *seriesLimit) tick() {
	l.mu.Lock()
	total, room := l.ledger.Total(), l.ledger.Room()
	l.mu.Unlock()
	full := min(room.Resident, room.Most)
	l.counted.Store(total.Counted)
	ended := total.Resident - total.Counted
	isNearCeiling := total.Resident > room.Most-room.Counted/8*3 || l.peers.hasAny.Load()
	l.isCrowded.Store(isNearCeiling && total.Counted <= room.Counted && ended > room.Counted/16)
	switch {
	case total.Resident <= full/8*5 || ended <= full/8:
		l.cullEvery.Store(0)
	case total.Resident <= full/8*7:
		l.cullEvery.Store(int64(store.EndedEvery))
	default: // Prometheus can drop what it has queued if it is made to wait for a minute.
		l.cullEvery.Store(int64(store.PackedEvery))
	}
}

// review takes all of the node's shards.
func (l *seriesLimit) review(shards []*store.Shard, workers int) {
	inParallel(len(shards), workers, func(i int) { shards[i].Review(l.now()) })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.EndReview()
}

// save returns what a restart should begin with, or nil.
func (l *seriesLimit) save() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Save(l.now())
}

func (l *seriesLimit) fullness() quota.Fullness {
	l.mu.Lock()
	defer l.mu.Unlock()
	return quota.Fullness{Ceiling: l.ledger.Ceiling(1), Shortage: l.meter.shortage()}
}

func (l *seriesLimit) tell() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Tell(l.now())
}

func (l *seriesLimit) hear(message []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Hear(message, l.now())
}

// vet returns a checked entry as it may be logged, and if anything was cut from it, how. The caller must release the reservation.
func (l *seriesLimit) vet(sh *store.Shard, entry []byte, outline batch.Outline, backups quota.Ceiling) ([]byte, *batch.Cut, *reservation) {
	if outline.Defines == 0 || l.max.Load() == 0 {
		return entry, nil, nil
	}
	if backups == (quota.Ceiling{}) {
		if r := l.reserveUnchecked(int64(outline.Defines + outline.LabelBytes/store.WeightBytes)); r != nil {
			return entry, nil, r
		}
	}
	b, ok := l.batches.Get().(*batch.Batch) // The samples of an entry with one new series would otherwise be a quarter of a node's garbage.
	if !ok {
		b = new(batch.Batch)
	}
	defer l.batches.Put(b)
	if err := b.Decode(entry); err != nil {
		panic(fmt.Sprintf("an entry passed Check but not Decode: %v", err))
	}
	// A gateway that has restarted defines every series again, and so does each request that was sent before the first reply.
	firsts, sameAs := map[string]int{}, map[int]int{}
	var fresh []newcomer
	for i, lset := range b.Defines {
		need := store.NeedsSeries
		if sh != nil {
			need = sh.NeedOf(lset)
		}
		if need == store.NeedsNothing || (sh != nil && hasLeft(sh, lset, b.Pins)) {
			continue
		}
		name := string(lset.Bytes(nil))
		if first, seen := firsts[name]; seen {
			sameAs[i] = first
		} else {
			firsts[name] = i
			fresh = append(fresh, newcomer{i, need})
		}
	}
	if len(fresh) == 0 {
		return entry, nil, nil
	}
	refused, r := l.admit(b.Defines, fresh, b.Spans(), backups)
	if refused == nil {
		return entry, nil, r
	}
	for i, first := range sameAs {
		refused[i] = refused[first]
	}
	entry, cut := b.Without(refused)
	return entry, cut, r
}

// reserveUnchecked returns nil unless there is ample room for the most that an entry can add.
func (l *seriesLimit) reserveUnchecked(most int64) *reservation {
	if l.resident.Load() > l.ample.Load() {
		return nil
	}
	if l.unchecked.Add(most) > l.max.Load()/uncheckedPart {
		l.unchecked.Add(-most)
		return nil
	}
	return &reservation{unchecked: most}
}

// hasLeft reports whether the shard will redirect a series. Only its present shard can tell whether it is new.
func hasLeft(sh *store.Shard, lset labels.Labels, pins []widen.Pin) bool {
	return sh.Moves().AdmitDefine(lset.Get(model.MetricNameLabel), pins).Verdict == widen.Redirect
}

// admit returns why each of the series is refused, or nil if none is. Only the fresh ones can be.
func (l *seriesLimit) admit(series []labels.Labels, fresh []newcomer, spans []batch.Span, backups quota.Ceiling) (refused []batch.Cause, _ *reservation) {
	asks := make([]quota.Ask, len(fresh))
	for k, n := range fresh {
		lset := series[n.index]
		asks[k] = quota.Ask{Group: store.GroupOf(lset), Weight: store.Weight(lset), Span: spans[n.index], Need: n.need, Backups: backups}
	}
	l.mu.Lock()
	now := l.now()
	causes, admitted := l.ledger.Admit(asks, now)
	l.unlock()

	overLimit := 0
	for k, n := range fresh {
		i := n.index
		if causes[k] == 0 {
			continue
		}
		if refused == nil {
			refused = make([]batch.Cause, len(series))
		}
		refused[i] = causes[k]
		if causes[k] != batch.SeriesLimit {
			continue
		}
		if overLimit == 0 {
			l.refusal.Store(&refusal{now, series[i].Get(model.MetricNameLabel), series[i].Get(model.JobLabel)})
		}
		overLimit++
	}
	l.refused.Add(float64(overLimit))
	return refused, &reservation{admitted: admitted}
}

// trouble says what has been refused lately, or returns "".
func (l *seriesLimit) trouble() string {
	r := l.refusal.Load()
	if r == nil || l.now().Sub(r.at) > refusalShown {
		return ""
	}
	return fmt.Sprintf("it is at its limit of %d series, and refuses new ones of metric %.200q from job %.200q", l.max.Load(), r.metric, r.job)
}
