package sched

import (
	"fmt"
	"testing"
	"time"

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
