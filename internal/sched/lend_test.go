package sched_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/sched"
)

func TestAWorkerThatWaitsForTheNetworkLendsItsCore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := sched.New(1)
		var workers []*sched.Worker
		for range 3 {
			w := cores.Begin(sched.Fresh)
			workers = append(workers, w)
			go func() { _ = w.Wait(t.Context()) }()
			synctest.Wait()
		}
		require.Equal(t, 1, cores.Running())
		done := cores.Lend()
		synctest.Wait()
		require.Equal(t, 2, cores.Running())
		done()
		workers[1].End()
		require.Equal(t, 1, cores.Running())
	})
}
