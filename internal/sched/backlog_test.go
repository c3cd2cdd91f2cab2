package sched

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// flooded sends old samples from 32 clients for a minute, to nodes that apply a million a second, in order. A query of the class
// comes every 50 ms, and waits for what the nodes have been sent. It returns the samples a second, and the queries' mean wait.
func flooded(t *testing.T, class Class, otherWait time.Duration) (perSecond int64, wait time.Duration) {
	note := func(b *Backlog, waited time.Duration) { b.NoteRead(class, waited) }
	return floodedThrough(t, func(b *Backlog) *Backlog { return b }, note, otherWait)
}

// floodedThrough is flooded for either pace, and any serving.
func floodedThrough(t *testing.T, pace func(*Backlog) *Backlog, note func(*Backlog, time.Duration), otherWait time.Duration) (perSecond int64, wait time.Duration) {
	const request, length, patience = 20_000, time.Minute, 10 * time.Second
	bubble.Test(t, func(t *testing.T) {
		b, began := NewBacklog(1), time.Now().Add(5*time.Second)
		end := began.Add(length)
		var queued, applied atomic.Int64
		nodes := make(chan struct{}, 1)
		var all sync.WaitGroup
		for range 32 {
			all.Go(func() {
				for time.Sleep(time.Until(began)); time.Now().Before(end); {
					pace(b).Wait(nil, request, patience)
					queued.Add(request)
					nodes <- struct{}{}
					time.Sleep(request * time.Microsecond)
					<-nodes
					queued.Add(-request)
					applied.Add(request)
				}
			})
		}
		const every = 50 * ms
		for ; time.Now().Before(end); time.Sleep(every) {
			waited := 5*ms + time.Duration(queued.Load())*time.Microsecond
			if time.Now().After(began) {
				waited += otherWait
				wait += waited / (length / every)
			}
			note(b, waited)
		}
		perSecond = applied.Load() / int64(length.Seconds())
		all.Wait()
	})
	return perSecond, wait
}

func TestABacklogTakesWhatEstablishedQueriesLeave(t *testing.T) {
	perSecond, wait := flooded(t, Established, 0)
	require.Less(t, wait, 15*ms, "three times their usual wait")
	require.Greater(t, perSecond, int64(100_000))
}

func TestFreshQueriesHoldNoBacklogBack(t *testing.T) {
	perSecond, wait := flooded(t, Fresh, 0)
	require.Greater(t, perSecond, int64(990_000))
	require.Greater(t, wait, 500*ms)
}

func TestABacklogGoesOnHoweverSlowQueriesAre(t *testing.T) {
	perSecond, _ := flooded(t, Rule, time.Hour)
	require.Greater(t, perSecond, int64(32*20_000/10), "each client sends a request in its patience")
}

func TestALoadTakesWhatLiveWritesAndPanelsLeave(t *testing.T) {
	panel := func(b *Backlog, waited time.Duration) { b.NoteRead(Established, waited) }
	for _, note := range []func(*Backlog, time.Duration){(*Backlog).NoteWrite, panel} {
		perSecond, wait := floodedThrough(t, (*Backlog).Loads, note, 0)
		require.Less(t, wait, 15*ms, "three times their usual wait")
		require.Greater(t, perSecond, int64(100_000))
	}
}

func TestLiveWritesHoldNoSendersBacklogBack(t *testing.T) {
	perSecond, _ := floodedThrough(t, func(b *Backlog) *Backlog { return b }, (*Backlog).NoteWrite, 0)
	require.Greater(t, perSecond, int64(990_000))
}
