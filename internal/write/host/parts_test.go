package host

import (
	"math"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

func TestALargeUpkeepIsLoggedInPartsAsFarAsTheLevelAllows(t *testing.T) {
	t.Parallel()
	const series = 3 * store.RetiredAtOnce
	r := healthyRig(t, 1, 1)
	h := r.host(0)
	s := h.slots.find(0)
	var b batch.Builder
	for i := range series {
		b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", strconv.Itoa(i))), 1, 1)
	}
	var out batch.Outcome
	r.eventually("the series are defined", func() bool {
		out = r.send(batch.Frame{{Data: b.Append(nil)}})[0]
		return out.Status == batch.Committed
	})
	sh := s.held.Load()
	entriesFor := func(u batch.Upkeep) uint64 {
		before := sh.Position().Index
		u.Floor = math.MinInt64
		if h.maybeLogInParts(r.control.Map(), s, sh, &u) {
			r.eventually("the parts are logged", func() bool { return !s.sweeper.inParts.Load() })
		}
		return sh.Position().Index - before
	}
	require.Zero(t, entriesFor(batch.Upkeep{Sweep: 1}), "0.5.0 cannot read a part of a sweep")

	var ended []batch.Ending
	for _, ref := range out.Result.Refs[:store.RetiredAtOnce+1] {
		ended = append(ended, batch.Ending{Ref: ref, Newest: 1})
	}
	require.GreaterOrEqual(t, entriesFor(batch.Upkeep{Ended: ended}), uint64(2))
	require.EqualValues(t, 1+series-len(ended), sh.Usage().Series)
	require.Zero(t, h.unretired.Load())

	r.control.edit(useKeys)
	entriesFor(batch.Upkeep{Sweep: 1})
	entriesFor(batch.Upkeep{Sweep: 2})
	require.GreaterOrEqual(t, entriesFor(batch.Upkeep{Sweep: 3}), uint64(2))
	require.Zero(t, sh.Usage().Series)
}
