package sched

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownAColdStartIsRefusedWithNoFlood(t *testing.T) {
	var refused int
	simulate(t, func(s *site) {
		firstLoads := &load{to: 2, perSecond: 250, cost: 200 * ms}
		s.run(firstLoads)
		refused = firstLoads.between(0, 2).refused
	})
	var broken error
	if refused > 0 {
		broken = fmt.Errorf("%d of one burst of first loads were refused", refused)
	}
	knownbug.Open(t, "k26-flood-becomes-established", broken)
}

// Each waiting query holds a connection, so either they or the writes have to be refused in the end.
func TestKnownDisplacedQueriesThatHoldTheLastDescriptorsAreRefused(t *testing.T) {
	a := NewAdmission(simulated(1), 2048, time.Now)
	q := Query{History: new(History), Displaced: true, Crowded: true, LastFiles: 64, Delay: func(Class, time.Duration) time.Duration { return 0 }}
	for range q.LastFiles {
		if _, err := a.Admit(t.Context(), q); err != nil {
			t.Fatal(err)
		}
	}
	_, broken := a.Admit(t.Context(), q)
	knownbug.Open(t, "k25-displaced-query-refused", broken)
}

// A query holds none of the gateway's cores between its waits. So however busy established ones keep them, fresh ones begin beside them.
func TestKnownFreshQueriesShareASaturatedGatewayWithEstablishedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAdmission(simulated(1), 2048, time.Now)
		// evaluate keeps a query at its work on the gateway, which follows its replies, until the test ends.
		evaluate := func(h *History, begun *atomic.Int64) {
			ticket, err := a.Admit(t.Context(), Query{History: h, Delay: func(Class, time.Duration) time.Duration { return 0 }})
			if err != nil {
				return
			}
			defer ticket.Done(0)
			if ticket.Resume(t.Context()) == nil {
				begun.Add(1)
				<-t.Context().Done()
			}
		}
		var established, fresh atomic.Int64
		known := new(History)
		known.established.Store(true)
		go evaluate(known, &established)
		synctest.Wait()
		for range 50 {
			go evaluate(new(History), &fresh)
		}
		synctest.Wait()
		require.EqualValues(t, 1, established.Load())
		var broken error
		if fresh.Load() > 1 {
			broken = fmt.Errorf("%d fresh queries are at work on the one core that an established query needs", fresh.Load())
		}
		knownbug.Open(t, "saturated-gateway", broken)
	})
}
