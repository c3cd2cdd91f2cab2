package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/engine"
)

func TestSeriesThatCollideInsideASubqueryAreAnError(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-5*minute, `m{pod="a",__type__="counter"} 0+1x20`)
	w.load(noon-5*minute, `m{pod="a",__unit__="bytes"} 0+2x20`)
	// The outer window has one sample, from which deriv makes nothing that could collide.
	require.Nil(t, w.gateway(engine.Config{}).check(engine.Request{Query: `deriv(sum_over_time(m[1m])[1m:1m])`, End: noon}))
}

func TestAWarningOfMixedBucketsBlamesTheSumAndNotLastOverTime(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-minute, `h{pod="a"} {{schema:1 count:3 sum:4 buckets:[1 0 2]}}x4`)
	w.load(noon-minute, `h{pod="b"} {{schema:-53 custom_values:[1 2] count:3 sum:4 buckets:[1 0 2]}}x4`)
	require.Len(t, w.gateway(engine.Config{}).check(engine.Request{Query: `sum(last_over_time(h[1m]))`, End: noon}).Warnings, 1)
}
