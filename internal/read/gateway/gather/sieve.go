package gather

import (
	"errors"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// An exact quantile over many series would bring every value to the gateway. A sieve (see partial.Sieve) avoids that. Early
// rounds sample the series to find a band of values around the quantile. In the last round, shards send only the values in
// the band, and counts of the rest. This file chooses the first sieve, and moves from each round to the next.

const (
	// A quantile is worth more than one round from leastSiftedValues on. With fewer than leastSiftedSteps, as in a refresh,
	// finding its series again would cost more than their values do.
	leastSiftedValues = 1 << 18
	leastSiftedSteps  = 16
)

// firstSieve returns the sieve for a read's first round, or nil if the read is not a large quantile.
func (g *Gatherer) firstSieve(rd *Read) *partial.Sieve {
	if rd.Leaf.Op != leaf.Quantile {
		return nil
	}
	if s, ok := rd.Bands.Sieve(rd.Grid); ok || rd.Grid.N < leastSiftedSteps {
		return s
	}
	if series, known := g.SeriesOf(rd.Leaf); known && series*int64(rd.Grid.N) < leastSiftedValues {
		return nil
	}
	return partial.NewSieve()
}

// finishSifted finishes the replies to a sieve, or reports that the leaf must be started again with the next one.
func (l *leaves) finishSifted(i int) (again bool, err error) {
	state, a := &l.reads[i], &l.answers[i]
	if state.sieve.Advises() {
		state.sieve, err = state.replies.NextSieve()
	} else if a.Result, err = l.finishReplies(i); errors.Is(err, partial.ErrBand) {
		state.sieve = state.sieve.Retry()
		err = nil
	} else {
		return false, err
	}
	if err != nil {
		return false, err
	}
	if a.Summary != nil {
		state.candidates = append([]*plan.Summary{a.Summary}, state.candidates...)
	}
	return true, nil
}
