package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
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

func TestKnownARunawayThatWasNeverRefusedDoublesAfterARestart(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		runaway := of("bad", "x")
		for size := 100; size < limit; size += 100 {
			require.Zero(t, n.scrape(runaway, 0, size))
		}
		n.start(Restore(limit, n.ledger.Save(time.Now())))
		n.scrape(runaway, 0, 4*limit)
		require.LessOrEqual(t, n.live(), 2*limit)
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, limit/16))
		var broken error
		if n.counted() > limit+limit/reservePart {
			broken = fmt.Errorf("%d series count, with a limit of %d", n.counted(), limit)
		}
		knownbug.Open(t, "unrefused-runaway-doubles", broken)
	})
}

func TestKnownAnHeirThatCannotBeToldLetsASmallerRunawayDouble(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const steady = limit * 3 / 10
		runaway := of("bad", "x")
		for range 3 {
			n.scrape(of("web", "y"), 0, steady)
			n.scrape(of("api", "z"), 0, steady)
		}
		require.Positive(t, n.scrape(runaway, 0, limit))
		before := n.live()
		n.start(New(limit))
		n.ledger.SetUntold(true)
		n.scrape(runaway, 0, 4*limit)
		require.LessOrEqual(t, n.live()-2*steady, 2*(before-2*steady)+limit/groupPart)
		var broken error
		if n.live() > before+limit/groupPart {
			broken = fmt.Errorf("%d series became %d, with a limit of %d", before, n.live(), limit)
		}
		knownbug.Open(t, "untold-heir-doubles-small-runaway", broken)
	})
}

func TestKnownSeriesThatEndedJustBeforeARestartCountAgain(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const size = limit * 7 / 8
		for range 3 {
			n.scrape(of("api", "x"), 0, size)
		}
		n.end(of("api", "x"), 0, size)
		n.sh.Flush()
		n.sh.Reopen()
		n.start(New(limit))
		var broken error
		if refused := n.scrape(of("api", "renamed"), 0, size); refused > 0 {
			broken = fmt.Errorf("%d series are refused for the sake of ended ones", refused)
		}
		knownbug.Open(t, "restart-forgets-markers", broken)
	})
}

// The node has one metric in four shards, and all its series are replaced in one scrape.
func TestKnownAWholeRolloutWithinTheLimitMeetsTheCeiling(t *testing.T) {
	const perSeries = 100
	withNode(t, func(t *testing.T, n *node) {
		api, size := of("api", "x"), limit*8/10
		m := Memory{Total: limit * perSeries * 100 / countedPercent}
		measure := func() {
			weight := int64(n.live())
			m.Series = store.SeriesMemory{Weight: weight, Bytes: weight * perSeries}
			m.LargestShard = m.Series.Bytes / 4
			n.ledger.SetRoom(m.Room())
		}
		for range 5 {
			require.Zero(t, n.scrape(api, 0, size))
		}
		waiting := 0
		for from := 0; from < size; from += size / 8 {
			measure()
			n.end(api, from, from+size/8)
			causes := n.write(request{src: api, from: size + from, to: size + from + size/8, times: ago(0)})
			require.Zero(t, causes[batch.SeriesLimit])
			waiting += causes[batch.Crowded]
		}
		var broken error
		if waiting > 0 {
			broken = fmt.Errorf("%d of %d new series must wait for old ones to retire", waiting, size)
		}
		knownbug.Open(t, "rollout-holds-whole-sender", broken)
	})
}
