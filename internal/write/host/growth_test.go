package host

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/suite"
)

// These nodes have 8 MiB for late samples, and twice that for all, since the rest of their heap is said to be full.
const (
	crampedMemory = 128 << 20
	crampedRoom   = crampedMemory / 16
)

// withMemory gives a node a budget. Only its lack of room brings a checkpoint.
func withMemory(cfg *Config, bytes int64) {
	cfg.MaxSeries = bytes / cluster.MemoryPerSeries
	cfg.Memory = bytes
	cfg.Budget = memory.New(bytes)
	withoutCheckpoints(cfg)
}

func withoutCheckpoints(cfg *Config) {
	cfg.MaxLogBytes = 1 << 40
	cfg.CheckpointEvery = 1e6 * time.Hour
}

// fillHeap leaves a node only the room for samples that it is sure of.
func fillHeap(h *Host) {
	for range 3 {
		h.cfg.Budget.Collected(h.cfg.Memory)
		h.series.measure()
	}
}

// backlog writes samples of the same series to shard 0.
type backlog struct {
	r      *rig
	refs   []batch.Ref
	newest int64
	sent   map[int64]int // series by time
}

const backlogEntry = 2000 // series

func newBacklog(r *rig, series int) *backlog {
	r.timeout = 5 * time.Minute // Under the race detector, one checkpoint of these series takes many seconds.
	b := &backlog{r: r, newest: time.Now().UnixMilli(), sent: map[int64]int{}}
	for from := 0; from < series; from += backlogEntry {
		var entry batch.Builder
		for i := from; i < from+backlogEntry; i++ {
			entry.Float(entry.Define(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(i/16), "le", fmt.Sprint(i%16))), b.newest, 1)
		}
		out := b.untilCommitted(entry.Append(nil))
		b.refs = append(b.refs, out.Result.Refs...)
	}
	b.sent[b.newest] = series
	return b
}

func (b *backlog) untilCommitted(entry []byte) (out batch.Outcome) {
	b.r.eventually("a write commits", func() bool {
		out = b.r.send(batch.Frame{{Data: entry}})[0]
		return out.Status == batch.Committed
	})
	require.Empty(b.r.tb, out.Result.Rejects)
	return out
}

// entry has one sample each of the series from one on, some seconds after the first scrape.
func (b *backlog) entry(from int, seconds int64) []byte {
	var entry batch.Builder
	for _, ref := range b.refs[from : from+backlogEntry] {
		entry.Float(ref, b.newest+1000*seconds, 1)
	}
	return entry.Append(nil)
}

func (b *backlog) scrape(seconds int64) {
	for from := 0; from < len(b.refs); from += backlogEntry {
		b.untilCommitted(b.entry(from, seconds))
	}
	b.sent[b.newest+1000*seconds] = len(b.refs)
}

// requireStored compares a node's copy with the whole scrapes that were sent.
func (b *backlog) requireStored(node int) {
	sh := b.r.held(node, 0)
	series, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, 0, 1<<62)
	require.NoError(b.r.tb, err)
	stored := map[int64]int{}
	for _, s := range series {
		var samples store.Samples
		require.NoError(b.r.tb, sh.Load(s, 0, 1<<62, &samples))
		for _, t := range samples.T {
			stored[t]++
		}
	}
	require.Equal(b.r.tb, b.sent, stored)
}

func flushable(h *Host) int64 { return flushableOf(h.Held(0)) }

// The node that lacks room cannot checkpoint at first. The others have all the memory they need.
func TestLateSamplesWaitForTheNodeThatLacksRoom(t *testing.T) {
	t.Parallel()
	for name, short := range map[string]int{"the primary": 0, "a backup": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3, 1, func(cfg *Config) {
				if cfg.ID == cluster.ID(fmt.Sprint("n", short)) {
					withMemory(cfg, crampedMemory)
				} else {
					withMemory(cfg, 64<<30)
				}
			})
			r.control.edit(func(m *cluster.Map) { m.Reached = level.Grown })
			r.heal()
			b, h := newBacklog(r, 80_000), r.host(short)
			r.heal()
			r.control.down.Store(true) // so that no stall takes the node out of its view
			fillHeap(h)
			h.slots.get(0).checkpointing.Lock()

			from := 0
			r.eventually("late samples are held back", func() bool {
				require.Less(t, from, len(b.refs), "all got in, and take %d bytes", flushable(h))
				out := r.send(batch.Frame{{Data: b.entry(from, -15)}})[0]
				if out.Status != batch.Committed {
					return isShortOfMemory(out)
				}
				from += backlogEntry
				r.held(short, 0)
				h.series.measure()
				if h.series.meter.shortage() > 0 && short != 0 {
					r.eventually("the primary has heard", r.host(0).series.peers.hasShortage.Load)
				}
				return false
			})
			require.InDelta(t, crampedRoom, flushable(h), crampedRoom/8)
			b.scrape(15)

			h.slots.get(0).checkpointing.Unlock()
			b.scrape(-15)
			b.requireStored(short)
		})
	}
}

func TestABackupThatCannotMakeRoomHoldsNoBacklogUpForGood(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	r := newRig(t, 3, 1, func(cfg *Config) { withMemory(cfg, crampedMemory) })
	r.control.edit(func(m *cluster.Map) { m.Reached = level.Grown })
	r.heal()
	b, h := newBacklog(r, 80_000), r.host(2)
	fillHeap(h)
	h.strain.failingUntil.Store(math.MaxInt64)
	b.scrape(-15)
	r.eventually("it is left out", func() bool { return !r.control.Map().Shards[0].View.Has("n2") })
	h.strain.failingUntil.Store(0)
	r.heal()
	b.requireStored(2)
}

func TestALateSampleOfEachOfManySeriesBringsACheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { withMemory(cfg, crampedMemory) })
	r.heal()
	b, h := newBacklog(r, 40_000), r.host(0)
	fillHeap(h)
	require.False(t, h.series.meter.needsRelief())
	before := h.Held(0).Position()
	b.scrape(-1)
	r.eventually("it has checkpointed", func() bool { return h.Held(0).Durable().Index > before.Index && !h.series.meter.needsRelief() })
}

func isShortOfMemory(out batch.Outcome) bool {
	return out.Status == batch.Refused && strings.Contains(out.Cause, "short of memory")
}

func TestSamplesInOrderWaitOnceTheyHaveTakenTheirRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { withMemory(cfg, crampedMemory) })
	r.heal()
	b, h := newBacklog(r, 40_000), r.host(0)
	fillHeap(h)
	h.slots.get(0).checkpointing.Lock()
	histograms := func(from int) []byte {
		var entry batch.Builder
		for _, ref := range b.refs[from : from+backlogEntry] {
			entry.Histogram(ref, b.newest+1, tsdbutil.GenerateTestHistogram(1), nil)
		}
		return entry.Append(nil)
	}
	from := 0
	r.eventually("histograms are held back", func() bool {
		require.Less(t, from, len(b.refs), "all got in, and take %d bytes", flushable(h))
		out := r.send(batch.Frame{{Data: histograms(from)}})[0]
		if out.Status == batch.Committed {
			from += backlogEntry
		}
		return isShortOfMemory(out)
	})
	require.InDelta(t, 2*crampedRoom, flushable(h), crampedRoom/4)
	h.slots.get(0).checkpointing.Unlock()
	b.untilCommitted(histograms(from))
}

// A late scrape of largeBacklog series takes 21 MB. A node of smallMemory has room for 12 at most.
const largeBacklog, smallMemory = 160_000, 32 << 20

func TestANodeStartsWithinItsMemoryOnALogThatTookMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, withoutCheckpoints)
	r.heal()
	b := newBacklog(r, largeBacklog)
	b.scrape(-15)
	r.write() // The log then says that the backlog has committed.
	require.Greater(t, flushable(r.host(0)), int64(2*crampedRoom))
	r.kill(0)

	r.tune = func(cfg *Config) { withMemory(cfg, smallMemory) }
	r.start(0)
	require.Less(t, flushable(r.host(0)), int64(crampedRoom))
	r.heal()
	r.kill(0) // Its files of samples may be in no checkpoint yet.
	r.start(0)
	r.heal()
	b.requireStored(0)
}

// At first the node cannot write its samples to a file, so it has room for only a part of what it has missed.
func TestANodeCatchesUpWithinItsMemory(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	r := newRig(t, 3, 1, withoutCheckpoints)
	r.heal()
	b := newBacklog(r, largeBacklog)
	r.write()
	r.kill(2)
	b.scrape(-15)
	r.write()

	// No peer can reach the node before the map has its new address.
	r.tune = func(cfg *Config) { withMemory(cfg, smallMemory) }
	r.startUnlisted(2)
	h := r.host(2)
	s := h.slots.get(0)
	s.flushing.Lock()
	s.checkpointing.Lock()
	unlock := sync.OnceFunc(func() {
		s.flushing.Unlock()
		s.checkpointing.Unlock()
	})
	defer unlock()
	r.list(2)

	r.eventually("it has used its room", h.series.meter.needsRelief)
	for range 100 {
		time.Sleep(10 * time.Millisecond)
		require.Less(t, flushable(h), int64(crampedRoom))
	}
	unlock()
	r.heal()
	b.requireStored(2)
}

func TestAFullNodeTakesNoNewStreamsOfItsLiveSeries(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { withMemory(cfg, crampedMemory) })
	r.heal()
	scrape := func(replica string) []byte {
		var b batch.Builder
		for i := range 100 {
			lset := labels.NewBuilder(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))).Set(batch.StreamLabel, replica).Labels()
			b.Float(b.Define(lset), time.Now().UnixMilli(), 1)
		}
		return b.Append(nil)
	}
	require.Zero(t, r.refusedIn(scrape("")))
	require.Zero(t, r.refusedIn(scrape("a")))
	fillHeap(r.host(0))
	require.Equal(t, 100, r.refusedIn(scrape("b")))
	require.Zero(t, r.refusedIn(scrape("a")))
}
