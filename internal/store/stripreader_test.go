package store_test

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// readTogether visits the samples of each series, from a StripReader where that can read them, and otherwise from Load.
func readTogether(sh *store.Shard, series []store.Series, in store.Range, visit func(i int, got *store.Samples, inStrip bool) error) error {
	var (
		r    store.StripReader
		list store.StripList
		got  store.Samples
	)
	sh.Strips(&list, series, 0, in)
	err := sh.EachStrip(&r, list.Strips, in, func(i int) (err error) {
		list.LeaveAlone(i, r.Mask)
		for l := range r.Mask.All {
			err = cmp.Or(err, r.Lane(l, &got), visit(int(list.Places[i][l]), &got, true))
		}
		return err
	})
	for _, i := range list.Alone {
		err = cmp.Or(err, sh.Load(series[i], in.MinT, in.MaxT, &got), visit(int(i), &got, false))
	}
	return err
}

// A StripReader works on copies, with no lock, while tables grow, widen and split, and while checkpoints, compaction and
// retirement move the samples.
func TestAStripReaderSeesEveryAppliedSampleOnce(t *testing.T) {
	const series, rounds, shift = 300, 400, 40
	has := func(id int, round int64) bool {
		return (id%3 > 0 || round/shift%2 == 0) && (id%7 > 0 || (round+int64(id))%11 > 0)
	}
	sample := func(id int, round int64) (int64, float64) {
		return round*4000 + round*round%(1+int64(id/100)*500), float64(round * round * int64(id%20))
	}
	sh := storetest.New(t)
	write := func(round int64) {
		sh.Write(func(b *batch.Builder) {
			for id := range series {
				at, v := sample(id, round)
				if has(id, round) {
					b.Float(b.Define(labels.FromStrings("__name__", "g", "id", strconv.Itoa(id))), at, v)
				}
			}
		})
		if round%5 == 0 {
			sh.Sweep(0)
		}
	}
	inStrips, alone := 0, 0
	check := func(s store.Series, got *store.Samples, applied int64) error {
		id, _ := strconv.Atoi(s.Labels().Get("id"))
		n := 0
		for round := range applied {
			at, v := sample(id, round)
			if has(id, round) {
				n++
				if n > len(got.T) || got.T[n-1] != at || got.V[n-1] != v {
					return fmt.Errorf("series %d lacks round %d of %d", id, round, applied)
				}
			}
		}
		if n != len(got.T) {
			return fmt.Errorf("series %d has %d samples, want %d", id, len(got.T), n)
		}
		return nil
	}
	overlap(t, sh, rounds, write, func(applied int64) error {
		found, err := sh.Selection(nil, 0, math.MaxInt64).ForOneRead(nil).Next(nil, math.MaxInt)
		if err != nil || (applied > 1 && len(found) != series) {
			return fmt.Errorf("%d series after round %d: %w", len(found), applied, err)
		}
		return readTogether(sh.Shard, found, store.Range{MaxT: applied*4000 - 1}, func(i int, got *store.Samples, inStrip bool) error {
			if inStrip {
				inStrips++
			} else {
				alone++
			}
			return check(found[i], got, applied)
		})
	})
	require.Greater(t, inStrips, 4*alone)
}

// overlap writes round after round, while checkpoints and each read run again and again. A read is told how many rounds
// have been written.
func overlap(t *testing.T, sh *storetest.Shard, rounds int64, write func(round int64), reads ...func(applied int64) error) {
	var done atomic.Int64
	var workers sync.WaitGroup
	loop := func(work func(applied int64) error) {
		workers.Go(func() {
			for applied := int64(0); applied < rounds; applied = done.Load() {
				if err := work(applied); err != nil {
					t.Error(err)
				}
			}
		})
	}
	loop(func(int64) error {
		cp, err := sh.Checkpoint()
		if err != nil {
			return err
		}
		return cp.Publish()
	})
	begun := make(chan struct{})
	for _, read := range reads {
		loop(func(applied int64) error {
			select {
			case <-begun:
			default:
			}
			return read(applied)
		})
	}
	for round := range rounds {
		write(round)
		done.Add(1)
		// Waiting for a reader now and then makes sure that reads overlap all of the run.
		if round%4 == 0 && round < rounds-1 && !t.Failed() {
			begun <- struct{}{}
		}
	}
	workers.Wait()
}
