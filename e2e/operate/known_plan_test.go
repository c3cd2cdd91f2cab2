package operate

import (
	"errors"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan/planner"
)

func TestKnownThePlanHasNoFiguresWithoutAController(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Post("/api/v1/admin/plan/pin", url.Values{"query": {"sum(m)"}})
	report := func() planner.Report { return rig.Decode[planner.Report](t, c.Get("/api/v1/plan")) }
	rig.Until(t, "the summary is listed with its figures", func() bool {
		rep := report()
		return rep.Measured && len(rep.Summaries) == 1
	})
	c.Controllers[0].Kill()
	rep := report()
	require.Len(t, rep.Summaries, 1)
	var broken error
	if !rep.Measured {
		broken = errors.New("the summary is listed without its coverage, bytes and hits")
	}
	knownbug.Open(t, "plan-figures-need-a-controller", broken)
}
