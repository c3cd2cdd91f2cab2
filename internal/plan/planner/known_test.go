package planner_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownMissesAreLostWithBothTheirGatewayAndTheLeader(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(time.Minute, every(30, func() { w.ask(sumOf("m"), panel()) })) // one on each
		w.gateways = w.gateways[:1]
		w.newLeader()
		w.ask(sumOf("m"), panel())
		w.pass(time.Minute, nil)
		var broken error
		if !w.ask(sumOf("m"), panel()) {
			broken = errors.New("there is no summary a minute after the third miss")
		}
		knownbug.Open(w, "k23-misses-lost", broken)
	})
}
