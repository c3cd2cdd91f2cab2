package sched

import (
	"fmt"
	"testing"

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
