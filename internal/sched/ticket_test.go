package sched

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
)

func noDelay(Class, time.Duration) time.Duration { return 0 }

func establishedHistory() *History {
	h := new(History)
	h.established.Store(true)
	return h
}

// evaluate keeps a query at its work on the gateway, which follows its replies, until the test ends.
func evaluate(t *testing.T, a *Admission, h *History, begun *atomic.Int64) {
	ticket, err := a.Admit(t.Context(), Query{History: h, Delay: noDelay})
	if err != nil {
		return
	}
	defer ticket.Done(0)
	if ticket.Resume(t.Context()) == nil {
		begun.Add(1)
		<-t.Context().Done()
	}
}

func TestFreshQueriesWaitForTheCoreThatAnEstablishedOneHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		a := NewAdmission(simulated(1), 2048, time.Now)
		var established, fresh atomic.Int64
		go evaluate(t, a, establishedHistory(), &established)
		synctest.Wait()
		for range 50 {
			go evaluate(t, a, new(History), &fresh)
		}
		synctest.Wait()
		require.EqualValues(t, 1, established.Load())
		require.Zero(t, fresh.Load())

		go evaluate(t, a, establishedHistory(), &established)
		synctest.Wait()
		require.EqualValues(t, 2, established.Load(), "it passes the fresh ones")

		time.Sleep(time.Second)
		require.EqualValues(t, 50, fresh.Load(), "a query that blocks in its turn loses its core")
	})
}

func TestAFloodedGatewayRefusesNewTextsBeforeItParsesThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		a := NewAdmission(simulated(1), 2048, time.Now)
		a.dashboard("old").established.Store(true)
		a.firstEstablished.Store(int64(a.now()))
		require.NoError(t, a.Screen("", "up", "new"))
		var begun atomic.Int64
		go evaluate(t, a, establishedHistory(), &begun)
		synctest.Wait()
		for range 2 * openPerCore {
			go evaluate(t, a, new(History), &begun)
		}
		synctest.Wait()
		require.NoError(t, a.Screen("", "up", "old"))
		require.Equal(t, fault.KindRefused, fault.KindOf(a.Screen("", "up", "new")))
	})
}

func TestEstablishedQueriesThatRanAloneEarnFreshOnesNoClaim(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		cores := simulated(1)
		a := NewAdmission(cores, 2048, time.Now)
		for range 20_000 {
			ticket, err := a.Admit(t.Context(), Query{History: establishedHistory(), Delay: noDelay})
			require.NoError(t, err)
			require.NoError(t, ticket.Resume(t.Context()))
			time.Sleep(ms)
			ticket.Done(0)
		}
		go work(t.Context(), cores, Fresh, time.Minute)
		time.Sleep(10 * ms)
		began := time.Now()
		require.True(t, work(t.Context(), cores, Established, 100*ms))
		require.Less(t, time.Since(began), 150*ms)
	})
}
