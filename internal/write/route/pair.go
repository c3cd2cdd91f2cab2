package route

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/batch"
)

// Senders that scrape the same targets take turns. Sample time is cut into turns, and a turn belongs to the replica that
// first stores its name in the pair's series of PairMetric at the turn's start. A shard keeps the first value at a time,
// so all gateways agree for good, with no clock and no controller.
const (
	// PairMetric records whose turn it is.
	PairMetric = "tidemark_pair_writer"

	turnMillis = 10_000
	// turnsAhead are claimed in advance, so that a replica keeps the turn for as long as it keeps sending.
	turnsAhead = 3
	// knownTurns is how many outcomes a gateway remembers. Forgetting one costs a write.
	knownTurns = 1 << 14
)

// Replica is one of several senders of the same series, all of which name the same Pair.
type Replica struct{ Pair, Name string }

type turn struct {
	Replica
	start int64
}

func newTurns() *lru.Cache[turn, bool] {
	turns, _ := lru.New[turn, bool](knownTurns) // fails only for a size below 1
	return turns
}

func turnOf(t int64) int64 { return t - (t%turnMillis+turnMillis)%turnMillis }

// CommitFrom is Commit for the samples in the replica's own turns. It also returns how many others it left out.
func (r *Request) CommitFrom(replica Replica) (stored, standby Written, err error) {
	owned, err := r.claimTurns(replica)
	if err != nil {
		return stored, standby, err
	}
	used := make([]bool, len(r.series))
	drop := func(series uint32, t int64, count *int) bool {
		if owned[turnOf(t)] {
			used[series] = true
			return false
		}
		*count++
		return true
	}
	r.floats = slices.DeleteFunc(r.floats, func(s floatSample) bool { return drop(s.series, s.t, &standby.Floats) })
	r.histograms = slices.DeleteFunc(r.histograms, func(s histogramSample) bool { return drop(s.series, s.t, &standby.Histograms) })
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool { return !used[d.series] })
	stored, err = r.Commit()
	return stored, standby, err
}

// claimTurns says for each turn in which the request has a sample whether it is the replica's.
func (r *Request) claimTurns(replica Replica) (owned map[int64]bool, err error) {
	owned = map[int64]bool{}
	for _, s := range r.floats {
		owned[turnOf(s.t)] = false
	}
	for _, s := range r.histograms {
		owned[turnOf(s.t)] = false
	}
	for _, start := range slices.Sorted(maps.Keys(owned)) {
		if owned[start], err = r.claim(turn{replica, start}); err != nil {
			return nil, err
		}
		// Stopping at the other's first turn makes one of two that start together give way.
		for next, mine := start+turnMillis, owned[start]; mine && next <= start+turnsAhead*turnMillis; next += turnMillis {
			if mine, err = r.claim(turn{replica, next}); err != nil {
				return nil, err
			}
		}
	}
	return owned, nil
}

// claim tries to take a turn. Outcomes are remembered, so a request that runs out of time gets further when it is resent.
func (r *Request) claim(t turn) (bool, error) {
	if mine, ok := r.w.turns.Get(t); ok {
		return mine, nil
	}
	if t.start > r.newest {
		return false, nil
	}
	if time.Now().After(r.deadline) {
		return false, fault.Refused("there was no time to settle whose turn all of the samples are in")
	}
	// Begin would wait for memory while r holds some, which could deadlock.
	c := new(Request)
	c.begin(r.w, r.layout, 0, r.deadline)
	c.Series(r.w.hasher.Sum([]byte(PairMetric)).Then(r.w.hasher.Sum([]byte(t.Pair))), 0)
	c.Float(t.start, float64(xxhash.Sum64String(t.Name)>>16))
	defer c.reserve(0)
	err := c.Resolve(claimBody(t.Pair))
	if err == nil {
		_, err = c.Commit()
	}
	switch {
	case errors.Is(err, errTooOld): // nothing is left to count twice
		return true, nil
	case err != nil && !errors.Is(err, errConflict):
		// Never KindInvalid, which would tell the sender that its valid samples are stored.
		return false, fault.Refused("cannot settle whose turn it is: %w", err)
	}
	r.w.turns.Add(t, err == nil)
	return err == nil, nil
}

// claimBody is the Body of a claim by the pair that it names.
type claimBody string

func (pair claimBody) Labels(dst []labels.Label, _ uint32) ([]labels.Label, error) {
	return append(dst, labels.Label{Name: model.MetricNameLabel, Value: PairMetric}, labels.Label{Name: "pair", Value: string(pair)}), nil
}

func (claimBody) Metadata(uint32) (batch.Metadata, error) { return batch.Metadata{}, nil }
