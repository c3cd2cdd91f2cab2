package moves_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/wire"
)

var seeds = flag.Uint64("seeds", 2, "number of seeds for each random test")

func named(name string) labels.Labels { return labels.FromStrings("__name__", name) }

func processOf(start int64) batch.Sender {
	return batch.Sender{Claim: &batch.Claim{Traits: batch.Anonymous | batch.TrueStart, Start: start}}
}

// moving is a cluster of shards with one copy each, and a twin: one shard that gets the same writes, and from which nothing moves.
type moving struct {
	t         *testing.T
	shards    []*storetest.Shard
	twin      *storetest.Shard
	directory cluster.Directory
	parts     int
	// between runs before each call of a driver.
	between func(widen.Call)
}

func newMoving(t *testing.T) *moving {
	c := &moving{t: t, twin: storetest.New(t), directory: cluster.NewDirectory(placement.Layout{Shards: 7, Spread: 2})}
	st := storetest.NewStore(t)
	for id := range cluster.ShardID(7) {
		c.shards = append(c.shards, storetest.Open(t, st, id))
	}
	c.between = func(widen.Call) {}
	return c
}

// write routes what fill adds for one series, and requires the twin's result.
func (c *moving) write(lset labels.Labels, fill func(*batch.Builder)) {
	shard, pins := c.directory.ShardOf(lset)
	res := c.shards[shard].Write(func(b *batch.Builder) {
		for _, pin := range pins {
			b.Pin(pin)
		}
		fill(b)
	})
	require.Equal(c.t, widen.Proceed, res.Verdict)
	require.Equal(c.t, c.twin.Write(fill).Rejects, res.Rejects, lset)
}

func (c *moving) send(r storetest.Request) {
	for _, s := range r.Samples {
		c.write(s.Stream(), func(b *batch.Builder) {
			if s.Native {
				b.Histogram(b.Define(s.Stream()), s.T, nil, s.Histogram())
			} else {
				b.Float(b.Define(s.Stream()), s.T, s.V)
			}
		})
	}
}

func (c *moving) append(lset labels.Labels, t int64) {
	c.send(storetest.Request{Samples: []storetest.Sample{{Labels: lset, T: t, V: float64(t)}}})
}

func (c *moving) step(shard cluster.ShardID, e widen.Entry) widen.Result {
	return c.shards[shard].Entry(batch.Step(e)).Step
}

// plan starts a move to three shards that do not hold the metric.
func (c *moving) plan(metric string) *widen.Move {
	sources := c.directory.Route(cluster.Whole(metric)).Shards
	free := slices.DeleteFunc(c.directory.Route(nil).Shards, func(id cluster.ShardID) bool { return slices.Contains(sources, id) })
	shape := placement.Shape{Bands: 1, Rows: 2, Splits: []placement.Split{placement.SplitOf("", "1", 1)}}
	e, err := widen.PlanOf(c.directory, metric, shape, free[:3])
	require.NoError(c.t, err)
	require.True(c.t, c.step(e.Move.Coordinator(), e).OK)
	return c.shards[e.Move.Coordinator()].Moves().Moves()[0]
}

// drive takes a move to its end, and reports whether it was decided.
func (c *moving) drive(m *widen.Move) bool {
	d := widen.NewDriver(m.Coordinator())
	for {
		calls := d.Calls(c.shards[m.Coordinator()].Moves(), c.directory, 0)
		if len(calls) == 0 {
			break
		}
		for _, call := range calls {
			c.between(call)
			d.Done(call, c.serve(call))
		}
	}
	c.directory = c.directory.Learn(c.shards[m.Coordinator()].Moves().Grids())
	g := c.directory.GridOf(m.To.Metric)
	return g != nil && g.Version == m.To.Version
}

func (c *moving) serve(call widen.Call) widen.Result {
	switch call.Action {
	case widen.Warm:
		return widen.Result{OK: true}
	case widen.Append:
		if call.Entry.Step == widen.Decide && c.directory.Lacks(call.Move.To) {
			require.Equal(c.t, c.tally(call.Move.Sources, call.Entry.Metric), c.tally(call.Move.To.Shards, call.Entry.Metric))
		}
		return c.step(call.Shard, call.Entry)
	}
	slice, err := c.shards[call.Shard].NextSlice(call.Entry.Metric, call.Entry.From)
	require.NoError(c.t, err)
	load, ok := slice.NextLoad(call, slice.Before)
	if !ok {
		return widen.Result{}
	}
	cell := slices.Index(call.Move.To.Shards, call.Target)
	samples, err := slice.Copy(load.To, call.Move.To.Shape, []int{cell}, func(samples [][]byte) error {
		c.parts++
		part := load
		part.To = part.From
		part.To.Part = uint64(c.parts)
		part.Samples = samples[0]
		require.Equal(c.t, part.To, c.step(call.Target, part).Cursors[0])
		load.From = part.To
		return nil
	})
	require.NoError(c.t, err)
	load.Samples = samples[0]
	return c.step(call.Target, load)
}

// tally counts a metric's samples as an audit does.
func (c *moving) tally(shards []cluster.ShardID, metric string) (total widen.Tally) {
	for _, id := range shards {
		one, err := c.shards[id].Count(c.t.Context(), metric, 0, 1<<50)
		require.NoError(c.t, err)
		total.Merge(&one)
	}
	return total
}

// free does what primaries and the background do after a Release.
func (c *moving) free() {
	for _, sh := range c.shards {
		for shedding := sh.Shedding(); len(shedding) > 0; shedding = sh.Shedding() {
			c.step(sh.ID, widen.Entry{Step: widen.Shed, Metric: shedding[0]})
		}
		sh.Flush()
		require.NoError(c.t, sh.Compact())
	}
}

// addContents describes what a selector finds in a shard, by series.
func addContents(t *testing.T, all map[string]string, sh *storetest.Shard, ms []*labels.Matcher) {
	series, err := sh.Select(nil, ms, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	for _, s := range series {
		var got store.Samples
		require.NoError(t, sh.Load(s, math.MinInt64, math.MaxInt64, &got))
		if len(got.T) > 0 {
			require.NotContains(t, all, s.Labels().String(), "a series is on two shards")
			bits := make([]uint64, len(got.V)) // A stale marker prints as any NaN does.
			for i, v := range got.V {
				bits[i] = math.Float64bits(v)
			}
			all[s.Labels().String()] = fmt.Sprint(got.T, bits, got.H)
		}
	}
	for s := range sh.Exemplars([][]*labels.Matcher{ms}, math.MinInt64, math.MaxInt64) {
		all["exemplars of "+s.Labels.String()] += string(s.Records)
	}
	for _, f := range sh.Suspects(nil, ms, math.MinInt64, math.MaxInt64) {
		all[fmt.Sprint("suspicion of ", f.Metric, f.Sender)] = ""
	}
}

// requireSame compares what is shown, and every stream, with the twin's.
func (c *moving) requireSame() {
	for _, ms := range [][]*labels.Matcher{nil, {batch.EveryStream()}} {
		want, got := map[string]string{}, map[string]string{}
		addContents(c.t, want, c.twin, ms)
		route := c.directory.Route(ms)
		for _, id := range route.Shards {
			a := c.shards[id].AdmitRead(route.Pins(id), ms)
			require.Equal(c.t, widen.Proceed, a.Verdict)
			addContents(c.t, got, c.shards[id], moves.Hiding(ms, a.Hidden))
		}
		require.Equal(c.t, slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got)))
		for series := range want {
			require.Equal(c.t, want[series], got[series], series)
		}
	}
}

// takesWrites reports whether no source is frozen yet when a call is due.
func (c *moving) takesWrites(call widen.Call) bool {
	return !slices.ContainsFunc(call.Move.Sources, func(id cluster.ShardID) bool {
		return c.shards[id].Moves().AdmitRef(call.Move.To.Metric) != widen.Proceed
	})
}

func ofInstance(metric string, instance int) labels.Labels {
	return labels.FromStrings("__name__", metric, "instance", strconv.Itoa(instance))
}

func hoursAgo(hours int) int64 { return time.Now().Add(-time.Duration(hours) * time.Hour).UnixMilli() }

func TestMovesKeepWhatPairsSendMeanwhile(t *testing.T) { testMovesOfPairs(t, false) }

func TestMetricsMoveOutOfRemoteFilesAndIntoThem(t *testing.T) {
	suite.Large(t)
	testMovesOfPairs(t, true)
}

func testMovesOfPairs(t *testing.T, offloads bool) {
	for seed := range max(*seeds, suite.Size[uint64](2, 6)) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			c := newMoving(t)
			requests := storetest.RandomReplicas(rng, storetest.Scrapes{
				Replicas: [][]string{{"a", "b"}, {""}, {"", "b"}}[seed%3], Targets: 5, Start: hoursAgo(5), Interval: 60_000, Count: 200, FaultOneIn: 40,
			})
			sendSome := func(most int) {
				for n := rng.IntN(most); n > 0 && len(requests) > 0; n-- {
					c.send(requests[0])
					requests = requests[1:]
				}
			}
			bucket, latest := new(storetest.Bucket), map[cluster.ShardID]*remote.Inventory{}
			c.between = func(call widen.Call) {
				if c.takesWrites(call) {
					sendSome(8)
				}
				if offloads && rng.IntN(8) == 0 {
					sh := c.shards[rng.IntN(len(c.shards))]
					bucket.Latest = latest[sh.ID]
					sh.Offload(bucket, hoursAgo(0))
					latest[sh.ID] = bucket.Latest
				}
				switch sh := c.shards[rng.IntN(len(c.shards))]; rng.IntN(60) {
				case 0:
					sh.Reopen() // which loses its tap
				case 1:
					sh.RetireAll()
				case 2:
					sh.Flush()
				}
			}
			for range 8 { // So metrics come back to shards that still have some of them.
				sendSome(300)
				require.True(t, c.drive(c.plan([]string{"wait_bucket", "size", "up"}[rng.IntN(3)])))
				c.requireSame()
				if rng.IntN(2) == 0 {
					c.free()
					c.requireSame()
				}
			}
		})
	}
}

func TestALargeSliceComesInParts(t *testing.T) {
	c := newMoving(t)
	start := hoursAgo(1)
	for instance := range 3 {
		lset := ofInstance("m", instance)
		c.write(lset, func(b *batch.Builder) {
			ref := b.Define(lset)
			for i := range int64(150_000) {
				b.Float(ref, start+i, float64(i)/7)
			}
		})
	}
	c.append(ofInstance("m", 4), 1000) // in 1970
	require.True(t, c.drive(c.plan("m")))
	require.Greater(t, c.parts, 3)
	c.requireSame()
}

// Series have from one sample to thousands in a slice, so some go packed, some plain and some both ways.
// The tap has only the keys of what was written, and the store finds only a live series by its key.
func TestSeriesThatRetireBetweenTwoCopiesMoveWithTheirLastSamples(t *testing.T) {
	c, at := newMoving(t), hoursAgo(1)
	scrape := func() {
		at += 15_000
		for i := range 12 {
			c.append(ofInstance("m", i), at)
			c.append(labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i), "born", strconv.FormatInt(at, 10)), at)
		}
	}
	scrape()
	c.between = func(call widen.Call) {
		if call.Action == widen.Copy && c.takesWrites(call) {
			scrape()
			c.shards[call.Shard].RetireAll()
		}
	}
	require.True(t, c.drive(c.plan("m")))
	c.requireSame()
}

func TestOddFloatsMoveBitForBit(t *testing.T) {
	odd := []float64{math.Float64frombits(value.StaleNaN), math.NaN(), math.Copysign(0, -1), math.Inf(1), 1 << 53, -1 << 63, math.MaxFloat64, 5e-324}
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(seed, 2))
		c := newMoving(t)
		writeRun := func() {
			lset := ofInstance("m", rng.IntN(40))
			var run []batch.Float
			at, gap, v := hoursAgo(6)+rng.Int64N(3600_000), 1+rng.Int64N(2000), 0.0
			for range 1 << rng.IntN(14) {
				at += gap + rng.Int64N(2)*rng.Int64N(300)
				v += float64(rng.IntN(1000)) / float64(1+9*(gap%2))
				run = append(run, batch.Float{T: at, V: v})
				if rng.IntN(50) == 0 {
					run[len(run)-1].V = odd[rng.IntN(len(odd))]
				}
			}
			c.write(lset, func(b *batch.Builder) {
				ref := b.Define(lset)
				for _, f := range run {
					b.Float(ref, f.T, f.V)
				}
			})
		}
		for range 300 {
			writeRun()
		}
		late := 20
		c.between = func(call widen.Call) {
			if c.takesWrites(call) && late > 0 {
				late--
				writeRun()
			}
		}
		require.True(t, c.drive(c.plan("m")), "seed %d", seed)
		c.requireSame()
	}
}

func TestOTLPStateAndExemplarsMove(t *testing.T) {
	for _, losesTaps := range []bool{false, true} {
		c := newMoving(t)
		now := hoursAgo(1)
		instances := 0
		offer := func(instance int, start int64) {
			lset := ofInstance("m", instance)
			now++
			c.write(lset, func(b *batch.Builder) {
				b.From(processOf(start))
				b.Float(b.Define(lset), now, 1)
				b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records(nil).Append(exemplar.Exemplar{T: now, V: 1}, 0)})
			})
		}
		c.between = func(call widen.Call) {
			if !c.takesWrites(call) {
				return
			}
			if losesTaps {
				c.shards[call.Shard].Reopen()
			}
			lset := ofInstance("m", instances)
			offer(instances, 1e9)
			c.write(lset, func(b *batch.Builder) {
				b.From(batch.Sender{Claim: &batch.Claim{Act: batch.Doubt}})
				b.Float(b.Define(lset), now, 0)
			})
			if instances%3 == 2 { // No entry spells out this stale marker.
				former := ofInstance("m", instances-2)
				c.write(former, func(b *batch.Builder) {
					claim, v := batch.EndOfFormer(former, 0)
					b.From(batch.Sender{Claim: claim})
					b.Float(0, now, v)
				})
			}
			instances++
		}
		require.True(t, c.drive(c.plan("m")))
		c.requireSame()
		for instance := range instances {
			offer(instance, 2e9) // The twin turns this process away.
		}
		c.requireSame()
	}
}

func TestWritesWaitOrAreRedirectedOneByOne(t *testing.T) {
	c := newMoving(t)
	lset, now := ofInstance("m", 0), hoursAgo(1)
	shard, _ := c.directory.ShardOf(lset)
	source := c.shards[shard]
	ref := source.Append(lset, now, 1).Refs[0]
	write := func() batch.Result {
		now++
		return source.Write(func(b *batch.Builder) {
			b.Float(ref, now, 1)
			b.Float(b.Define(lset), now, 1)
			b.Float(b.Define(named("other")), now, 1)
			b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records(nil).Append(exemplar.Exemplar{T: now}, 0)})
		})
	}
	deletion := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	deleteAll := func() batch.Result { return source.Entry(batch.Stamp{}.Append(nil, deletion.Append(nil))) }
	m := c.plan("m")
	c.between = func(call widen.Call) {
		if call.Entry.Step == widen.Decide {
			res := write()
			require.Equal(t, []batch.Reject{{Index: 0, Cause: batch.Moving}, {Index: 1, Cause: batch.Moving}}, res.Rejects)
			require.Equal(t, batch.NoRef, res.Refs[0])
			require.Equal(t, widen.Wait, deleteAll().Verdict)
		}
	}
	require.True(t, c.drive(m))

	res := write()
	require.Equal(t, []batch.Reject{{Index: 0, Cause: batch.UnknownRef}, {Index: 1, Cause: batch.Moved}}, res.Rejects)
	require.Equal(t, []*widen.Grid{m.To}, res.Grids)
	require.Equal(t, widen.Redirect, deleteAll().Verdict)
	require.Zero(t, source.Fence())
	require.Zero(t, source.ExemplarBytes())
	got := map[string]string{}
	addContents(t, got, source, cluster.Whole("other"))
	one := math.Float64bits(1)
	require.Equal(t, map[string]string{named("other").String(): fmt.Sprint([]int64{now - 1, now}, []uint64{one, one}, []int(nil))}, got)
}

func TestOnlyADeletionOfTheMetricCancelsItsCopy(t *testing.T) {
	for metric, goesOn := range map[string]bool{"m": false, "other": true} {
		c := newMoving(t)
		for instance := range 8 {
			c.append(ofInstance("m", instance), hoursAgo(9))
			c.append(ofInstance("other", instance), hoursAgo(9))
		}
		deletion := batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole(metric)}, MinT: math.MinInt64, MaxT: math.MaxInt64}
		c.between = func(call widen.Call) {
			if call.Action == widen.Warm {
				for _, sh := range append(slices.Clone(c.shards), c.twin) {
					sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletion.Append(nil)))
				}
			}
		}
		require.Equal(t, goesOn, c.drive(c.plan("m")))
		c.requireSame()
		c.between = func(widen.Call) {}
		require.True(t, c.drive(c.plan("m")), "the next move finds the targets clear")
		c.requireSame()
	}
}

// namesWithOneHash returns two metrics whose keys begin alike.
func namesWithOneHash() (string, string) {
	seen := map[uint32]string{}
	for i := 0; ; i++ {
		name := "m" + strconv.Itoa(i)
		if other, ok := seen[wire.MetricHash(name)]; ok {
			return name, other
		}
		seen[wire.MetricHash(name)] = name
	}
}

func TestASourceFreesTheMetricAndNothingElse(t *testing.T) {
	c := newMoving(t)
	c.directory = cluster.NewDirectory(placement.Layout{Shards: 6, Spread: 3})
	metric, namesake := namesWithOneHash()
	m := c.plan(metric)
	source := c.shards[m.Coordinator()]
	const scrapes = 4
	for scrape := range scrapes {
		for instance := range 40 {
			c.append(ofInstance(metric, instance), hoursAgo(9-scrape))
		}
		source.Append(ofInstance(namesake, scrape), hoursAgo(9-scrape), 1)
		if scrape == 1 {
			source.RetireAll()
		}
		source.Flush()
	}
	namesakes := map[string]string{}
	addContents(t, namesakes, source, cluster.Whole(namesake))
	before := source.Position()
	require.True(t, c.drive(m))
	require.Equal(t, []string{metric}, source.AdmitRead(c.directory.Route(nil).Pins(source.ID), nil).Hidden)

	c.free()
	usage := source.Usage()
	require.Equal(t, [3]int64{2, scrapes, 0}, [3]int64{usage.Series, usage.Samples, usage.Unflushed})
	left := map[string]string{}
	addContents(t, left, source, nil)
	require.Equal(t, namesakes, left)
	require.Empty(t, source.AdmitRead(c.directory.Route(nil).Pins(source.ID), nil).Hidden)
	removed, _ := source.Removed(0)
	require.Equal(t, []string{metric}, removed)
	_, follows := source.Oldest(namesake, before)
	require.True(t, follows, "other metrics keep their summaries and cached results")
}

func TestAReplicaThatWasAwayBringsNoOldSamplesBack(t *testing.T) {
	c := newMoving(t)
	c.directory = cluster.NewDirectory(placement.Layout{Shards: 6, Spread: 3})
	id := c.directory.Route(cluster.Whole("m")).Shards[0]
	away := storetest.Open(t, storetest.NewStore(t), id)
	catchUp := func() {
		c.shards[id].Flush()
		e, err := c.shards[id].Export()
		require.NoError(t, err)
		defer e.Close()
		im, err := away.Store.Import(id, false)
		require.NoError(t, err)
		defer im.Close()
		require.NoError(t, im.Fetch(t.Context(), e.Listing, e.Serve))
		away.Shard, err = im.Commit()
		require.NoError(t, err)
	}
	for instance := range 40 {
		c.append(ofInstance("m", instance), hoursAgo(9))
	}
	c.shards[id].RetireAll()
	catchUp()
	require.True(t, c.drive(c.plan("m")))
	c.free()
	require.True(t, c.drive(c.plan("m")))
	require.Contains(t, c.directory.GridOf("m").Shards, id)
	catchUp()
	c.shards[id] = away
	c.requireSame()
}
