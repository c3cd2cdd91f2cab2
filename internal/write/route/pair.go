package route

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/batch"
)

// Senders that scrape the same targets take turns. Sample time is cut into turns, and a turn belongs to the replica that
// first stores its name in the pair's series of PairMetric at the turn's start. A shard keeps the first value at a time,
// so all gateways agree for good, with no clock and no controller.
//
// The rest decides only who gets there first. The writer claims a turn when it has a sample in it or after it. A standby
// is not answered until then, so if the writer has died, the standby still has the samples with which to take over.
const (
	// PairMetric records whose turn it is.
	PairMetric = "tidemark_pair_writer"

	turnMillis = 10_000
	// reachMillis is how long before a turn the last claim can be, and still say who the writer is.
	reachMillis = 4 * turnMillis
	// someoneElse stands for the mark of a holder that has not been read. No replica has it.
	someoneElse = -1
	// lookPeriod is how often a gateway reads the claims for a turn that a standby waits for.
	lookPeriod = 200 * time.Millisecond
	// knownTurns is how many turns a gateway remembers. Forgetting one costs a read.
	knownTurns = 1 << 14
)

// Replica is one of several senders of the same series, all of which name the same Pair.
type Replica struct{ Pair, Name string }

// mark is the value of the replica's claims. A float64 holds its 48 bits exactly.
func (r Replica) mark() float64 { return float64(xxhash.Sum64String(r.Name) >> 16) }

// Ledger reads the samples of a pair's series of PairMetric between two times, inclusive, and returns them by time.
type Ledger func(ctx context.Context, pair string, from, to int64) (map[int64]float64, error)

type turn struct {
	Replica
	start int64
}

// turns is what a gateway knows of the pairs.
type turns struct {
	holders *lru.Cache[turn, float64] // outcomes, which are final: a mark, or someoneElse
	looks   *lru.Cache[turn, *look]
	waits   *lru.Cache[turn, *wait] // by the turn after which the writer has not been seen
}

// look is shared by a replica's requests, and their resends, that have samples in a turn of unknown outcome.
type look struct {
	pace rate.Sometimes
	done atomic.Bool // the ledger has been read
}

func newTurns() turns {
	holders, _ := lru.New[turn, float64](knownTurns) // fails only for a size below 1
	looks, _ := lru.New[turn, *look](knownTurns)
	waits, _ := lru.New[turn, *wait](knownTurns)
	return turns{holders, looks, waits}
}

// shared returns the cache's value for t, which is fresh if it had none.
func shared[V any](cache *lru.Cache[turn, V], t turn, fresh V) V {
	if first, ok, _ := cache.PeekOrAdd(t, fresh); ok {
		return first
	}
	return fresh
}

// latest returns the last turn of known outcome within reach, up to t itself. If there is none, it returns the one before t.
func (ts turns) latest(t turn) (last turn, holder float64, known bool) {
	for last = t; last.start >= t.start-reachMillis; last.start -= turnMillis {
		if holder, known = ts.holders.Get(last); known {
			return last, holder, true
		}
	}
	return turn{t.Replica, t.start - turnMillis}, someoneElse, false
}

// look learns the outcomes and waits within reach of t, unless it has just done so. A failed read only makes the replica wait.
func (ts turns) look(ctx context.Context, t turn, read Ledger) *look {
	l := shared(ts.looks, t, &look{pace: rate.Sometimes{Interval: lookPeriod}})
	l.pace.Do(func() {
		samples, err := read(ctx, t.Pair, t.start-reachMillis, t.start)
		if err != nil {
			return
		}
		for at, mark := range samples {
			if in := (turn{t.Replica, startOf(at)}); at == in.start {
				ts.holders.Add(in, mark)
			} else {
				ts.waitAfter(in).raise(time.Duration(at-in.start) * waitUnit)
			}
		}
		l.done.Store(true)
	})
	return l
}

func startOf(t int64) int64 { return t - (t%turnMillis+turnMillis)%turnMillis }

// turnOf returns the start of the turn that decides a sample. One from the future goes by the present, or a single target
// with a wrong clock would reserve minutes for a writer that may be dead by then.
func (r *Request) turnOf(t int64) int64 {
	if r.inFuture(t) {
		t = r.present
	}
	return startOf(t)
}

func (r *Request) inFuture(t int64) bool { return t > r.present+turnMillis }

// CommitFrom is Commit for the samples in the replica's own turns. It also returns how many others it left out.
func (r *Request) CommitFrom(ctx context.Context, replica Replica, read Ledger) (stored, standby Written, err error) {
	owned, err := r.settleTurns(ctx, replica, read)
	if err != nil {
		return stored, standby, err
	}
	used := make([]bool, len(r.series))
	drop := func(series uint32, t int64, count *int) bool {
		if owned[r.turnOf(t)] {
			used[series] = true
			return false
		}
		*count++
		return true
	}
	r.floats = slices.DeleteFunc(r.floats, func(s floatSample) bool { return drop(s.series, s.t, &standby.Floats) })
	r.histograms = slices.DeleteFunc(r.histograms, func(s histogramSample) bool { return drop(s.series, s.t, &standby.Histograms) })
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool { return !used[d.series] })
	r.w.metrics.standby.Add(float64(standby.Floats + standby.Histograms))
	stored, err = r.Commit()
	return stored, standby, err
}

// settleTurns says for each turn in which the request has a sample whether it is the replica's.
func (r *Request) settleTurns(ctx context.Context, replica Replica, read Ledger) (owned map[int64]bool, err error) {
	owned = map[int64]bool{}
	newest := r.oldest
	for _, s := range r.floats {
		owned[r.turnOf(s.t)], newest = false, max(newest, s.t)
	}
	for _, s := range r.histograms {
		owned[r.turnOf(s.t)], newest = false, max(newest, s.t)
	}
	if r.slow && r.inFuture(newest) { // this gateway's present may be a turn of the other replica
		return nil, errSlowClock
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	for open := slices.Sorted(maps.Keys(owned)); ; {
		// A turn that must wait does not hold up the later ones, for which the other replica may be waiting.
		open = slices.DeleteFunc(open, func(start int64) (settled bool) {
			if err == nil {
				owned[start], settled, err = r.advance(ctx, turn{replica, start}, read)
			}
			return settled
		})
		if err != nil || len(open) == 0 {
			return owned, err
		}
		select {
		case <-time.After(lookPeriod):
		case <-ctx.Done():
			return nil, fault.Refused("the writer of pair %q is late, and this replica takes over once it has waited %s", replica.Pair, takeOverAfter)
		case <-r.w.ctx.Done():
			return nil, errClosed
		}
	}
}

// advance settles a turn, unless the replica must wait for the writer.
func (r *Request) advance(ctx context.Context, t turn, read Ledger) (mine, settled bool, err error) {
	var l *look
	for err == nil {
		switch last, holder, known := r.w.turns.latest(t); {
		case last == t:
			return holder == t.mark(), true, nil
		case holder == t.mark(): // the writer takes the turns in order, with those in which it has no sample
			err = r.claim(turn{t.Replica, last.start + turnMillis})
		case l == nil:
			l = r.w.turns.look(ctx, t, read)
		case !known && l.done.Load(), r.w.turns.waitAfter(last).over():
			err = r.claim(t)
		default:
			return false, false, r.keepWaiting(last, holder)
		}
	}
	return false, false, err
}

// claim tries to take a turn. Outcomes are remembered, so a request that runs out of time gets further when it is resent.
func (r *Request) claim(t turn) error {
	holder := t.mark()
	lost, err := r.enter(t.Pair, t.start, holder)
	if lost {
		holder = someoneElse
	}
	if err == nil {
		r.w.turns.holders.Add(t, holder)
	}
	return err
}

// enter stores a sample in a pair's ledger, and reports whether another value was there first.
func (r *Request) enter(pair string, at int64, mark float64) (lost bool, err error) {
	if time.Now().After(r.deadline) {
		return false, fault.Refused("there was no time to settle whose turn all of the samples are in")
	}
	// Begin would wait for memory while r holds some, which could deadlock.
	c := new(Request)
	c.begin(r.w, r.layout, 0, r.deadline)
	c.Series(r.w.hasher.Sum([]byte(PairMetric)).Then(r.w.hasher.Sum([]byte(pair))), 0)
	c.Float(at, mark)
	defer c.reserve(0)
	if err = c.Resolve(claimBody(pair)); err == nil {
		_, err = c.Commit()
	}
	lost = errors.Is(err, errConflict)
	if err != nil && !lost && !errors.Is(err, errTooOld) { // before the retention period, nothing is left to count twice
		// Never KindInvalid, which would tell the sender that its valid samples are stored.
		return false, fault.Refused("cannot settle whose turn it is: %w", err)
	}
	return lost, nil
}

// claimBody is the Body of a claim by the pair that it names.
type claimBody string

func (pair claimBody) Labels(dst []labels.Label, _ uint32) ([]labels.Label, error) {
	return append(dst, labels.Label{Name: model.MetricNameLabel, Value: PairMetric}, labels.Label{Name: "pair", Value: string(pair)}), nil
}

func (claimBody) Metadata(uint32) (batch.Metadata, error) { return batch.Metadata{}, nil }
