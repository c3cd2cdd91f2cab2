package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReaderIsFilledOnlyWhereTheHistoryThatIsLeftOutIsWhole(t *testing.T) {
	const input = `{record: r, expr: "sum by (site) (x)"}`
	for name, c := range map[string]struct {
		record  func(w *world)
		isWhole bool
	}{
		"a Prometheus had all sites": {isWhole: true, record: func(w *world) { w.recordElsewhere(groupOf(input), "eu1", now-3*hour, now-hour) }},
		"it had one": {record: func(w *world) {
			w.recordElsewhere(groupOf(`{record: r, expr: 'sum by (site) (x{site="a"})'}`), "", now-3*hour, now-hour)
		}},
		"an earlier form had no sites": {record: func(w *world) {
			w.record(w.compile(w.groups[0].Key.Namespace.Name, groupOf(`{record: r, expr: sum(x)}`)), now-3*hour, now-hour)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, groupOf(input+`, {record: all, expr: 'sum(r{site=~"a|b"}) or vector(0)'}`))
			w.send(`x{site="a"}`, now-6*hour, now, steady(100))
			w.send(`x{site="b"}`, now-6*hour, now, steady(100))
			c.record(w)
			fill := w.backfill(5 * hour)["all"]
			require.Equal(t, c.isWhole, !stretches(fill.LeftOut).has(now-2*hour), "%v", fill.LeftOut)
			require.Equal(t, c.isWhole, len(w.at("all", now-2*hour)) > 0)
			for _, s := range fill.LeftOut {
				require.Empty(t, w.at("all", s.From), "the last value ends there")
			}
			require.EqualValues(t, 200, w.sum("min_over_time(all[5h])", now))
			require.EqualValues(t, 200, w.sum("max_over_time(all[5h])", now))
		})
	}
}

func TestABackfillDoesNotDoubleARuleThatHasGainedALabel(t *testing.T) {
	w := newWorld(t, groupOf(`{record: r, expr: sum(x), labels: {team: docks}}`))
	w.send("x", now-6*hour, now, steady(100))
	w.record(w.compile(w.groups[0].Key.Namespace.Name, groupOf(`{record: r, expr: sum(x)}`)), now-3*hour, now-hour)
	require.Len(t, w.backfill(5 * hour)["r"].LeftOut, 1)
	require.EqualValues(t, 100, w.sum("max_over_time(sum(r)[4h:1m])", now))
}

// kube-prometheus computes a month's requests this way. Its Prometheus has an external label, which the sum drops.
func TestAWindowIsNotFilledWhereItsInputHasTwoSetsOfLabels(t *testing.T) {
	const input, reader = `{record: r, expr: "sum(x)"}`, `{record: mean, expr: "sum(avg_over_time(r[30m]))"}`
	for _, fixed := range []string{"", "cluster: eu1"} {
		w := newWorld(t, "groups: [{name: g, labels: {"+fixed+"}, rules: ["+input+", "+reader+", {record: last, expr: sum(r)}]}]")
		w.send("x", now-6*hour, now, steady(100))
		w.recordElsewhere(groupOf(input), "eu1", now-3*hour, now-hour)
		for range 2 {
			fills := w.backfill(4 * hour)
			require.EqualValues(t, 100, w.sum("max_over_time(mean[4h])", now))
			require.EqualValues(t, 100, w.sum("last", now-178*minute), "an instant has only one of the two")
			for _, whole := range []int64{now - 200*minute, now - 2*hour, now - 10*minute} {
				require.EqualValues(t, 100, w.sum("mean", whole))
			}
			for _, seam := range []int64{now - 165*minute, now - 45*minute} {
				require.Equal(t, fixed == "", stretches(fills["mean"].LeftOut).has(seam))
				require.Equal(t, fixed == "", len(w.at("mean", seam)) == 0)
			}
		}
	}
}

func TestAnOptionalLabelIsNoExternalOne(t *testing.T) {
	const input = `{record: q, expr: "sum by (job, zone) (y)"}`
	w := newWorld(t, "groups: [{name: g, rules: ["+input+`, {record: mean, expr: "sum(avg_over_time(q[30m]))"}]}]`)
	w.send(`y{job="a"}`, now-6*hour, now, steady(50))
	w.send(`y{job="a", zone="1"}`, now-6*hour, now, steady(50))
	w.recordElsewhere(groupOf(input), "", now-3*hour, now-hour)
	require.Empty(t, w.backfill(4 * hour)["mean"].LeftOut)
	for _, seam := range []int64{now - 165*minute, now - 45*minute} {
		require.EqualValues(t, 100, w.sum("mean", seam))
	}
}

func TestFurtherLabelsAreFollowedThroughOtherRules(t *testing.T) {
	const input, reader = `{record: r, expr: "sum(x)"}`, `{record: mean, expr: "sum(avg_over_time(between[30m]))"}`
	for name, c := range map[string]struct {
		between          string
		isRecorded, kept bool
		offset           int64
	}{
		"kept":         {between: `{record: between, expr: r / 100}`, kept: true},
		"recorded too": {between: `{record: between, expr: r / 100}`, kept: true, isRecorded: true},
		"by two rules": {between: `{record: first, expr: r / 10}, {record: between, expr: first / 10}`, kept: true},
		"later":        {between: `{record: between, expr: r offset 40m / 100}`, kept: true, offset: 40 * minute},
		"renamed":      {between: `{record: between, expr: 'sum by (site) (label_replace(r, "site", "$1", "cluster", "(.*)")) / 100'}`, kept: true},
		"summed away":  {between: `{record: between, expr: sum(r) / 100}`},
		"by a second":  {between: `{record: first, expr: r / 100}, {record: between, expr: sum(first)}`},
		"overwritten":  {between: `{record: between, expr: r / 100, labels: {cluster: all}}`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, groupOf(input+", "+c.between+", "+reader))
			w.send("x", now-8*hour, now, steady(100))
			recorded := input
			if c.isRecorded {
				recorded += ", " + c.between
			}
			w.recordElsewhere(groupOf(recorded), "eu1", now-4*hour, now-2*hour)
			for range 2 {
				leftOut := stretches(w.backfill(5 * hour)["mean"].LeftOut)
				require.EqualValues(t, 1, w.sum("max_over_time(mean[5h])", now))
				for _, whole := range []int64{now - 260*minute, now - 3*hour, now - hour} {
					require.EqualValues(t, 1, w.sum("mean", whole+c.offset))
				}
				seam := now - 225*minute + c.offset // At the other one r has a gap, which leaves any reader out.
				require.Equal(t, c.kept, leftOut.has(seam), "%v", leftOut)
				require.Equal(t, c.kept, len(w.at("mean", seam)) == 0)
			}
		})
	}
}
