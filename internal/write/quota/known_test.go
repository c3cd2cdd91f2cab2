package quota

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
)

func TestKnownALoadLetsARunawayPastTheLimit(t *testing.T) {
	n, runaway := newNode(), of("bad", "x")
	n.scrape(runaway, 0, 2*limit)
	for i := limit; n.ledger.AdmitHistory(runaway(i)); i++ {
		n.live[runaway(i).String()] = store.Vitals{Labels: runaway(i)}
	}
	n.scrape(runaway, 0, 2*limit)
	n.scrape(runaway, 0, 0)
	var broken error
	if counted, _ := n.ledger.Size(); counted > limit+limit/groupPart {
		broken = fmt.Errorf("%d series count, with a limit of %d", counted, limit)
	}
	knownbug.Open(t, "restore-frees-runaway-job", broken)
}
