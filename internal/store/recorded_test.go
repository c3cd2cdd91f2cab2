package store_test

import (
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

var recordLog = flag.Bool("record-log", false, "record the log of the newest feature level, which no release may have yet")

// Replicas of two releases apply one log, so an entry must do in every release what it did in the first. Each line of a recorded log is an
// entry and its outcome.
func TestAnEntryHasTheSameResultInEveryRelease(t *testing.T) {
	pathOf := func(l level.Level) string { return fmt.Sprintf("testdata/log-of-level-%d.txt", l) }
	if *recordLog {
		require.NoError(t, os.WriteFile(pathOf(level.Newest), makeLog(t), 0o644))
	}
	for l := level.Tagged; l <= level.Newest; l++ {
		log, err := os.ReadFile(pathOf(l))
		require.NoError(t, err)
		// Replicas also differ in when they checkpoint and restart.
		for _, reopenEvery := range []uint64{math.MaxUint64, 7} {
			sh := storetest.New(t)
			for line := range strings.Lines(string(log)) {
				encoded, want, _ := strings.Cut(strings.TrimSpace(line), " ")
				entry, err := base64.StdEncoding.DecodeString(encoded)
				require.NoError(t, err)
				got := describeOutcome(t, sh, entry, sh.Entry(entry))
				require.Equal(t, want, got, "entry %d of level %d; see CONTRIBUTING.md on changing a format", sh.Position().Index, l)
				if sh.Position().Index%reopenEvery == 0 {
					sh.Reopen()
				}
			}
		}
	}
}

// describeOutcome returns an entry's result, and a digest of what the shard then holds.
func describeOutcome(t *testing.T, sh *storetest.Shard, entry []byte, res batch.Result) string {
	streams, err := sh.Select(nil, []*labels.Matcher{batch.EveryStream()}, max(sh.Floor(), 0), math.MaxInt64)
	require.NoError(t, err)
	var facts []string
	for _, s := range streams {
		var got store.Samples
		require.NoError(t, sh.Load(s, max(sh.Floor(), 0), math.MaxInt64, &got))
		for i, at := range got.T {
			sample := fmt.Sprint(math.Float64bits(got.V[i]))
			if len(got.H) > 0 && got.H[i] != nil {
				sample = got.H[i].String()
			}
			facts = append(facts, fmt.Sprintln(s.Labels(), at, sample))
		}
	}
	changes, err := sh.Registers(0)
	require.NoError(t, err)
	for _, r := range changes.Registers {
		facts = append(facts, fmt.Sprintf("%s %d %d\n", r.Key, r.Version, r.Value))
	}
	slices.Sort(facts)
	digest := sha256.Sum256(fmt.Appendln(nil, facts, sh.Metadata(""), sh.Floor(), sh.Sweeps()))

	var rejects []string
	for _, r := range res.Rejects {
		rejects = append(rejects, fmt.Sprintf("%d/%t/%d", r.Index, r.Histogram, r.Cause))
	}
	outcome := fmt.Sprintf("fenced=%t refs=%x rejects=%v holds=%x", res.Fenced, res.Refs, rejects, digest[:6])
	if batch.IsStep(entry) {
		outcome += fmt.Sprintf(" on=%t try=%d", res.Step.OK, res.Step.Try)
	}
	return outcome
}

// logMaker makes up a primary's entries, with late samples, conflicts, old refs and old fences.
type logMaker struct {
	*rand.Rand
	sh   *storetest.Shard
	now  int64
	refs []batch.Ref
	t    *testing.T
	log  []byte
}

func makeLog(t *testing.T) []byte {
	m := logMaker{Rand: rand.New(rand.NewPCG(1, uint64(level.Newest))), sh: storetest.New(t), now: 1_000_000, t: t}
	for range 200 {
		m.add(m.next())
	}
	for range 200 {
		m.add(m.nextGrown())
	}
	m.addPostponedSwitch()
	return m.log
}

func (m *logMaker) add(entry []byte) {
	res := m.sh.Entry(entry)
	m.refs = append(m.refs, res.Refs...)
	m.log = fmt.Appendln(m.log, base64.StdEncoding.EncodeToString(entry), describeOutcome(m.t, m.sh, entry, res))
}

func (m *logMaker) stamped(entry []byte) []byte {
	stamp := batch.Stamp{Fence: m.sh.Fence(), Salt: 77, MetadataCapacity: 1 << 20}
	return stamp.Append(nil, entry)
}

// nextGrown mixes the entries of level.Grown with the others.
func (m *logMaker) nextGrown() []byte {
	switch m.IntN(12) {
	case 0, 1, 2, 3:
		return m.stamped(m.packedFloats())
	case 4, 5:
		return m.stamped(m.revision())
	case 6:
		first := batch.SlotRange{End: 1 + m.Uint32N(10)}
		return (&batch.Upkeep{Floor: m.now - 60_000, Sweep: m.sh.Sweeps() + m.Uint64N(2), Part: first}).Append(nil)
	case 7:
		rest := batch.SlotRange{First: 1 + m.Uint32N(10), End: math.MaxUint32}
		return (&batch.Upkeep{Floor: math.MinInt64, Sweep: m.sh.Sweeps() - m.Uint64N(2), Part: rest}).Append(nil)
	case 8:
		return batch.News([]placement.Pod{placement.NewsOfRecall(m.Uint32N(8))})
	}
	return m.next()
}

// packedFloats has a value of each code, mostly for series that are still live.
func (m *logMaker) packedFloats() []byte {
	m.now += 1000
	var p batch.Packer
	for range 8 {
		whole := float64(m.Uint64() >> m.IntN(64))
		values := []float64{whole, whole, -whole, whole / 1e3, whole / 1e6, whole / 1e9, 1, 1, m.Float64(), math.Float64frombits(value.StaleNaN)}
		recent := m.refs[len(m.refs)-12:]
		p.Float(recent[m.IntN(len(recent))], m.now-[]int64{0, 0, 0, 1000, 70_000}[m.IntN(5)], values[m.IntN(len(values))])
	}
	return p.Append(nil)
}

// revision has a rule's samples, and those by which a repair replaces them.
func (m *logMaker) revision() []byte {
	var b batch.Builder
	for range 3 {
		lset := labels.NewBuilder(labels.FromStrings("__name__", "recorded", "pod", fmt.Sprint(m.IntN(2))))
		if n := m.IntN(3); n > 0 {
			lset.Set(batch.StreamLabel, batch.RevisionStream(n))
		}
		b.Float(b.Define(lset.Labels()), m.now/10_000*10_000-m.Int64N(2)*10_000, float64(m.IntN(3)))
	}
	return b.Append(nil)
}

// addPostponedSwitch has the shard coordinate a move of its own metric. A write after each step shows whether the metric is frozen.
func (m *logMaker) addPostponedSwitch() {
	grid := widen.Grid{Metric: "m", Shape: placement.Shape{Bands: 1, Rows: 1}, Shards: []cluster.ShardID{1}}
	m.add(batch.Step(widen.Entry{Step: widen.Plan, Metric: "m", Move: &widen.Move{Sources: []cluster.ShardID{0}, To: &grid, Retries: true}}))
	grid.Version = widen.Version{Generation: 1, Plan: m.sh.Position()}
	for _, e := range []widen.Entry{
		{Step: widen.Freeze}, {Step: widen.Postpone}, {Step: widen.Decide}, {Step: widen.Thaw}, {Step: widen.Thaw, Try: 1},
		{Step: widen.Freeze, Try: 1}, {Step: widen.Thaw, Try: 1}, {Step: widen.Postpone, Try: 1}, {Step: widen.Thaw, Try: 2},
		{Step: widen.Freeze, Try: 2}, {Step: widen.Decide, Try: 2}, {Step: widen.Postpone, Try: 2}, {Step: widen.Release}, {Step: widen.Finish},
	} {
		e.Metric = "m"
		e.Version = grid.Version
		if e.Step == widen.Freeze {
			e.Move = &widen.Move{Sources: []cluster.ShardID{0}, To: &grid, Retries: true}
		}
		m.add(batch.Step(e))
		m.add(m.stamped(m.packedFloats()))
	}
}

func (m *logMaker) next() []byte {
	m.now += 1000
	stamp := batch.Stamp{Fence: m.sh.Fence(), Salt: 77, MetadataCapacity: 1 << 20}
	switch m.IntN(25) {
	case 0, 1, 2, 3, 4:
		return (&batch.Upkeep{Floor: m.now - 60_000, Sweep: m.sh.Sweeps() + m.Uint64N(2)}).Append(nil)
	case 5:
		pod := labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(m.IntN(6)))
		d := batch.Deletion{Selectors: [][]*labels.Matcher{{pod}}, MinT: m.now - m.Int64N(200_000), MaxT: m.now}
		return stamp.Append(nil, d.Append(nil))
	case 6:
		r := register.Register{Key: fmt.Sprint(m.IntN(3)), Version: register.Version(m.now), Value: []byte("value")}
		return stamp.Append(nil, batch.Registers([]register.Put{{Register: r}}))
	case 7:
		stamp.Fence = 0
	}
	return stamp.Append(nil, m.samples())
}

func (m *logMaker) samples() []byte {
	var b batch.Builder
	for range 6 {
		at := m.now - []int64{0, 0, 0, 1000, 2000, 70_000}[m.IntN(6)]
		ref := m.ref(&b)
		switch m.IntN(20) {
		case 0:
			b.Histogram(ref, at, tsdbutil.GenerateTestHistogram(m.Int64N(5)), nil)
		case 1, 2:
			b.Float(ref, at, math.Float64frombits(value.StaleNaN))
		default:
			b.Float(ref, at, float64(m.IntN(3)))
		}
	}
	if m.IntN(10) == 0 {
		b.Metadata("m", metadata.Metadata{Type: "gauge", Help: fmt.Sprint("help ", m.IntN(3))})
	}
	return b.Append(nil)
}

func (m *logMaker) ref(b *batch.Builder) batch.Ref {
	if len(m.refs) > 0 && m.IntN(2) == 0 {
		return m.refs[m.IntN(len(m.refs))]
	}
	pod := m.IntN(20)
	lset := labels.NewBuilder(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(pod)))
	if pod%4 == 0 {
		lset.Set(batch.StreamLabel, []string{"", "a", "b"}[m.IntN(3)])
	}
	return b.Define(lset.Labels())
}
