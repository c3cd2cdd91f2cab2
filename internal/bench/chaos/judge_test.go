package chaos

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/mixed"
)

const (
	testOrigin  = 1_000_000
	testBatches = 8
	// Batch i is sent at second i and acknowledged half a second later. The read is sent while batch 5 is in flight.
	inFlight = 5
)

func at(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }

func batchSum(batch int) (sum float64) {
	for s := range seriesPerWriter {
		sum += float64(value(s, batch))
	}
	return sum
}

// faultless returns a record of one writer and one read, which has not seen the batch in flight.
func faultless() *record {
	r := &record{Origin: testOrigin, Audits: []audit{{}}, Versions: map[string][]uint64{"node-1": {1, 2, 5}}, Since: map[uint64]uint64{7: 2}}
	for batch := range testBatches {
		r.Writes = append(r.Writes, write{Batch: batch, Sent: at(float64(batch)), Acked: at(float64(batch) + 0.5)})
	}
	for i := range metrics * seriesPerWriter {
		s := &model.SampleStream{Metric: model.Metric{"writer": "0", "series": model.LabelValue(strconv.Itoa(i % seriesPerWriter))}}
		for batch := range testBatches {
			s.Values = append(s.Values, model.SamplePair{Timestamp: model.Time(r.timeOf(batch)), Value: model.SampleValue(value(i%seriesPerWriter, batch))})
		}
		r.Audits[0].Samples = append(r.Audits[0].Samples, s)
	}
	a := read{
		Panel: 2, Query: panel(2).query(r.timeOf(testBatches)), Gateway: "gateway-1", Due: at(5.1), Sent: at(5.1), Answered: at(5.2),
		Path: "summary", Version: 2, Trace: &client.Trace{Version: 2, Path: "summary", Leaves: []client.LeafTrace{{Summary: 7}}},
	}
	a.Trace.Leaves[0].Coverage.To, a.Sums[0] = a.Query.End, []float64{0}
	for batch := range inFlight {
		a.Sums[0][0] += batchSum(batch)
	}
	r.Reads = []read{a}
	return r
}

func TestJudgeCatchesEachBrokenPromise(t *testing.T) {
	exact := func(a *read) { a.Path, a.Trace = "exact", &client.Trace{Version: a.Version, Path: "exact"} }
	killed := func(h harm, victim string) *Episode {
		return &Episode{Victims: []string{victim}, Began: at(5), Whole: at(6), harm: h}
	}
	for name, c := range map[string]struct {
		change  func(*record, *read)
		episode *Episode
		broken  string
	}{
		"nothing wrong":                {change: func(*record, *read) {}},
		"part of a write in flight":    {change: func(_ *record, a *read) { a.Sums[0][0] += float64(value(3, inFlight)) }},
		"one sample lost for good":     {change: func(r *record, _ *read) { r.Audits[0].Samples[9].Values = r.Audits[0].Samples[9].Values[1:] }, broken: durable},
		"an exact answer is stale":     {change: func(_ *record, a *read) { exact(a); a.Sums[0][0] -= batchSum(inFlight - 1) }, broken: durable},
		"a summary lacks one sample":   {change: func(_ *record, a *read) { a.Sums[0][0] -= float64(value(0, 0)) }, broken: whole},
		"a summary covers too little":  {change: func(_ *record, a *read) { a.Trace.Leaves[0].Coverage.From = a.Query.End + 1 }, broken: whole},
		"a summary of a later version": {change: func(r *record, _ *read) { r.Since[7] = 3 }, broken: whole},
		"a node reverts":               {change: func(r *record, _ *read) { r.Versions["node-1"] = []uint64{1, 5, 4} }, broken: versioned},
		"an answer without a version":  {change: func(_ *record, a *read) { a.Trace = nil }, broken: versioned},
		"a write counts twice":         {change: func(_ *record, a *read) { a.Sums[0][0] += batchSum(0) + batchSum(inFlight) }, broken: sameAnswer},
		"a stored value has changed": {change: func(r *record, _ *read) {
			r.Audits[0].Samples[0].Values[testBatches-1].Value++
			r.Writes[testBatches-1].Acked = time.Time{}
		}, broken: sameAnswer},
		"one replica has lost a sample": {broken: durable, change: func(r *record, _ *read) {
			r.Audits = append(r.Audits, audit{Without: "a", Samples: r.Audits[0].Samples[1:]})
		}},
		"replicas differ in a failed write": {broken: sameAnswer, change: func(r *record, _ *read) {
			for i := range r.Writes {
				r.Writes[i].Acked = time.Time{}
			}
			r.Audits = append(r.Audits, audit{Without: "a"})
		}},
		"writes stop for good": {broken: healing, change: func(r *record, _ *read) {
			r.Writes = append(r.Writes, write{Writer: 1, Batch: 1000, Sent: at(9), Abandoned: at(9).Add(2 * timeout)})
		}},
		"a failure without a fault":     {change: func(_ *record, a *read) { a.Err = "503" }, broken: uninterrupted},
		"a write is rejected":           {change: func(r *record, _ *read) { r.Writes[0].Rejected = true }, broken: uninterrupted},
		"a failure with one node down":  {change: func(_ *record, a *read) { a.Err = "503" }, episode: killed(timeOnly, "node-1"), broken: available},
		"a failure at the dead gateway": {change: func(_ *record, a *read) { a.Err = "EOF" }, episode: killed(oneGateway, "gateway-1")},
		"a failure at the other":        {change: func(_ *record, a *read) { a.Err = "503" }, episode: killed(oneGateway, "gateway-2"), broken: available},
		"a summary's id is used again": {broken: versioned, change: func(r *record, _ *read) {
			r.Exprs = map[uint64][]string{7: {"sum(a)", "sum(b)"}}
		}},
		"a deletion fails without a fault": {broken: uninterrupted, change: func(r *record, _ *read) {
			r.Mixed = &mixed.Record{Deletions: []mixed.Deletion{{Exchange: mixed.Exchange{Sent: at(5), Ended: at(6), Status: 503}}}}
		}},
		"a panel of the mixed load never gets a summary": {broken: adaptive, change: func(r *record, _ *read) {
			r.Mixed = &mixed.Record{}
			for _, second := range []float64{1, 2, 3, 64} {
				miss := mixed.Exchange{Sent: at(second), Ended: at(second), Status: 200}
				r.Mixed.Reads = append(r.Mixed.Reads, mixed.Read{Exchange: miss, Request: mixed.Request{Panel: true}})
			}
		}},
		"a panel never gets a summary": {broken: adaptive, change: func(r *record, a *read) {
			exact(a)
			late := *a
			late.Due, late.Sent, late.Answered, late.Sums[0] = at(66), at(66), at(66), nil
			r.Reads = []read{*a, *a, *a, late}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, found := faultless(), findings{}
			c.change(r, &r.Reads[0])
			r.judge(slices.DeleteFunc([]*Episode{c.episode}, func(e *Episode) bool { return e == nil }), found)
			require.ElementsMatch(t, slices.DeleteFunc([]string{c.broken}, func(s string) bool { return s == "" }), slices.Collect(maps.Keys(found)), "%v", found)
		})
	}
}

func TestScheduleFollowsTheSeed(t *testing.T) {
	names := func(seed uint64) (names []string) {
		dealt, err := schedule(rand.New(rand.NewPCG(seed, 1)), nil, len(faults()))
		require.NoError(t, err)
		for _, f := range dealt {
			names = append(names, f.name)
		}
		return names
	}
	require.Equal(t, names(1), names(1))
	require.NotEqual(t, names(1), names(2))
	require.ElementsMatch(t, names(1), names(2))

	_, err := schedule(nil, []string{"gremlins"}, 0)
	require.ErrorContains(t, err, "gremlins")
}

func TestAMoveIsNoFailover(t *testing.T) {
	one := func(epoch int, replicas ...string) status {
		return status{Shards: []shard{{Epoch: epoch, Primary: replicas[0], InSync: replicas, Replicas: replicas}}}
	}
	require.Empty(t, failovers(one(1, "a", "b"), one(1, "a", "b")))
	require.Empty(t, failovers(one(1, "a", "b"), one(3, "a", "c")))
	require.Len(t, failovers(one(1, "a", "b"), one(3, "a", "b")), 1)
	require.Len(t, failovers(one(1, "a", "b"), one(1, "a", "b"), one(2, "a", "b")), 1)
	require.Empty(t, failovers(one(1, "a", "b"), one(2, "b", "a"), one(3, "a", "b")), "there and back")

	for owed, ending := range map[int]shard{
		1: {Primary: "b", InSync: []string{"a", "b"}},
		2: {Primary: "a", InSync: []string{"a", "b", "c"}},
		3: {Primary: "c", InSync: []string{"a", "b", "c"}},
	} {
		ending.Epoch, ending.Replicas = 1, []string{"a", "b"}
		before := status{Shards: []shard{ending}}
		require.Empty(t, failovers(before, one(1+owed, "a", "b")))
		require.Len(t, failovers(before, one(2+owed, "a", "b")), 1, "one more than the end of the move needs")
	}
}
