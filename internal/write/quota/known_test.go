package quota

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALoadLetsARunawayPastTheLimit(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		runaway := of("bad", "x")
		n.scrape(runaway, 0, 2*limit)
		n.load(runaway, limit)
		n.scrape(runaway, 0, 2*limit)
		var broken error
		if n.counted() > limit+limit/groupPart {
			broken = fmt.Errorf("%d series count, with a limit of %d", n.counted(), limit)
		}
		knownbug.Open(t, "restore-frees-runaway-job", broken)
	})
}
