package widen

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// logs is a cluster without faults or samples, in which entries commit at once.
type logs struct {
	t         testing.TB
	layout    placement.Layout
	states    [8]State
	index     uint64
	entries   []logged
	retries   bool              // as Move.Retries
	published cluster.Directory // as drivers know it
}

type logged struct {
	shard  cluster.ShardID
	entry  Entry
	state  State
	result Result
	effect Effect
}

func newLogs(t testing.TB) *logs { return &logs{t: t, layout: placement.Layout{Shards: 8, Spread: 2}} }

func named(pattern string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", pattern)}
}

func (l *logs) directory() cluster.Directory {
	d := cluster.NewDirectory(l.layout)
	for _, s := range l.states {
		d = d.Learn(s.Grids())
	}
	return d
}

func (l *logs) append(shard cluster.ShardID, e Entry) Result {
	l.index++
	state, result, effect := l.states[shard].Apply(cluster.Position{Epoch: 1, Index: l.index}, e)
	l.states[shard] = state
	l.entries = append(l.entries, logged{shard, e, state, result, effect})
	return result
}

// plan starts a move of the metric m to the first three shards that do not hold it.
func (l *logs) plan() *Move {
	d := l.directory()
	sources := d.Route(named("m")).Shards
	free := slices.DeleteFunc(d.Route(nil).Shards, func(id cluster.ShardID) bool { return slices.Contains(sources, id) })
	e, err := PlanOf(d, "m", placement.Shape{Bands: 1, Rows: 1, Splits: []placement.Split{placement.SplitOf("j", "i", 2)}}, free[:3])
	require.NoError(l.t, err)
	e.Move.Retries = l.retries
	require.True(l.t, l.append(e.Move.Coordinator(), e).OK)
	return l.states[e.Move.Coordinator()].Moves()[0]
}

// drive runs a new driver until it is idle, or is about to send a step. The driver's clock starts at 0 and jumps to waited.
func (l *logs) drive(shard cluster.ShardID, waited time.Duration, stopAt Step) {
	d := NewDriver(shard)
	calls := d.Calls(l.states[shard], l.published, 0)
	for {
		calls = append(calls, d.Calls(l.states[shard], l.published, waited)...)
		if len(calls) == 0 || calls[0].Entry.Step == stopAt {
			return
		}
		d.Done(calls[0], l.serve(calls[0]))
		calls = calls[1:]
	}
}

const noStop = lastStep + 1

func (l *logs) serve(c Call) Result {
	switch c.Action {
	case Warm:
		return Result{OK: true}
	case Copy:
		load, ok := Snapshot{State: l.states[c.Shard], Index: l.index}.NextLoad(c, EndOfTime)
		if !ok {
			return Result{}
		}
		load.Samples = []byte("samples")
		return l.append(c.Target, load)
	}
	return l.append(c.Shard, c.Entry)
}

func (l *logs) move() *Move {
	m := l.plan()
	l.drive(m.Coordinator(), 0, noStop)
	return m
}

func (l *logs) requireNoMoves() {
	for _, s := range l.states {
		require.Empty(l.t, s.Moves())
	}
}

func TestAMoveTakesItsStepsInOrder(t *testing.T) {
	l := newLogs(t)
	l.move()
	var steps []Step
	for _, e := range l.entries {
		steps = append(steps, e.entry.Step)
	}
	require.Equal(t, []Step{Plan, Begin, Load, Freeze, Load, Decide, Release, Open, Finish}, slices.Compact(steps))
	l.requireNoMoves()
}

func TestWhatRequestsGetBeforeEachStep(t *testing.T) {
	for step, want := range map[Step][4]Verdict{ // a source's read and write, and a target's
		Freeze:  {Proceed, Proceed, Missing, Missing},
		Decide:  {Proceed, Wait, Proceed, Wait},
		Release: {Proceed, Wait, Proceed, Wait},
		Open:    {Redirect, Redirect, Proceed, Wait},
		Finish:  {Redirect, Redirect, Proceed, Proceed},
	} {
		l := newLogs(t)
		m := l.plan()
		l.drive(m.Coordinator(), 0, step)
		source, target := l.states[m.Sources[1]], l.states[m.To.Shards[0]]
		pins := []Pin{{Metric: "m", Version: m.To.Version, Member: true}}
		require.Equal(t, want, [4]Verdict{
			source.AdmitRead(named("m"), nil).Verdict, source.AdmitDefine("m", nil).Verdict,
			target.AdmitRead(named("m"), pins).Verdict, target.AdmitDefine("m", pins).Verdict,
		}, "before step %d", step)
		require.Equal(t, Admission{}, source.AdmitDeletion(named("other"), nil))
		require.Equal(t, step == Open || step == Finish, len(l.directory().Grids()) > 0)

		l.drive(m.Coordinator(), 0, noStop) // a successor
		require.Equal(t, []*Grid{m.To}, l.directory().Grids())
		l.requireNoMoves()
	}
}

func TestAShardThatHasLostItsLogRefusesAPinnedRead(t *testing.T) {
	l := newLogs(t)
	m := l.move()
	pins := l.directory().Route(named(".+")).Pins(m.To.Shards[0])
	require.Equal(t, Missing, State{}.AdmitRead(named(".+"), pins).Verdict)
}

func TestAMoveWhoseDriverHasGoneIsCancelledAndLeavesOnlyHiddenCopies(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	l.drive(m.Coordinator(), 0, Decide)
	for _, shard := range m.To.Shards {
		l.drive(shard, InquireEvery, noStop)
	}
	l.drive(m.Sources[1], FreezeTimeout-1, noStop)
	require.Len(t, l.states[m.Coordinator()].Moves(), 2, "neither a target nor a short wait cancels")

	l.drive(m.Sources[1], FreezeTimeout, noStop)
	require.False(t, l.append(m.Coordinator(), m.entry(Decide)).OK)
	for _, shard := range m.participants() {
		l.drive(shard, InquireEvery, noStop)
		isTarget := slices.Contains(m.To.Shards, shard)
		require.Equal(t, isTarget, l.states[shard].Released("m"))
		require.Equal(t, !isTarget, l.states[shard].IsZero())
	}
	l.requireNoMoves()
	require.Empty(t, l.directory().Grids())
}

func TestASourceStaysFrozenOnceTheMoveIsDecided(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	l.drive(m.Coordinator(), 0, Release)
	l.drive(m.Sources[1], FreezeTimeout, noStop)
	require.Equal(t, Cancel, l.entries[len(l.entries)-1].entry.Step)
	require.Equal(t, Wait, l.states[m.Sources[1]].AdmitRef("m"))
}

func TestTheDriverStopsCopyingOnceASourceHasCancelled(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	d := NewDriver(m.Coordinator())
	for range 20 {
		for _, c := range d.Calls(l.states[m.Coordinator()], cluster.Directory{}, 0) {
			d.Done(c, l.serve(c))
			if c.Entry.Step == Freeze && c.Shard == m.Sources[1] {
				l.drive(c.Shard, FreezeTimeout, noStop)
			}
		}
	}
	l.requireNoMoves()
	require.Empty(t, l.directory().Grids())
}

// Every shard has a driver, and each last Load takes ten seconds, as in an overload.
func TestASlowSwitchIsPostponedUntilItFitsAndCopiesHistoryOnce(t *testing.T) {
	l := newLogs(t)
	l.retries = true
	m := l.plan()
	type underWay struct {
		Call
		driver *Driver
		due    time.Duration
	}
	var (
		drivers []*Driver
		calls   []underWay
		thawed  time.Duration
	)
	for id := range l.states {
		drivers = append(drivers, NewDriver(cluster.ShardID(id)))
	}
	const tick = 100 * time.Millisecond
	for now := time.Duration(0); now < 2*time.Minute; now += tick {
		for id, d := range drivers {
			for _, c := range d.Calls(l.states[id], l.published, now) {
				due := now
				if c.Action == Copy && l.states[c.Shard].AdmitRef("m") == Wait {
					due += 10 * time.Second
				}
				calls = append(calls, underWay{c, d, due})
			}
		}
		calls = slices.DeleteFunc(calls, func(c underWay) bool {
			if c.due <= now {
				c.driver.Done(c.Call, l.serve(c.Call))
			}
			return c.due <= now
		})
		if l.states[m.Sources[1]].AdmitRef("m") == Proceed {
			thawed += tick
		}
	}
	require.Equal(t, []*Grid{m.To}, l.directory().Grids())
	l.requireNoMoves()
	require.Greater(t, thawed, 2*FreezeTimeout+4*FreezeTimeout, "writes get time between the tries")
	for _, e := range l.entries {
		require.NotContains(t, []Step{Cancel, Rollback}, e.entry.Step)
		if e.entry.Step == Decide {
			require.Equal(t, 2, e.entry.Try)
		}
	}
}

func TestAPostponedTryCannotBeDecidedAndADecidedOneCannotBePostponed(t *testing.T) {
	for _, isDecided := range []bool{false, true} {
		l := newLogs(t)
		l.retries = true
		m := l.plan()
		l.drive(m.Coordinator(), 0, Decide)
		if isDecided {
			l.append(m.Coordinator(), m.entry(Decide))
		}
		l.drive(m.Sources[1], FreezeTimeout, noStop)
		l.append(m.Coordinator(), m.entry(Decide))
		require.Equal(t, isDecided, l.states[m.Coordinator()].get("m").decided)
		for _, source := range m.Sources {
			require.Equal(t, isDecided, l.states[source].AdmitRef("m") == Wait)
		}
	}
}

func TestEntriesOfFinishedMovesChangeNothing(t *testing.T) {
	l := newLogs(t)
	for range 4 {
		l.move()
		for _, e := range l.entries {
			after, _, effect := l.states[e.shard].Apply(cluster.Position{Epoch: 2, Index: 1000}, e.entry)
			require.Equal(t, l.states[e.shard], after)
			require.Equal(t, NoEffect, effect)
		}
	}
}

func TestALoadAppliesOnlyAtThePresentCursor(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	l.drive(m.Coordinator(), 0, Load)
	load := func(source int, from, to Cursor) []Cursor {
		e := m.entry(Load)
		e.Source, e.From, e.To = source, from, to
		reply := l.append(m.To.Shards[0], e).Cursors
		all := l.states[m.To.Shards[0]].get("m").cursors
		require.ElementsMatch(t, all[min(source, 2):min(source+1, 2)], reply)
		return all
	}
	first, second := Cursor{Index: 5, Before: 100}, Cursor{Index: 9, Before: 200}
	require.Equal(t, []Cursor{{}, {}}, load(0, first, second))
	require.Equal(t, []Cursor{first, {}}, load(0, Cursor{}, first))
	require.Equal(t, []Cursor{second, {}}, load(0, first, second))
	require.Equal(t, []Cursor{second, {}}, load(0, Cursor{}, first))
	require.Equal(t, []Cursor{second, {}}, load(2, Cursor{}, first))
}

func TestADirectoryKeepsTheHighestGeneration(t *testing.T) {
	l := newLogs(t)
	older, newer := l.move().To, l.move().To
	stale := cluster.NewDirectory(l.layout).Learn([]*Grid{older})
	fresh := stale.Learn([]*Grid{newer, older})
	require.Equal(t, older.Shards, stale.Route(named("m")).Shards)
	require.Equal(t, newer.Shards, fresh.Route(named("m")).Shards)
	require.NotEqual(t, stale.Route(named(".+")).Stamp(), fresh.Route(named(".+")).Stamp(), "though the shards are the same")
	require.Equal(t, stale.Route(named("other")), fresh.Route(named("other")))

	plan, err := PlanOf(stale, "m", newer.Shape, newer.Shards)
	require.NoError(t, err)
	require.False(t, l.append(plan.Move.Coordinator(), plan).OK)
}

func TestOtherMetricsKeepTheLayoutOfAnyRelease(t *testing.T) {
	grid := newLogs(t).move().To
	for _, layout := range []placement.Layout{placement.Default(), {Shards: 1024, Spread: 24}} {
		d := cluster.NewDirectory(layout).Learn([]*Grid{grid})
		require.Equal(t, placement.ShardsFor[cluster.ShardID](layout, named("a|b")), d.Route(named("a|b")).Shards)
		for i := range 50 {
			for _, metric := range []string{"a", "m"} {
				ls := labels.FromStrings("__name__", metric, "job", "j", "instance", "i", "pod", fmt.Sprint(i))
				shard, pins := d.ShardOf(ls)
				require.Contains(t, d.AppendShardsOf(nil, metric, placement.NewsOf(ls)[0]), shard)
				require.Equal(t, d.Route(named(metric)).Pins(shard), pins)
				if metric == "a" {
					require.EqualValues(t, layout.ShardOf(ls), shard)
				}
			}
		}
	}
}

func TestUnusablePlansAreRefused(t *testing.T) {
	d := newLogs(t).directory()
	source := d.Route(named("m")).Shards[0]
	for want, targets := range map[string][]cluster.ShardID{
		"cannot lie on 1 shards": {100},
		"a shard twice":          {100, 100},
		"holds it now":           {100, source},
	} {
		_, err := PlanOf(d, "m", placement.Shape{Bands: 1, Rows: 2}, targets)
		require.ErrorContains(t, err, want)
	}
}

func TestAMetricHasOneMoveAtATime(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	require.False(t, l.append(m.Coordinator(), l.entries[0].entry).OK)
	require.Equal(t, []*Move{m}, l.states[m.Coordinator()].Moves())
}

func TestNextLoad(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	before := func(step Step) State {
		l.drive(m.Coordinator(), 0, step)
		return l.states[m.Coordinator()]
	}
	serving, frozen, released := before(Freeze), before(Decide), before(Open)
	from := Cursor{Index: 5, Before: 100}
	for name, c := range map[string]struct {
		source Snapshot
		from   Cursor
		before int64
		want   Cursor // zero if the copy cannot go on
	}{
		"the first slice follows any deletion": {Snapshot{State: serving, Index: 9, Deleted: 8}, Cursor{}, -50, Cursor{Index: 9, Before: -50}},
		"a deletion that the cursor has seen":  {Snapshot{State: serving, Index: 9, Deleted: 5}, from, 200, Cursor{Index: 9, Before: 200}},
		"a later deletion":                     {Snapshot{State: serving, Index: 9, Deleted: 6}, from, 200, Cursor{}},
		"time does not go back":                {Snapshot{State: serving, Index: 9, Deleted: 0}, from, 50, Cursor{Index: 9, Before: 100}},
		"nor does the index":                   {Snapshot{State: serving, Index: 4, Deleted: 0}, from, 200, from},
		"not frozen":                           {Snapshot{State: serving, Index: 9, Deleted: 0}, from, EndOfTime, Cursor{Index: 9, Before: EndOfTime}},
		"frozen, with history left":            {Snapshot{State: frozen, Index: 9, Deleted: 0}, from, 200, Cursor{Index: 9, Before: 200}},
		"the last":                             {Snapshot{State: frozen, Index: 9, Deleted: 0}, from, EndOfTime, Cursor{Index: 9, Before: EndOfTime, Final: true}},
		"released":                             {Snapshot{State: released, Index: 9, Deleted: 0}, from, EndOfTime, Cursor{}},
	} {
		call := Call{Action: Copy, Move: m, Entry: m.entry(Load)}
		call.Entry.From = c.from
		load, ok := c.source.NextLoad(call, c.before)
		require.Equal(t, c.want != Cursor{}, ok, name)
		require.Equal(t, c.want, load.To, name)
	}
}
