package engine_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// waitingMemory has room for 16 pages of 128 KiB, and for the batches of about 50 waiting streams.
const waitingMemory = 32 << 20

var errCutOff = errors.New("the client was cut off")

// A waitingStream's client stops reading at one batch.
type waitingStream struct {
	resume chan struct{}
	ended  chan error
	series []page.Series
}

// openWaiting returns once the stream has sent so many batches, and waits for its client to take the next.
func (g *gateway) openWaiting(t *testing.T, l engine.Lookup, form page.Form, batches int) *waitingStream {
	s := &waitingStream{resume: make(chan struct{}), ended: make(chan error, 1)}
	waits, cut := make(chan struct{}), make(chan struct{})
	ctx, client := outlet.Begin(context.Background(), sync.OnceFunc(func() { close(cut) }))
	wait := func() error {
		close(waits)
		select {
		case <-s.resume:
			return nil
		case <-cut:
			return errCutOff
		}
	}
	go func() {
		defer client.End()
		s.ended <- g.Stream(ctx, engine.Stream{Lookup: l, Form: form, Send: func(series []page.Series) (err error) {
			s.series = append(s.series, series...)
			if batches == 0 {
				client.Write(func() { err = wait() })
			}
			batches--
			return err
		}})
	}()
	select {
	case <-waits:
	case err := <-s.ended:
		t.Fatal("the stream ended before its client waited:", err)
	}
	return s
}

func (s *waitingStream) readOn() error {
	close(s.resume)
	return <-s.ended
}

func worldOfManyPages(t *testing.T) (*world, engine.Lookup) {
	w, rng := newWorld(t, small), rand.New(rand.NewPCG(15, 16))
	for i := range 1500 {
		w.writeRandom(rng, 20, "__name__", fmt.Sprint("g", i%3), "i", fmt.Sprintf("%0100d", i))
	}
	return w, lookupOf(t, 0, noon, `{__name__=~"g."}`)
}

// That is how Prometheus reads the selectors of its queries.
func TestStreamsThatAreAllOpenedBeforeAnyIsReadComeWhole(t *testing.T) {
	w, l := worldOfManyPages(t)
	g := w.gateway(engine.Config{Memory: waitingMemory})
	var streams []*waitingStream
	for i := range 36 {
		streams = append(streams, g.openWaiting(t, l, forms[i%len(forms)], i%7))
	}
	holdsNoPage := func() bool { return g.Held()[0] == 0 }
	require.Eventually(t, holdsNoPage, time.Minute, 10*time.Millisecond)
	for i, s := range streams {
		require.NoError(t, s.readOn())
		form := forms[i%len(forms)]
		got := map[string][]point{}
		before := labels.EmptyLabels()
		for _, series := range s.series {
			require.Negative(t, form.Compare(before, series.Labels))
			before = series.Labels
			got[series.Labels.String()] = decodePoints(t, form, series.Data)
		}
		require.Equal(t, w.written(l, form), got)
	}
	require.Equal(t, []int64{0, 0, 0}, g.Held())
}

func TestWaitingStreamsAreCutOffOnceTheirBatchesFillTheRoom(t *testing.T) {
	w, l := worldOfManyPages(t)
	g := w.gateway(engine.Config{Memory: waitingMemory})
	var streams []*waitingStream
	for range 80 {
		streams = append(streams, g.openWaiting(t, l, page.Latest, 0))
	}
	require.ErrorIs(t, <-streams[0].ended, errCutOff)
	for _, s := range streams[1:] {
		if err := s.readOn(); err != nil {
			require.ErrorIs(t, err, errCutOff)
		} else {
			require.Len(t, s.series, 1500)
		}
	}
	require.Equal(t, []int64{0, 0, 0}, g.Held())
}
