package store_test

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/wire"
)

// A dimension readies a shard for input of size n, and returns what applies that input.
type dimension func(t *testing.T, sh *storetest.Shard, n int) (apply func())

const grownAt = 1_700_000_000_000

func numbered(label string, i int) labels.Labels {
	base := labels.FromStrings("__name__", "m_bucket", "instance", "i", "job", "j", batch.ScopeNameLabel, "s")
	return labels.NewBuilder(base).Set(label, strconv.Itoa(i)).Labels()
}

func asReplica(lset labels.Labels, replica int) labels.Labels {
	return labels.NewBuilder(lset).Set(batch.StreamLabel, strconv.Itoa(replica)).Labels()
}

// An item adds the i-th part of a write.
type item func(b *batch.Builder, i int)

func entryOfItems(n int, add item) []byte {
	var b batch.Builder
	for i := range n {
		add(&b, i)
	}
	stamped := batch.Stamp{MetadataCapacity: int64(50 * n)}.Append(nil, b.Append(nil))
	return batch.ExemplarRoom{Capacity: int64(50 * n), ByTenant: true}.Append(stamped) // Neither has room for all.
}

// writes is one entry of n items for each of its arguments.
func writes(entries ...item) dimension {
	return func(_ *testing.T, sh *storetest.Shard, n int) func() {
		var built [][]byte
		for _, add := range entries {
			built = append(built, entryOfItems(n, add))
		}
		return func() {
			for _, entry := range built {
				sh.Entry(entry)
			}
		}
	}
}

// onSeries is one entry for a shard that has n series.
func onSeries(entry func(refs []batch.Ref) []byte) dimension {
	return func(_ *testing.T, sh *storetest.Shard, n int) func() {
		built := entry(sh.Entry(entryOfItems(n, seriesBy("pod", 0))).Refs)
		return func() { sh.Entry(built) }
	}
}

func seriesBy(label string, after int64) item {
	return func(b *batch.Builder, i int) { b.Float(b.Define(numbered(label, i)), grownAt+after, 1) }
}

func samplesEvery(step int64) item {
	return func(b *batch.Builder, i int) {
		b.Float(b.Define(numbered("pod", 0)), grownAt+int64(i)*step, float64(i))
	}
}

func streamsBy(label string, replica int, after int64, v float64) item {
	return func(b *batch.Builder, i int) {
		b.Float(b.Define(asReplica(numbered(label, i), replica)), grownAt+after, v)
	}
}

func claimedBy(claim func(i int) batch.Claim, add item) item {
	return func(b *batch.Builder, i int) {
		b.From(batch.Sender{Claim: new(claim(i))})
		add(b, i)
	}
}

func ofTenantNumber(i int) string { return fmt.Sprintf("__tenant__/t%d/m", i) }

func plainDimensions() map[string]dimension {
	histogramsEvery := func(step int64) item {
		return func(b *batch.Builder, i int) {
			h := &histogram.FloatHistogram{Count: 1, PositiveSpans: []histogram.Span{{Offset: int32(i), Length: 1}}, PositiveBuckets: []float64{1}, Schema: 8}
			b.Histogram(b.Define(numbered("pod", 0)), grownAt+int64(i)*step, nil, h)
		}
	}
	exemplars := func(series func(i int) labels.Labels, step int64) item {
		return func(b *batch.Builder, i int) {
			e := exemplar.Exemplar{T: grownAt + int64(i)*step, Labels: labels.FromStrings("trace_id", strconv.Itoa(i))}
			b.Exemplars(exemplar.Series{Labels: series(i), Records: exemplar.Records{}.Append(e, 0)})
		}
	}
	oneSeries := func(int) labels.Labels { return numbered("pod", 0) }
	descriptions := func(name func(i int) string) item {
		return func(b *batch.Builder, i int) {
			b.Metadata(name(i), metadata.Metadata{Type: "gauge", Help: strconv.Itoa(i)})
		}
	}
	return map[string]dimension{
		"series":      writes(seriesBy("pod", 0)),
		"metrics":     writes(seriesBy("__name__", 0)),
		"instances":   writes(seriesBy("instance", 0)),
		"jobs":        writes(seriesBy("job", 0)),
		"buckets":     writes(seriesBy("le", 0), seriesBy("le", 15_000)),
		"label names": writes(func(b *batch.Builder, i int) { seriesBy(fmt.Sprint("l", i), 0)(b, i) }),
		"tenants": writes(func(b *batch.Builder, i int) {
			b.Float(b.Define(labels.FromStrings("__name__", ofTenantNumber(i))), grownAt, 1)
		}),
		"samples":            writes(samplesEvery(1000)),
		"late samples":       writes(samplesEvery(-1000)),
		"samples between":    writes(samplesEvery(1000), samplesEvery(999), samplesEvery(1000)),
		"histograms":         writes(histogramsEvery(1000)),
		"late histograms":    writes(histogramsEvery(-1000)),
		"histograms between": writes(histogramsEvery(1000), histogramsEvery(999), histogramsEvery(1000)),

		"descriptions":               writes(descriptions(strconv.Itoa)),
		"descriptions of one family": writes(descriptions(func(int) string { return "m" })),
		"descriptions of tenants":    writes(descriptions(strconv.Itoa), descriptions(ofTenantNumber)),
		"exemplars":                  writes(exemplars(oneSeries, 1000)),
		"late exemplars":             writes(exemplars(oneSeries, -1000)),
		"exemplars at one time":      writes(exemplars(oneSeries, 0)),
		"exemplars of series":        writes(exemplars(func(i int) labels.Labels { return numbered("pod", i) }, 1)),
		"exemplars of tenants":       writes(exemplars(func(i int) labels.Labels { return labels.FromStrings("__name__", ofTenantNumber(i)) }, 1)),

		"pairs' series":  writes(streamsBy("path", 0, 0, 1), streamsBy("path", 1, 5000, 1), streamsBy("path", 0, 15_000, 1)),
		"pairs' buckets": writes(streamsBy("le", 0, 0, 1), streamsBy("le", 1, 5000, 1), streamsBy("le", 0, 15_000, 1)),
		"pairs' replacements": writes(streamsBy("path", 0, 0, 1), streamsBy("path", 1, 5000, 1), streamsBy("route", 0, 15_000, 1),
			streamsBy("path", 0, 15_000, math.Float64frombits(value.StaleNaN))),
		"replicas":             writes(func(b *batch.Builder, i int) { streamsBy("pod", i, int64(i), 1)(b, 0) }),
		"replicas and buckets": writes(func(b *batch.Builder, i int) { streamsBy("le", i, 0, 1)(b, i) }),
		"a pair's backlog": writes(func(b *batch.Builder, i int) { streamsBy("pod", 1, int64(i)*15_000, 1)(b, 0) },
			func(b *batch.Builder, i int) { streamsBy("pod", 0, int64(i)*15_000+5000, 1)(b, 0) }),
	}
}

func claimDimensions() map[string]dimension {
	process := func(i int) batch.Claim {
		return batch.Claim{Mended: true, Traits: batch.Anonymous | batch.TrueStart, Start: int64(grownAt-1e6+i) * 1e6}
	}
	oneProcess := func(int) batch.Claim { return process(0) }
	return map[string]dimension{
		"claimed series": writes(claimedBy(oneProcess, seriesBy("pod", 0))),
		"processes":      writes(claimedBy(process, samplesEvery(1000))),
		"late processes": writes(claimedBy(process, samplesEvery(-1))),
		"variants":       writes(claimedBy(func(i int) batch.Claim { return batch.Claim{Mended: true, Variant: uint32(i + 1)} }, samplesEvery(1000))),
		"doubts":         writes(samplesEvery(600_000), claimedBy(func(int) batch.Claim { return batch.Claim{Act: batch.Doubt, Mended: true} }, samplesEvery(600_000))),
		"history": writes(func(b *batch.Builder, i int) {
			b.From(batch.Sender{Replica: batch.History})
			samplesEvery(-1000)(b, i)
		}),
		"former names": writes(seriesBy("pod", 0), func(b *batch.Builder, i int) {
			claim, v := batch.EndOfFormer(numbered("pod", i), 0)
			b.From(batch.Sender{Claim: claim})
			b.Float(0, grownAt+1000, v)
		}),
		"versions": writes(claimedBy(oneProcess, seriesBy(batch.ScopeVersionLabel, 0)), func(b *batch.Builder, i int) {
			claim := batch.Claim{Act: batch.EndOtherVersions, Mended: true, Start: (grownAt + 1000) * 1e6, Labels: numbered(batch.ScopeVersionLabel, i)}
			b.From(batch.Sender{Claim: &claim})
			b.Float(0, grownAt+60_000, 0)
		}),
	}
}

func overlappingSelectors(count int) dimension {
	d := batch.Deletion{MaxT: math.MaxInt64}
	for i := range count {
		d.Selectors = append(d.Selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "pod", strconv.Itoa(i))})
	}
	return onSeries(func([]batch.Ref) []byte { return d.Append(nil) })
}

func packedFloats() dimension {
	return onSeries(func(refs []batch.Ref) []byte {
		var p batch.Packer
		for _, ref := range refs {
			p.Float(ref, grownAt+1000, 1)
		}
		return p.Append(nil)
	})
}

// dimensionsByKind is by an entry's second byte. The stamp of kind 6 is on every write.
func dimensionsByKind() map[byte]map[string]dimension {
	return map[byte]map[string]dimension{
		0: plainDimensions(),
		1: {"swept series": func(_ *testing.T, sh *storetest.Shard, n int) func() {
			sh.Entry(entryOfItems(n, seriesBy("pod", 0)))
			return sh.RetireAll
		}},
		2: claimDimensions(),
		3: {
			"deleted series": overlappingSelectors(1),
			"selectors":      func(t *testing.T, sh *storetest.Shard, n int) func() { return overlappingSelectors(n/10)(t, sh, 100) },
		},
		4: {"news": onSeries(func(refs []batch.Ref) []byte {
			var pods []placement.Pod
			for i := range refs {
				pods = append(pods, placement.NewsOf(numbered("pod", i))[0])
			}
			return batch.News(pods)
		})},
		5: {"endings": onSeries(func(refs []batch.Ref) []byte {
			var u batch.Upkeep
			for _, ref := range refs {
				u.Ended = append(u.Ended, batch.Ending{Ref: ref, Newest: grownAt})
			}
			return u.Append(nil)
		})},
		6:  {},
		24: {"packed floats": packedFloats()},
		15: {"registers": onSeries(func(refs []batch.Ref) []byte {
			var puts []register.Put
			for i := range slices.Backward(refs) {
				puts = append(puts, register.Put{Register: register.Register{Key: strconv.Itoa(i), Version: 1, Value: []byte("v")}})
			}
			return batch.Registers(puts)
		})},
		20: {"moved series": func(t *testing.T, sh *storetest.Shard, n int) func() {
			shards := []*storetest.Shard{sh, storetest.Open(t, sh.Store, 1)}
			mover := storetest.Mover{
				Shard:     func(id cluster.ShardID) *storetest.Shard { return shards[id] },
				Directory: cluster.NewDirectory(placement.Layout{Shards: 2, Spread: 1}),
			}
			home, _ := mover.Directory.ShardOf(labels.FromStrings("__name__", "m"))
			shards[home].Entry(entryOfItems(n, func(b *batch.Builder, i int) {
				b.Float(b.Define(labels.FromStrings("__name__", "m", "path", strconv.Itoa(i))), grownAt, 1)
			}))
			return func() { mover.Widen("m", placement.Shape{Bands: 1, Rows: 1}, []cluster.ShardID{1 - home}) }
		}},
	}
}

func TestEveryKindOfEntryHasItsDimensions(t *testing.T) {
	dimensions, version := dimensionsByKind(), batch.Sweep(0)[0]
	for kind := range 256 {
		_, err := batch.Check([]byte{version, byte(kind)})
		_, listed := dimensions[byte(kind)]
		require.Equal(t, !errors.Is(err, wire.ErrVersion), listed, "kind %d", kind)
	}
}

func (grow dimension) allocated(t *testing.T, n int) uint64 {
	apply := grow(t, storetest.New(t), n)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	apply()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestTenTimesTheEntryAllocatesAboutTenTimesAsMuch(t *testing.T) {
	for _, dimensions := range dimensionsByKind() {
		for name, grow := range dimensions {
			t.Run(name, func(t *testing.T) {
				require.Less(t, grow.allocated(t, 3000), 25*grow.allocated(t, 300)+1<<20)
			})
		}
	}
}

func TestSelectorsThatOverlapKeepEachSeriesOnce(t *testing.T) {
	const series = 10_000
	require.Less(t, overlappingSelectors(50).allocated(t, series), 12*overlappingSelectors(1).allocated(t, series), "each pass has garbage, but keeps no keys")
}
