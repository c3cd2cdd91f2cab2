package summary

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store/storetest"
)

// remoteWorld has retired series whose first day of three is only in the bucket.
func remoteWorld(t *testing.T) (*world, *storetest.Bucket) {
	w, bucket := newWorld(t, 1, Config{}), new(storetest.Bucket)
	for ago := int64(72); ago >= 0; ago-- {
		for i := range 4 {
			w.write(pod(i), w.now()-ago*hour, float64(100-ago))
		}
		if ago == 48 {
			w.shards[0].Offload(bucket, w.now()-47*hour)
		}
	}
	w.shards[0].RetireAll()
	w.shards[0].Flush()
	require.Positive(t, w.shards[0].Remote().Usage().Samples)
	return w, bucket
}

func TestASummaryOfRecentStepsNeverReadsTheBucket(t *testing.T) {
	w, bucket := remoteWorld(t)
	w.write(pod(9), w.now()-60*hour, 1) // It stays live, as after an import.
	w.shards[0].Offload(bucket, w.now()-47*hour)
	w.shards[0].Reopen()
	bucket.OnOpen(func(context.Context) error { return errors.New("it is down") })
	requests := bucket.Requests()
	l := overTime("increase(_[6h])", plateauReach, leaf.Sum)
	id := w.add(l, plan.Window{Step: 5 * minute, Span: hour})
	w.pass(20*minute, 5*minute, func() {})
	w.served(id, l, w.last(hour, 5*minute))
	require.Equal(t, requests, bucket.Requests())
}

func TestASummaryCoversNothingThatItCouldNotRead(t *testing.T) {
	w, bucket := remoteWorld(t)
	object := bucket.Latest.Remote()[0]
	whole := bucket.Bytes(object)
	bucket.Put(object, nil)
	l := overTime("sum_over_time(_[2h])", 2*hour, leaf.Sum)
	id := w.add(l, days(3))
	w.pass(10*minute, 5*minute, func() {})
	require.False(t, w.read(id, l, w.last(70*hour, 10*minute)).whole())
	bucket.Put(object, whole)
	w.pass(10*minute, 5*minute, func() {})
	w.served(id, l, w.last(70*hour, 10*minute))
}
