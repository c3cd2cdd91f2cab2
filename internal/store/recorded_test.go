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
				got := describeOutcome(t, sh, sh.Entry(entry))
				require.Equal(t, want, got, "entry %d of level %d; see CONTRIBUTING.md on changing a format", sh.Position().Index, l)
				if sh.Position().Index%reopenEvery == 0 {
					sh.Reopen()
				}
			}
		}
	}
}

// describeOutcome returns an entry's result, and a digest of what the shard then holds.
func describeOutcome(t *testing.T, sh *storetest.Shard, res batch.Result) string {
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
	return fmt.Sprintf("fenced=%t refs=%x rejects=%v holds=%x", res.Fenced, res.Refs, rejects, digest[:6])
}

// logMaker makes up a primary's entries of every kind, with late samples, conflicts, old refs and old fences.
type logMaker struct {
	*rand.Rand
	sh   *storetest.Shard
	now  int64
	refs []batch.Ref
}

func makeLog(t *testing.T) (log []byte) {
	m := logMaker{Rand: rand.New(rand.NewPCG(1, uint64(level.Newest))), sh: storetest.New(t), now: 1_000_000}
	for range 200 {
		m.now += 1000
		entry := m.next()
		res := m.sh.Entry(entry)
		m.refs = append(m.refs, res.Refs...)
		log = fmt.Appendln(log, base64.StdEncoding.EncodeToString(entry), describeOutcome(t, m.sh, res))
	}
	return log
}

func (m *logMaker) next() []byte {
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
