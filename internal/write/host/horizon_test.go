package host

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// No uploader runs here, as when the bucket is slow or down.
func TestOldSamplesWaitForTheBucketAndLeaveTheRoomToLiveOnes(t *testing.T) {
	t.Parallel()
	const day, diskSize = 24 * 3600_000, 1 << 30
	var tight atomic.Pointer[Host] // has 100 KiB beyond its reserve and its log
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) {
			if h := tight.Load(); h != nil {
				return Space{Size: diskSize, Free: diskSize/reserveShare + h.log.Size() + 100<<10}, nil
			}
			return Space{Size: diskSize, Free: diskSize / 2}, nil
		}
	})
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor = 30*day, 0 })
	r.write()
	r.host(0).cfg.Store.UseBucket(nil, 7*24*time.Hour)
	var history batch.Builder
	ref := history.Define(labels.FromStrings("__name__", "imported"))
	for at := range int64(50_000) {
		history.Float(ref, day+at, math.Sin(float64(at)))
	}
	send := func(entry []byte) batch.Outcome { return r.send(batch.Frame{{Data: entry}})[0] }
	r.eventually("the history is stored", func() bool { return send(history.Append(nil)).Status == batch.Committed })
	r.eventually("it is in a file", func() bool {
		r.fileAll()
		return r.host(0).cfg.Store.Stats().Samples >= 50_000
	})

	tight.Store(r.host(0))
	r.eventually("old samples wait", func() bool { return send(sampleEntry("old", 2*day)).Cause == causeAwaitsBucket })
	r.eventually("live samples are stored", func() bool { return send(sampleEntry("live", 30*day)).Status == batch.Committed })
	require.Equal(t, causeAwaitsBucket, send(sampleEntry("old", 3*day)).Cause)

	tight.Store(nil)
	r.eventually("old samples are stored", func() bool { return send(sampleEntry("old", 3*day)).Status == batch.Committed })
}
