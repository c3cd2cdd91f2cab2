package gather_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// simulate runs a test on a fake clock, so its durations are exact and not the machine's.
func simulate(t *testing.T, nodes int, test func(t *testing.T, f *fleet)) {
	bubble.Test(t, func(t *testing.T) {
		test(t, newFleet(nodes))
		time.Sleep(time.Minute) // Probes end by themselves.
	})
}

func TestAWideInstantOfASummaryAsksEveryWarmReplica(t *testing.T) {
	simulate(t, 8, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		for series, nodes := range map[int64]int{1000: 4, 1_000_000: 8} {
			f.series = series
			if got := f.mustRead(t, "a").answers[0]; got.Summary == nil {
				t.Fatal("the summary did not answer")
			}
			if sent := f.sent(); len(sent) < nodes || len(sent) > nodes+1 {
				t.Errorf("%d series went to %v, want %d nodes", series, sent, nodes)
			}
		}
	})
}

func TestSmallReadsAskFewNodesAndLargeOnesAll(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		all := map[string]int{"n0": 1, "n1": 1, "n2": 1}
		f.mustRead(t, "a", "b")
		if !maps.Equal(f.sent(), all) {
			t.Error("a read of unknown size did not use each replica once")
		}
		f.all(behaviour{series: 100_000})
		f.mustRead(t, "a", "b")
		if sent := f.sent(); len(sent) != 1 || slices.Max(slices.Collect(maps.Values(sent))) != 1 {
			t.Errorf("a small read sent %v", sent)
		}
		f.mustRead(t, "a", "b")
		if !maps.Equal(f.sent(), all) {
			t.Error("a large read did not use each replica once")
		}
	})
}

func TestOneBadNodeFailsNothingAndDelaysOneQuery(t *testing.T) {
	noLease := func(cluster.ShardID, plan.ID) shardapi.Status { return shardapi.Unavailable }
	for name, bad := range map[string]behaviour{
		"dead": {dead: true}, "paused": {paused: true}, "slow": {delay: 5 * time.Second}, "no lease": {status: noLease},
	} {
		for _, summary := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " summary=", summary), func(t *testing.T) {
				simulate(t, 6, func(t *testing.T, f *fleet) { survive(t, f, bad, summary) })
			})
		}
	}
}

func survive(t *testing.T, f *fleet, bad behaviour, summary bool) {
	if summary {
		f.summarize(t, "a")
	}
	f.mustRead(t, "a")
	f.sent()
	f.mustRead(t, "a")
	victim := slices.Min(slices.Collect(maps.Keys(f.sent())))
	f.only(victim, bad)
	const queries = 1000
	delayed, worst := 0, time.Duration(0)
	for range queries {
		o := f.mustRead(t, "a")
		if (o.answers[0].Summary != nil) != summary {
			t.Fatalf("the path changed: %s", o.answers[0].Miss.Why)
		}
		worst = max(worst, o.took)
		if o.took > 0 {
			delayed++
		}
		time.Sleep(5 * time.Millisecond)
	}
	t.Logf("%d of %d queries were delayed, by at most %v", delayed, queries, worst)
	if delayed > queries/200 || worst > 400*time.Millisecond {
		t.Error("that is too many or too long")
	}
	f.all(behaviour{})
	for range 2 { // The first query after a pause sends the probe.
		time.Sleep(5 * time.Second)
		f.mustRead(t, "a")
	}
	if f.sent()[victim] == 0 {
		t.Error("the node was not used again after it recovered")
	}
}

func TestALongReadIsNotRepeated(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.all(behaviour{delay: 30 * time.Second})
		f.mustRead(t, "a")
		if !maps.Equal(f.sent(), map[string]int{"n0": 1, "n1": 1, "n2": 1}) {
			t.Error("nodes that answer probes were hedged")
		}
	})
}

func TestWaitsOutAFailoverAndThenRefuses(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		outage := func(d time.Duration) {
			until := time.Now().Add(d)
			f.all(behaviour{status: func(shard cluster.ShardID, _ plan.ID) shardapi.Status {
				if shard == 5 && time.Now().Before(until) {
					return shardapi.Unavailable
				}
				return shardapi.OK
			}})
		}
		outage(4 * time.Second)
		if o := f.mustRead(t, "a"); o.took < 4*time.Second || o.took > 4500*time.Millisecond {
			t.Errorf("the read took %v", o.took)
		}
		outage(time.Hour)
		o := f.read(t, "a")
		if fault.KindOf(o.err) != fault.KindRefused || !strings.Contains(o.err.Error(), "shard 5") || o.took < gather.DefaultTimeout {
			t.Errorf("after %v: %v", o.took, o.err)
		}
		f.all(behaviour{paused: true})
		if o := f.read(t, "a"); fault.KindOf(o.err) != fault.KindRefused {
			t.Errorf("with every node paused: %v", o.err)
		}
	})
}

func TestFollowsTheMapWhileItWaits(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.set(func(node string) behaviour { return behaviour{dead: node != "moved"} })
		time.AfterFunc(time.Second, func() {
			m := *f.Map()
			m.Members = maps.Clone(m.Members)
			m.Members["n1"] = cluster.Member{ID: "n1", Address: "moved"}
			f.m.Store(&m)
		})
		f.mustRead(t, "a")
	})
}

func TestErrorsOfNodes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		for _, err := range []error{fault.Refused("overloaded"), fault.Limit("too large"), errors.New("evaluation failed")} {
			f.all(behaviour{err: err})
			if o := f.read(t, "a"); o.err.Error() != err.Error() || fault.KindOf(o.err) != fault.KindOf(err) || o.took > 0 {
				t.Errorf("%v became %v after %v", err, o.err, o.took)
			}
		}
	})
}

func TestAReadThatIsTooLargeForOneNodeIsSpreadOverAll(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.mustRead(t, "a") // From now on it is taken for small.
		f.all(behaviour{mostShards: shards/3 + 1})
		f.mustRead(t, "a")
		if sent := f.sent(); sent["n0"]+sent["n1"]+sent["n2"] != 4 {
			t.Errorf("frames: %v", sent)
		}
		// Calls that are hedged before they fail may be spread unevenly. But the read must not wait for them again.
		f.all(behaviour{mostShards: shards/3 + 1, delay: 5 * time.Second})
		if o := f.read(t, "a"); o.took > 20*time.Second || (o.err != nil && fault.KindOf(o.err) != fault.KindLimit) {
			t.Errorf("a slow read got %v after %v", o.err, o.took)
		}
		f.all(behaviour{mostShards: shards/3 - 1})
		if o := f.read(t, "a"); fault.KindOf(o.err) != fault.KindLimit {
			t.Errorf("a read that fits nowhere got %v", o.err)
		}
	})
}

func TestEachWarmReplicaIsTriedBeforeTheExactPath(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		cold := behaviour{status: func(shard cluster.ShardID, summary plan.ID) shardapi.Status {
			if summary != 0 && shard == 0 {
				return shardapi.NotCovered
			}
			return shardapi.OK
		}}
		for _, node := range []string{"n0", "n1"} {
			f.only(node, cold)
			if f.mustRead(t, "a").answers[0].Summary == nil {
				t.Errorf("with only %s cold, the leaf went exact", node)
			}
		}
		f.all(cold)
		if a := f.mustRead(t, "a").answers[0]; a.Summary != nil || !strings.Contains(a.Miss.Why, "shard 0") {
			t.Errorf("with one shard cold everywhere: summary %v, %q", a.Summary, a.Miss.Why)
		}
	})
}

func TestYoungSummaryIsRefusedEvenIfANodeOffersIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.all(behaviour{from: 1001})
		if f.mustRead(t, "a").answers[0].Summary != nil {
			t.Error("a summary answered for a time that it does not cover")
		}
	})
}

func TestHalfPushLeavesOlderSummariesServing(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "old")
		f.summarize(t, "new")
		lagging := behaviour{behind: 1, status: func(_ cluster.ShardID, summary plan.ID) shardapi.Status {
			if summary == 2 {
				return shardapi.NoSummary
			}
			return shardapi.OK
		}}
		f.set(func(node string) behaviour {
			if node == "n0" {
				return behaviour{}
			}
			return lagging
		})
		o := f.mustRead(t, "old", "new")
		if o.version != 1 || o.answers[0].Summary == nil || o.answers[1].Summary != nil {
			t.Errorf("version %d, from summaries %v and %v", o.version, o.answers[0].Summary, o.answers[1].Summary)
		}

		// Only the replica that is not warm lags, but an exact leaf hears from it, which takes W below the new summary.
		f.only("n2", lagging)
		o = f.mustRead(t, "new", "other")
		if o.version != 1 || o.answers[0].Summary != nil {
			t.Errorf("version %d, from summary %v", o.version, o.answers[0].Summary)
		}
	})
}

func TestJudge(t *testing.T) {
	hour := leaf.Between(0, 3600, 60)
	from := func(since, applied uint64, from, to int64) gather.Evidence {
		return gather.Evidence{Summary: &plan.Summary{Since: since}, Cover: hour, Applied: applied, From: from, To: to}
	}
	f := func(name string, gateway, want uint64, broken []int, leaves ...gather.Evidence) {
		t.Helper()
		if w, got := gather.Judge(gateway, leaves); w != want || !slices.Equal(got, broken) {
			t.Errorf("%s: version %d, broken %v", name, w, got)
		}
	}
	f("no leaves", 7, 7, nil)
	f("shards ahead of the gateway", 7, 7, nil, from(7, 9, 0, 3600))
	f("shards behind, older summary", 7, 5, nil, from(5, 5, 0, 3600))
	f("another leaf's shard is behind", 7, 6, []int{0}, from(7, 7, 0, 3600), from(3, 6, 0, 3600))
	f("an exact leaf's shard is behind", 7, 6, []int{1}, gather.Evidence{Applied: 6}, from(7, 7, 0, 3600))
	f("coverage starts late", 7, 7, []int{0}, from(1, 7, 1, 3600))
	f("coverage ends early", 7, 7, []int{0}, from(1, 7, 0, 3599))
}

// TestEachShardCountsOnceInChaos lets every call fail, stall or answer in part, so that hedges overlap in every way.
func TestEachShardCountsOnceInChaos(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, 3+int(seed%5), func(t *testing.T, f *fleet) {
				f.summarize(t, "a")
				f.summarize(t, "b")
				rng := rand.New(rand.NewPCG(seed, 0))
				f.set(func(string) behaviour {
					refusing := rng.Uint64() & rng.Uint64() & rng.Uint64() & rng.Uint64()
					return behaviour{
						dead: rng.IntN(10) == 0, paused: rng.IntN(10) == 0, behind: uint64(rng.IntN(20) / 19),
						delay: time.Duration(rng.ExpFloat64() * float64(100*time.Millisecond)),
						status: func(shard cluster.ShardID, _ plan.ID) shardapi.Status {
							return shardapi.Status(1 - refusing>>shard&1)
						},
					}
				})
				answered := 0
				for range 50 {
					o := f.read(t, "a", "b", "c")
					if o.err == nil {
						answered++
					} else if fault.KindOf(o.err) != fault.KindRefused {
						t.Fatal(o.err)
					}
					for _, a := range o.answers {
						if a.Applied < o.version || (a.Summary != nil && a.Summary.Since > o.version) {
							t.Fatalf("version %d with evidence %+v", o.version, a.Evidence)
						}
					}
				}
				if answered < 45 {
					t.Errorf("only %d of 50 reads were answered", answered)
				}
			})
		})
	}
}
