package store_test

import (
	"cmp"
	"flag"
	"os"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/storetest"
)

var (
	ticksDealt   = flag.Bool("ticks-dealt", false, "define series as the queues bring them, and not source by source as a load does")
	ticksProfile = flag.String("ticks-profile", "", "a file for the CPU profile of the timed part")
)

const tickMillis = 30

type tickSample struct {
	tick, shard int32
	hash        uint64
	t           int64
	v           float64
	lset        labels.Labels // only for a series' first
}

// estateTicks returns the samples that the estate's queues send in some time, in the order of their ticks and shards.
func estateTicks(t *testing.T, layout placement.Layout, d time.Duration) (samples []tickSample) {
	e, err := estate.New(estate.Config{Seed: *estateSeed, Scale: *estateScale})
	require.NoError(t, err)
	from, shards := time.Now().UnixMilli(), map[uint64]int32{}
	var builder labels.ScratchBuilder
	for q := range e.Queues() {
		for after := from; after < from+d.Milliseconds(); {
			through, full := e.Queue(q).Next(after)
			body, _ := e.Queue(q).Request(after, through)
			after = through
			raw, err := snappy.Decode(nil, body)
			require.NoError(t, err)
			var req prompb.WriteRequest
			require.NoError(t, req.Unmarshal(raw))
			for _, series := range req.Timeseries {
				lset := series.ToLabels(&builder, nil)
				s := tickSample{tick: int32((full - from) / tickMillis), hash: lset.Hash(), t: series.Samples[0].Timestamp, v: series.Samples[0].Value}
				var known bool
				if s.shard, known = shards[s.hash]; !known {
					s.shard, s.lset = int32(layout.ShardOf(lset)), lset
					shards[s.hash] = s.shard
				}
				samples = append(samples, s)
			}
		}
	}
	slices.SortStableFunc(samples, func(a, b tickSample) int { return cmp.Or(cmp.Compare(a.tick, b.tick), cmp.Compare(a.shard, b.shard)) })
	return samples
}

// tickCopy is one copy of all shards, and its way of applying entries.
type tickCopy struct {
	name     string
	rests    bool
	together bool

	shards  []*storetest.Shard
	pending [][][]byte
	took    time.Duration
}

func (c *tickCopy) apply(t *testing.T, id int) {
	sh, entries := c.shards[id], c.pending[id]
	c.pending[id] = entries[:0]
	pos := sh.Position()
	if c.together && len(entries) > 1 {
		ok, err := sh.ApplyTogether(cluster.Position{Epoch: pos.Epoch, Index: pos.Index + uint64(len(entries))}, entries)
		require.True(t, ok && err == nil)
		return
	}
	for _, entry := range entries {
		pos.Index++
		if err := sh.Apply(pos, entry, nil); err != nil {
			t.Fatal(err)
		}
	}
}

// TestWhatTheEstatesTicksCost is a benchmark. With a shard for each 100,000 series, its entries are those of the whole estate.
func TestWhatTheEstatesTicksCost(t *testing.T) {
	if *estateScale == 0 {
		t.Skip("needs -estate-scale, such as 0.03 with -estate-shards 32")
	}
	const warmUp, timed, ticksOfRest = 130 * time.Second, 60 * time.Second, 1000 / tickMillis
	layout := placement.Default()
	layout.Shards = *estateShards
	samples := estateTicks(t, layout, warmUp+timed)
	copies := []*tickCopy{{name: "as they come"}, {name: "after a rest", rests: true}, {name: "together", rests: true, together: true}}
	for _, c := range copies {
		s := storetest.NewStore(t)
		for id := range layout.Shards {
			c.shards = append(c.shards, storetest.Open(t, s, cluster.ShardID(id)))
		}
		c.pending = make([][][]byte, layout.Shards)
	}
	refs := defineTicks(t, samples, copies)

	var p batch.Packer
	counted, isTimed := 0, false
	for len(samples) > 0 {
		tick := samples[0].tick
		if !isTimed && int64(tick)*tickMillis >= warmUp.Milliseconds() {
			isTimed, counted = true, 0
			for _, c := range copies {
				c.took = 0
			}
			defer profileTo(t, *ticksProfile)()
		}
		for len(samples) > 0 && samples[0].tick == tick {
			var floats []batch.Float
			shard := samples[0].shard
			for ; len(samples) > 0 && samples[0].tick == tick && samples[0].shard == shard; samples = samples[1:] {
				floats = append(floats, batch.Float{Ref: refs[samples[0].hash], T: samples[0].t, V: samples[0].v})
			}
			p.Reset()
			p.Floats(floats)
			counted += len(floats)
			for _, c := range copies {
				c.pending[shard] = append(c.pending[shard], batch.Stamp{}.Append(nil, p.Append(nil)))
			}
		}
		for _, c := range copies {
			evictCache()
			c.took += threadTime(t, func() {
				for id := range c.shards {
					if !c.rests || (int(tick)+id)%ticksOfRest == 0 {
						c.apply(t, id)
					}
				}
			})
		}
	}
	for _, c := range copies {
		t.Logf("%-14s %d ns a sample", c.name, int(c.took)/counted)
	}
}

// defineTicks defines all series in each copy, with no sample.
func defineTicks(t *testing.T, samples []tickSample, copies []*tickCopy) map[uint64]batch.Ref {
	firsts := slices.DeleteFunc(slices.Clone(samples), func(s tickSample) bool { return s.lset.IsEmpty() })
	slices.SortStableFunc(firsts, func(a, b tickSample) int {
		if *ticksDealt || a.shard != b.shard {
			return cmp.Compare(a.shard, b.shard)
		}
		return cmp.Or(cmp.Compare(a.t, b.t), labels.Compare(a.lset, b.lset))
	})
	refs, series := make(map[uint64]batch.Ref, len(firsts)), len(firsts)
	var took time.Duration
	for len(firsts) > 0 {
		var b batch.Builder
		n := 0
		for ; n < min(len(firsts), 100) && firsts[n].shard == firsts[0].shard; n++ {
			b.Float(b.Define(firsts[n].lset), firsts[n].t-60_000, firsts[n].v)
		}
		entry := b.Append(nil)
		for _, c := range copies {
			var res batch.Result
			took += threadTime(t, func() { res = c.shards[firsts[0].shard].Entry(entry) })
			for i, ref := range res.Refs {
				refs[firsts[i].hash] = ref
			}
		}
		firsts = firsts[n:]
	}
	t.Logf("%d series: %d ns for each, with its first sample", series, int(took)/len(copies)/series)
	return refs
}

// otherWork is twice the second-level cache.
var otherWork [2 << 20]byte

// evictCache stands for the other shards of a real node.
func evictCache() {
	for i := 0; i < len(otherWork); i += 64 {
		otherWork[i]++
	}
}

func profileTo(t *testing.T, path string) (stop func()) {
	if path == "" {
		return func() {}
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	require.NoError(t, pprof.StartCPUProfile(file))
	return func() {
		pprof.StopCPUProfile()
		require.NoError(t, file.Close())
	}
}
