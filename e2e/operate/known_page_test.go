package operate

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/suite"
)

func TestKnownALinkKeepsTheDefaultTenantsOldName(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{Nodes: 1, Shards: 4}), rig.Now(second)
	c.Write(manySeries(1, `m{of="team%d"}`, now-minute, now, 15*second)...)
	b.open(c.URL + "/#query=m")
	b.await("#answer", "team0")
	link := script[string](b, "location.href")

	controller := c.Controllers[0]
	controller.Args = append(controller.Args, "--default-tenant", "platform")
	c.Restart(controller)
	rig.Until(t, "the gateway has the new name", func() bool {
		return len(c.Of("platform").Ask(rig.Query{Expr: "m", End: now}).Values()) == 1
	})

	b.open(link)
	b.await("#answer .about", "as of")
	var broken error
	if !strings.Contains(b.text("#answer"), "team0") {
		require.Contains(t, b.text("#answer .about"), "tenant anonymous,")
		broken = errors.New("the link shows an empty tenant")
	}
	knownbug.Open(t, "link-keeps-old-default-name", broken)
}

func TestKnownAGraphLacksASeriesThatLivesBetweenTwoSteps(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	c, end := rig.Start(t, rig.Options{Nodes: 1, Shards: 4}), rig.Now(hour)
	one := func(int) float64 { return 1 }
	c.Write(rig.Series(`m{life="long"}`, end-6*hour, end, minute, one))
	c.Write(rig.Series(`m{life="short"}`, end-100*minute, end-90*minute, minute, one))

	b.open(fmt.Sprintf("%s/#query=m&range=21600&step=3600&end=%d", c.URL, end/second))
	b.await("#answer .about", "step 1 h")
	b.await("#answer .spikes", "The graph lacks 1 series")
	require.NotContains(t, b.text("#answer .spikes"), "No spike")
	require.Contains(t, b.text("#answer .listing"), "long")
	var broken error
	if !strings.Contains(b.text("#answer .listing"), "short") {
		broken = errors.New("the series is not drawn")
	}
	knownbug.Open(t, "series-between-steps", broken)
}
