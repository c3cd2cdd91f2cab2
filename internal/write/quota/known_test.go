package quota

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownJobsThatSeveralPrimariesAdmitPassTheReserve(t *testing.T) {
	n := newNode()
	n.scrape(of("base", "x"), 0, limit*85/100)
	for job := range 3 {
		n.scrape(of("base", "x"), 0, limit*85/100)
		for i := range limit * 14 / 100 { // Each primary has let its part in, by its own ledger.
			lset := of(fmt.Sprint("r", job), fmt.Sprint("r", job, "_", i%4))(i)
			n.live[lset.String()] = store.Vitals{Labels: lset, Oldest: n.now.UnixMilli(), Newest: n.now.UnixMilli()}
		}
	}
	n.scrape(of("base", "x"), 0, 0)
	counted, _ := n.ledger.Size()
	require.Greater(t, counted, int64(limit+limit/reservePart))
	var broken error
	if admitted := 100 - n.scrape(of("newcomer", "y"), 0, 100); admitted > 0 {
		broken = fmt.Errorf("%d new series get in beside %d, with a limit of %d", admitted, counted, limit)
	}
	knownbug.Open(t, "quota-lets-jobs-past-a-quarter", broken)
}

func TestKnownANodeThatGetsFullShardsLetsNoLargeMetricDouble(t *testing.T) {
	n, web := newNode(), of("web", "x")
	const size = limit * 6 / 10
	for range 3 {
		n.scrape(web, 0, size)
	}
	for range 3 {
		n.now = n.now.Add(time.Minute)
		n.scrape(web, 0, size)
		n.scrape(of("rest", "y"), 0, limit-size)
	}
	heir := &node{New(limit), n.now, maps.Clone(n.live)}
	require.Zero(t, n.scrape(web, 0, 2*size), "the node that saw it hold steady")

	c := NewCensus(heir.now)
	c.shards = 1
	for _, v := range heir.live {
		c.Add(v)
	}
	heir.ledger.Update(c)
	var broken error
	if refused := heir.scrape(web, 0, 2*size); refused > 0 {
		broken = fmt.Errorf("%d of a rollout's %d series are refused", refused, size)
	}
	knownbug.Open(t, "full-shards-stop-a-large-rollout", broken)
}
