package otlp

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store/storetest"
)

var seriesOfKind = map[pmetric.MetricType]int{isSum: 1, isHistogram: 4, pmetric.MetricTypeExponentialHistogram: 1}

func TestAWorkersExportAfterAPromotionEndsOnlyItsOwnSeries(t *testing.T) {
	for kind, series := range seriesOfKind {
		for _, first := range []float64{0, 1, 2} {
			r := newReadingRig(t)
			r.cluster.Map().Reached = level.Grown
			r.promote(from(1100, "zone"))
			r.exportWorkers(kind, []float64{0, 1, 2}, 1050, 1070, 1090)
			r.exportWorkers(kind, []float64{first}, 1100)
			r.exportWorkers(kind, []float64{2, 1, 0}, 1110, 1130)
			for at := 1095.0; at < 1400; at += 3 {
				require.Len(t, shownAt(r.stored(), at), 3*series, "a %v at %v, with %v first", kind, at, first)
			}
		}
	}
}

func TestLatePointsOfWorkersEndAtTheirOwnSuccessors(t *testing.T) {
	for kind, series := range seriesOfKind {
		for _, order := range [][]float64{{0, 1, 2}, {2, 0, 1}} {
			r := newReadingRig(t)
			r.cluster.Map().Reached = level.Grown
			r.promote(from(1100, "zone"))
			r.exportWorkers(kind, []float64{0, 1, 2}, 1110, 1130)
			r.exportWorkers(kind, order, 1050, 1070, 1090)
			for at := 1095.5; at < 1400; at++ {
				require.Len(t, shownAt(r.stored(), at), 3*series, "a %v at %v, in the order %v", kind, at, order)
			}
		}
	}
}

func (r *rig) exportGauge(at, value float64) {
	r.send(reading{with(withID + " zone=a"), "", "m", isGauge, nil, 0, at, value})
}

func TestALatePointEndsAtASuccessorThatIsOnlyAMarker(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1100, "zone"))
	r.exportGauge(1107, ended)
	r.exportGauge(1150, 3)
	r.exportGauge(1060, 1)
	r.exportGauge(1080, 2)
	for at, want := range map[float64][]float64{1106: {2}, 1107: nil, 1149: nil, 1150: {3}} {
		require.Equal(t, want, shownAt(r.stored(), at), at)
	}
}

func TestALatePointEndsAtASuccessorThatHasRetired(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1100, "zone"))
	r.exportGauge(1107, 2)
	r.each((*storetest.Shard).RetireAll)
	r.exportGauge(1080, 1)
	require.Equal(t, []float64{1}, shownAt(r.stored(), 1106))
	require.Equal(t, []float64{2}, shownAt(r.stored(), 1107))
}

// offload leaves the samples before some time only in a bucket.
func (r *rig) offload(before int64) {
	bucket := new(storetest.Bucket)
	bucket.Attach(r.store)
	r.each(func(sh *storetest.Shard) {
		sh.RetireAll()
		sh.Offload(bucket, before)
	})
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result {
		return r.shard(id).Entry(storetest.WithEvidence(r.t, r.shard(id).Shard, entry))
	}
}

// shownBeyondHorizon sends a point from each side of a change once the horizon has risen, and returns what a query then finds.
func shownBeyondHorizon(t *testing.T, reached level.Level, horizon int64, times ...float64) []float64 {
	r := newReadingRig(t)
	r.cluster.Map().Reached = reached
	r.promote(from(1100, "zone"))
	r.exportGauge(float64(horizon-500), 0)
	r.exportGauge(float64(horizon-1), 0)
	r.offload(horizon * 1000)
	for _, at := range times {
		r.exportGauge(at, at)
	}
	return shownAt(r.stored(), 1120)
}

func TestARenamedSeriesEndsAtTimesThatOnlyTheBucketHas(t *testing.T) {
	for _, horizon := range []int64{1090, 5000} {
		for _, times := range [][]float64{{1080, 1110}, {1110, 1080}} {
			require.Equal(t, []float64{1110}, shownBeyondHorizon(t, level.Repaired, horizon, times...), "%v, %v", horizon, times)
		}
	}
}

func openIfNot(t *testing.T, name string, shown []float64, want ...float64) {
	var broken error
	if !slices.Equal(shown, want) {
		broken = fmt.Errorf("a query finds %v, and not %v", shown, want)
	}
	knownbug.Open(t, name, broken)
}

func TestKnownARenamedSeriesLingersInTheBucketUntilTheUpgradeIsFinalized(t *testing.T) {
	openIfNot(t, "otlp-old-rename-before-finalize", shownBeyondHorizon(t, level.Grown, 5000, 1110, 1080), 1110)
}

func TestKnownASeriesThatRetiredJustBeforeAChangeIsNotEnded(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1100, "zone"))
	r.exportGauge(1090, 1)
	r.each((*storetest.Shard).RetireAll)
	r.exportGauge(1110, 2)
	openIfNot(t, "otlp-retired-former-lingers", shownAt(r.stored(), 1120), 2)
}

func TestKnownAWorkersLatePointCanEndAtAnothersSuccessor(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1100, "zone"))
	r.exportWorkers(isSum, []float64{0, 1}, 1050, 1070)
	r.exportWorkers(isSum, []float64{1}, 1100)
	r.exportWorkers(isSum, []float64{0}, 1090)
	openIfNot(t, "otlp-late-worker-ends-early", shownAt(r.stored(), 1105), 1090, 2100)
}
