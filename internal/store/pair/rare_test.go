package pair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/store/pair"
)

// In these worlds a shuffled backlog is by chance evenly spaced, or many replicas fail at once.
func TestRareWorldsKeepTheInvariants(t *testing.T) {
	for _, seed := range []uint64{1202, 1724, 2355, 6202, 6322, 6822, 7662, 7780} {
		assert.NoError(t, worldOf(seed).check(pair.New, seed), "seed %d", seed)
	}
}

// A standby's sample that waited in the queue made it late at every scrape, so some series never went to it.
func TestAStandbyThatWasLateOnceGetsAllItsSeriesBack(t *testing.T) {
	for _, seed := range []uint64{9021, 16125} {
		assert.NoError(t, worldOf(seed).check(pair.New, seed), "seed %d", seed)
	}
}

func TestTheSameOfSeveralStandbysStandsInForEachSeries(t *testing.T) {
	for _, seed := range []uint64{3951, 4447, 5605, 5730, 7147} {
		w := worldOf(seed)
		w.manyAgree = true
		assert.NoError(t, w.check(pair.New, seed), "seed %d", seed)
	}
}

// The writer comes back, or a counter is reset, while samples are tentative.
func TestATentativeSampleGoesOnlyForAnotherOfThatScrape(t *testing.T) {
	for _, seed := range []uint64{257, 602, 1065, 1441, 1547, 2927, 5482, 7019} {
		w := worldOf(seed)
		w.watchful = true
		assert.NoError(t, w.check(pair.New, seed), "seed %d", seed)
	}
}

// The interval is raised or lowered. In all but the first world, some series retire before the backlog comes.
func TestABacklogThatSpansANewIntervalIsStoredOnce(t *testing.T) {
	for _, seed := range []uint64{2073, 1069, 626, 2397, 6061, 1400} {
		assert.NoError(t, inTheEnd(t, seed), "seed %d", seed)
	}
}

func TestASuccessThatIsSentAgainRefutesNoMore(t *testing.T) {
	for _, seed := range []uint64{7227, 7466} {
		assert.NoError(t, worldOf(seed).check(pair.New, seed), "seed %d", seed)
	}
}

// Of four replicas, the writer misses a scrape and one loses the target. A third's next success is too near the writer's to be stored.
func TestASuccessThatIsLeftOutStillRefutesAMarker(t *testing.T) {
	const seed = 10548
	assert.NoError(t, worldOf(seed).check(pair.New, seed))
}
