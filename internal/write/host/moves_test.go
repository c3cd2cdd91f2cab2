package host

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestALoadLeavesATenthOfTheSeriesLimitToSenders(t *testing.T) {
	source, now := storetest.New(t), time.Now().UnixMilli()
	source.Write(func(b *batch.Builder) {
		for i := range 100 {
			b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", strconv.Itoa(i))), now, 1)
		}
	})
	from := widen.Cursor{Index: 1, Epoch: 1, Before: now}
	slice, err := source.NextSlice("m", from)
	require.NoError(t, err)
	loads, err := slice.Copy(widen.Cursor{Index: 1, Before: widen.EndOfTime}, placement.Shape{Bands: 1, Rows: 1}, []int{0}, nil)
	require.NoError(t, err)

	fits := func(counted int64, target *storetest.Shard) bool {
		l := seriesLimit{now: time.Now}
		l.max.Store(1000)
		l.counted.Store(counted)
		return l.fitsLoad(target.Shard, loads[0])
	}
	require.True(t, fits(800, storetest.New(t)))
	require.False(t, fits(801, storetest.New(t)))
	require.True(t, fits(2000, source), "the series are live already")
}

func TestTargetsThatNeedTheSameSliceShareOneRead(t *testing.T) {
	ahead, behind := widen.Cursor{Index: 9, Before: 20}, widen.Cursor{Index: 5, Before: 10}
	interrupted := behind
	interrupted.Part = 7
	targets := []widen.Progress{{Cursor: ahead}, {Cell: 1, Cursor: behind}, {Cell: 2, Cursor: interrupted}}
	require.Equal(t, [][]*widen.Progress{{&targets[1], &targets[2]}, {&targets[0]}}, inStep(targets))
}

func TestManySeriesAreShedAfterADelayAndInTurns(t *testing.T) {
	var m mover
	sheds := batch.Frame{{Shard: 1}, {Shard: 2}}
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, time.Second))
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, shedDelay))
	require.Equal(t, sheds[:1], m.dueSheds(sheds, fewSeries+1, shedDelay+time.Second))
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, shedDelay+time.Second))
	require.Equal(t, sheds, m.dueSheds(sheds, fewSeries, shedDelay+time.Second))
}

func TestCopiesAreRepeatedWhileTheyAreSlowOrGetQuicker(t *testing.T) {
	p := moveProgress{quickest: map[cluster.ShardID]time.Duration{}}
	require.True(t, p.needsAnotherCopy(1, 8*time.Second))
	require.False(t, p.needsAnotherCopy(2, quickCopy))
	require.True(t, p.needsAnotherCopy(1, 3*time.Second))
	require.True(t, p.needsAnotherCopy(1, 3*time.Second), "a freeze would time out")
	require.True(t, p.needsAnotherCopy(1, slowCopy))
	require.False(t, p.needsAnotherCopy(1, slowCopy))
}

func TestCatchUpsEndWhateverTheyTake(t *testing.T) {
	for _, times := range [][]time.Duration{{time.Second}, {2 * time.Second, time.Second}, {time.Second, 2 * quickCopy}} {
		p := moveProgress{quickest: map[cluster.ShardID]time.Duration{}}
		for round := range 100 {
			again := p.needsAnotherCopy(1, times[round%len(times)])
			require.False(t, again && round > 2*mostStalled, "copies that take %v", times)
		}
	}
}

func TestWritesAreNotFrozenForACopyThatCannotEndInTime(t *testing.T) {
	p := moveProgress{quickest: map[cluster.ShardID]time.Duration{}}
	for range 100 {
		require.True(t, p.needsAnotherCopy(1, widen.LongestFreeze+time.Second))
	}
}

// In each round another source is slow, so no round is quick on all of them.
func TestCatchUpsEndThoughSomeSourceIsAlwaysSlow(t *testing.T) {
	const sources = 16
	p := moveProgress{quickest: map[cluster.ShardID]time.Duration{}}
	for source := range cluster.ShardID(sources) {
		p.needsAnotherCopy(source, quickCopy)
	}
	for round := 0; p.needsAnotherCopy(cluster.ShardID(round%sources), 2*slowCopy); round++ {
		require.Less(t, round, mostStalled)
	}
}

func someMove() *widen.Move {
	to := &widen.Grid{Metric: "up", Version: widen.Version{Generation: 1}, Shape: placement.Shape{Bands: 1, Rows: 1}, Shards: []cluster.ShardID{1}}
	return &widen.Move{Sources: []cluster.ShardID{0}, To: to}
}

func TestACallThatKeepsFailingIsShownAndEndsNoMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leaderless := &control{m: &cluster.Map{Shards: make([]cluster.Shard, 2)}}
		h, move := &Host{cfg: Config{Control: leaderless, Logger: slog.New(slog.DiscardHandler)}}, someMove()
		givesUp := func(action widen.Action, step widen.Step) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			entry := widen.Entry{Step: step, Metric: "up", Version: move.To.Version, Move: move}
			require.False(t, h.carryOut(ctx, []widen.Call{{Action: action, Move: move, Entry: entry}}, time.Now(), nil)[0].OK)
			require.Contains(t, h.MoveWaits("up"), errNoPrimary.Error())
			return ctx.Err() == nil
		}
		require.False(t, givesUp(widen.Copy, widen.Load))
		for step := widen.Decide; step <= widen.Thaw; step++ {
			if step != widen.Gathered && step != widen.Adopt && step != widen.Salvage {
				require.False(t, givesUp(widen.Append, step), step)
			}
		}
	})
}

func TestAPanicInACopyFailsOnlyTheCopy(t *testing.T) {
	var isMended atomic.Bool
	r := newRig(t, 1, 2, func(cfg *Config) {
		cfg.Breakpoint = func(event string, _ uint64) {
			if event == "sending-load" && !isMended.Load() {
				panic("a bug")
			}
		}
	})
	r.write()
	move := someMove()
	r.commit(batch.Entry{Data: batch.Step(widen.Entry{Step: widen.Plan, Metric: "up", Version: move.To.Version, Move: move})})
	r.eventually("the failure is reported", func() bool { return strings.Contains(r.host(0).MoveWaits("up"), "a bug") })
	require.Empty(t, r.tryWrite(move.Sources))
	require.True(t, r.read(0, 0))

	isMended.Store(true)
	before := r.host(0).Held(1).Position().Index
	r.eventually("the copy goes on", func() bool { return r.host(0).Held(1).Position().Index > before+20 })
}

// An empty Load takes the target past the source's first sample, as a copy with a bug would.
func TestAMoveSwitchesOnlyIfItsCopyHasEverySample(t *testing.T) {
	for _, skips := range []bool{false, true} {
		copying, resume := make(chan struct{}, 1), make(chan struct{})
		r := newRig(t, 1, 2, func(cfg *Config) {
			cfg.Breakpoint = func(event string, _ uint64) {
				if event == "sending-load" {
					pulse.Wake(copying)
					<-resume
				}
			}
		})
		r.clock = time.Now().Add(-time.Hour).UnixMilli()
		r.write()
		r.commit(batch.Entry{Data: sampleEntry("m", r.clock-1)})
		r.commit(batch.Entry{Data: sampleEntry("m", r.clock)})
		h, move := r.host(0), someMove()
		move.To.Metric = "m"
		r.commit(batch.Entry{Data: batch.Step(widen.Entry{Step: widen.Plan, Metric: "m", Version: move.To.Version, Move: move})})
		<-copying
		if skips {
			at, version := h.Held(0).Position(), h.Held(0).Moves().Moves()[0].To.Version
			past := widen.Cursor{Index: at.Index, Epoch: at.Epoch, Before: r.clock}
			r.commit(batch.Entry{Shard: 1, Data: batch.Step(widen.Entry{Step: widen.Load, Metric: "m", Version: version, To: past})})
		}
		close(resume)
		r.eventually("the move has ended", func() bool { return len(h.Held(0).Moves().Moves()) == 0 })
		require.Equal(t, !skips, h.Held(0).Moves().Released("m"))
	}
}

// The coordinator hangs before Decide, as on a node with no core to spare. So the target is complete when the source thaws and takes another sample.
func TestASwitchThatTakesTooLongKeepsItsCopyAndIsTriedAgain(t *testing.T) {
	var begins, decides atomic.Int32
	hang, resume := context.WithCancel(t.Context())
	defer resume()
	r := newRig(t, 1, 2, func(cfg *Config) {
		cfg.Breakpoint = func(event string, _ uint64) {
			switch event {
			case "sending-begin":
				begins.Add(1)
			case "sending-decide":
				decides.Add(1)
				<-hang.Done()
			}
		}
	})
	r.clock = time.Now().Add(-time.Hour).UnixMilli()
	r.write()
	r.commit(batch.Entry{Data: sampleEntry("m", r.clock)})
	h, move := r.host(0), someMove()
	move.To.Metric = "m"
	move.Retries = true
	r.commit(batch.Entry{Data: batch.Step(widen.Entry{Step: widen.Plan, Metric: "m", Version: move.To.Version, Move: move})})
	r.eventually("the switch hangs", func() bool { return decides.Load() > 0 })
	r.eventually("the source thaws", func() bool { return h.Held(0).Moves().AdmitRef("m") == widen.Proceed })
	r.commit(batch.Entry{Data: sampleEntry("m", r.clock+1)})
	planned := h.Held(0).Moves().Moves()[0]
	resume()
	r.eventually("the phase is shown", func() bool {
		phase, postponed := h.MovePhase(planned)
		return postponed == 1 && strings.Contains(phase, "checking the copy") && strings.Contains(h.MoveWaits("m"), "held up writes")
	})
	r.eventually("the move has ended", func() bool { return len(h.Held(0).Moves().Moves()) == 0 })
	require.True(t, h.Held(0).Moves().Released("m"))
	require.EqualValues(t, 1, begins.Load())
	copied, err := h.Held(1).Count(t.Context(), "m", 0, time.Now().UnixMilli())
	require.NoError(t, err)
	require.EqualValues(t, 2, (&widen.Tally{From: copied.From, Until: copied.Until}).Lacks(&copied))
}
