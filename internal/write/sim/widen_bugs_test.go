package sim

import (
	"flag"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/suite"
)

var clientsOnly = flag.Bool("clients-only", false, "have only clients' answers catch the planted bugs of widening")

// A wideningBug is a mistake made around the unchanged package widen.
type wideningBug string

const (
	openEarly        wideningBug = "opening before all sources release"
	skipLastCopy     wideningBug = "no copy after the freeze"
	actBeforeCommit  wideningBug = "acting before an entry commits"
	copyFromCutLog   wideningBug = "copying from a cut log"
	copyPastDeletion wideningBug = "copying past a deletion"
	ignoreVersion    wideningBug = "not telling two uses of a shard apart"
	thawAlone        wideningBug = "thawing without the coordinator"
	decideVoidTry    wideningBug = "deciding a try that was postponed"
	keepReplies      wideningBug = "keeping replies after a redirect"
	cacheByIndex     wideningBug = "caching by list index"
	releaseEarly     wideningBug = "releasing before the decision"
	keepRefs         wideningBug = "keeping refs after a release"
	showHidden       wideningBug = "reading a copy that other shards answer for"
)

// plant returns the request that carries out a driver's call, with the bug if there is one.
func (x *widening) plant(call widen.Call, correct request) request {
	switch step := call.Entry.Step; {
	case x.bug == thawAlone && step == widen.Cancel:
		return func(_ *process, respond func(reply)) { respond(reply{}) }
	case x.bug == decideVoidTry && step == widen.Decide:
		decide := call.Entry
		decide.Try = math.MaxInt32
		return x.appendTo(call.Shard, func(shard cluster.ShardID, c *contents) {
			x.stepEntry(decide)(shard, c)
			c.reply.Try = 0
		})
	case x.bug == actBeforeCommit && call.Action == widen.Append:
		return func(p *process, respond func(reply)) {
			x.appendTo(call.Shard, func(shard cluster.ShardID, c *contents) {
				x.stepEntry(call.Entry)(shard, c)
				respond(c.reply)
			})(p, respond)
		}
	case x.bug == releaseEarly && step == widen.Decide: // The coordinator's Release is the decision.
		release := call.Entry
		release.Step = widen.Release
		return x.appendTo(call.Shard, func(shard cluster.ShardID, c *contents) {
			x.stepEntry(release)(shard, c)
			x.stepEntry(call.Entry)(shard, c)
		})
	}
	return correct
}

// pinsAt returns a request's pins as a shard sees them. With ignoreVersion, a shard that holds a metric again takes any gateway for up to date.
func (x *widening) pinsAt(c *contents, pins []widen.Pin) []widen.Pin {
	if x.bug != ignoreVersion {
		return pins
	}
	for _, g := range c.moves.Grids() {
		if c.moves.AdmitRef(g.Metric) == widen.Proceed {
			pins = slices.Concat([]widen.Pin{{Metric: g.Metric, Version: g.Version}}, pins)
		}
	}
	return pins
}

func TestPlantedBugsOfWideningAreCaught(t *testing.T) {
	suite.Large(t)
	run := func(seed uint64, bug wideningBug, aim *moment, retries bool) error {
		x := newWidening(seed, nil)
		x.bug = bug
		x.aim = aim
		x.retries = retries
		x.clientsOnly = *clientsOnly
		return x.simulate().err
	}
	// Random faults find these too, but take many more seeds.
	aims := map[wideningBug]*moment{
		openEarly:      {step: widen.Release},
		decideVoidTry:  {step: widen.Decide},
		copyFromCutLog: {step: widen.Load},
	}
	for bug, symptom := range map[wideningBug]string{
		openEarly:        "lacks an acknowledged sample",
		skipLastCopy:     "lacks an acknowledged sample",
		actBeforeCommit:  "without a committed Decide",
		copyFromCutLog:   "lacks an acknowledged sample",
		copyPastDeletion: "has a deleted sample",
		ignoreVersion:    "belongs elsewhere",
		thawAlone:        "two shards take the writes",
		decideVoidTry:    "two shards take the writes",
		keepReplies:      "counts a sample twice",
		cacheByIndex:     "an answer",
		releaseEarly:     "without a committed Decide",
		keepRefs:         "belongs elsewhere",
		showHidden:       "counts a sample twice",
	} {
		if *clientsOnly {
			symptom = "an answer"
		}
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			retries := bug == decideVoidTry
			for seed := *first; seed < *first+5000; seed++ {
				if err := run(seed, bug, aims[bug], retries); err != nil && strings.Contains(err.Error(), symptom) {
					t.Logf("seed %d: %v", seed, err)
					require.NoError(t, run(seed, "", aims[bug], retries))
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}
