package ruler

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// Backfilled samples are recorded samples. Any gateway may run a backfill, so it tells each group's owner in a register which
// times it has filled. The owner takes those into its rules' eras, and repairs them as it does the live ones.
// That needs level.Repaired, since an owner that runs 0.6.0 would never answer.

// A backfill asks every backfillPoll whether its times are repaired, until they have made no progress for backfillPatience.
const backfillPoll, backfillPatience = 250 * time.Millisecond, 3 * time.Minute

var errUnrepaired = errors.New("its samples are stored, but some still wait for a repair")

// filledGroup is one backfill of one group.
type filledGroup struct {
	Number int64                    `json:"number"` // about when it ended, and above that of any earlier one
	Units  map[uint64]repair.Filled `json:"units"`  // by the ID of the rule that holds the state
}

// Backfill hands the times that one backfill fills to the repair. It is safe for concurrent use.
type Backfill struct {
	ruler *Ruler
	index ruleset.Index

	mu      sync.Mutex
	units   map[*ruleset.Group]map[uint64]*repair.Unit
	cursors map[*ruleset.Rule][]byte
	times   map[*ruleset.Rule]repair.Stretches
	numbers map[*ruleset.Group]int64 // of those that were handed over
}

// NewBackfill takes all groups of a tenant.
func (r *Ruler) NewBackfill(groups []*ruleset.Group) *Backfill {
	return &Backfill{
		ruler: r, index: ruleset.NewIndex(groups), units: map[*ruleset.Group]map[uint64]*repair.Unit{},
		cursors: map[*ruleset.Rule][]byte{}, times: map[*ruleset.Rule]repair.Stretches{}, numbers: map[*ruleset.Group]int64{},
	}
}

func (b *Backfill) unitOf(rule *ruleset.Rule) *repair.Unit {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.units[rule.Group] == nil {
		b.units[rule.Group] = repair.Units(rule.Group)
	}
	return b.units[rule.Group][rule.ID]
}

// Begin must precede a rule's first query. It returns the times that the repair covers already.
func (b *Backfill) Begin(ctx context.Context, rule *ruleset.Rule) (covered repair.Stretches) {
	if b.ruler.Level() < level.Repaired {
		return nil
	}
	u := b.unitOf(rule)
	// If the shards do not answer, the cursor is empty. All that they have ever got will then count as late.
	cursor := b.ruler.lookOnce(ctx, rule.Group.Key.Namespace.Tenant, []repair.Watch{repair.Filled{}.Look(u).Watch})[0].Cursor
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cursors[rule] = cursor
	state := b.ruler.savedState(rule.Group.Key).Of(u.Rules[0])
	return state.Repair.Covered(u, state.Done-rule.Group.Offset)
}

// Note takes the times at which the backfill has stored a rule's first results, which may have been empty.
func (b *Backfill) Note(rule *ruleset.Rule, times repair.Stretches) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, hasBegun := b.cursors[rule]; hasBegun {
		b.times[rule] = times.Within(repair.Stretch{From: b.ruler.Now().UnixMilli() - rule.Group.Offset - repair.Reach, To: math.MaxInt64})
	}
}

// filledOf returns the times that all of a unit's rules have filled, if a rule holds that unit's state.
func (b *Backfill) filledOf(rule *ruleset.Rule) (_ repair.Filled, ok bool) {
	u := b.unitOf(rule)
	times := b.times[rule]
	for _, twin := range u.Rules {
		times = times.Intersection(b.times[twin])
	}
	return repair.Filled{Text: u.Text(), Cursor: b.cursors[rule], Times: times}, u.Rules[0] == rule && len(times) > 0
}

// HandOver tells the groups' owners of the times. It follows the last Note, also if the backfill has failed.
func (b *Backfill) HandOver(ctx context.Context) (err error) {
	groups := map[*ruleset.Group]map[uint64]repair.Filled{}
	for rule := range b.times {
		if filled, ok := b.filledOf(rule); ok {
			if groups[rule.Group] == nil {
				groups[rule.Group] = map[uint64]repair.Filled{}
			}
			groups[rule.Group][rule.ID] = filled
		}
	}
	for g, units := range groups {
		err = cmp.Or(err, b.ruler.editFilled(ctx, g.Key, func(list []filledGroup) []filledGroup {
			number := b.ruler.Now().UnixMilli()
			for _, earlier := range list {
				number = max(number, earlier.Number+1)
			}
			for _, state := range b.ruler.savedState(g.Key).Rules {
				number = max(number, state.Repair.Backfill+1)
			}
			b.numbers[g] = number
			return append(list, filledGroup{number, units})
		}))
	}
	return err
}

// editFilled also forgets the backfills that are out of reach, which a gateway has left when it died.
func (r *Ruler) editFilled(ctx context.Context, key ruleset.Key, edit func([]filledGroup) []filledGroup) error {
	for {
		if err := r.sync(ctx); err != nil {
			return err
		}
		reg := r.mirror.Get(filledPrefix + key.String())
		var list []filledGroup
		_ = decode(reg.Value, &list) // A list that cannot be read is replaced.
		list = slices.DeleteFunc(list, func(f filledGroup) bool { return f.Number < r.Now().UnixMilli()-repair.Reach })
		var value []byte
		if list = edit(list); len(list) > 0 {
			value = encode(list)
		}
		_, err := r.mirror.Put(ctx, filledPrefix+key.String(), reg.Version, value, r.Now())
		if !errors.Is(err, mirror.ErrLost) {
			return err
		}
	}
}

// Await follows HandOver. It returns once the times are what their expressions give, or with the rules that have stopped short of that.
func (b *Backfill) Await(ctx context.Context) (unrepaired map[*ruleset.Rule]error, _ error) {
	waiting := map[*ruleset.Rule]int64{} // and the time up to which each is repaired
	for rule := range b.times {
		if _, ok := b.filledOf(rule); ok {
			waiting[rule] = math.MinInt64
		}
	}
	for progressAt := time.Now(); len(waiting) > 0 && time.Since(progressAt) < backfillPatience; {
		if !pulse.Sleep(ctx, backfillPoll+time.Duration(len(waiting))*time.Millisecond) {
			return nil, ctx.Err()
		}
		_ = b.ruler.syncBriefly(ctx) // Otherwise nothing makes progress.
		for rule, before := range waiting {
			until := b.repairedUntil(ctx, rule)
			if until > before {
				progressAt = time.Now()
				waiting[rule] = until
			}
			if until >= b.times[rule].Hull().To-rule.Group.Grid.Interval+1 {
				delete(waiting, rule)
			}
		}
	}
	unrepaired = map[*ruleset.Rule]error{}
	for rule := range waiting {
		unrepaired[rule] = errUnrepaired
		delete(b.numbers, rule.Group)
	}
	for g, number := range b.numbers {
		_ = b.ruler.editFilled(ctx, g.Key, func(list []filledGroup) []filledGroup { // Or the next backfill will.
			return slices.DeleteFunc(list, func(f filledGroup) bool { return f.Number == number })
		})
	}
	return unrepaired, nil
}

// repairedUntil returns the time up to which a rule, and those that it reads, have nothing due.
func (b *Backfill) repairedUntil(ctx context.Context, rule *ruleset.Rule) int64 {
	own, exists := b.ruler.savedState(rule.Group.Key).Rules[rule.ID]
	latest := b.ruler.catalog().groups[rule.Group.Key]
	if !exists && (latest == nil || latest.Since != rule.Group.Since) { // An edit has removed the rule.
		return math.MaxInt64
	}
	if own.Repair.Backfill < b.numbers[rule.Group] {
		return math.MinInt64
	}
	var inputs []recordedInput
	upstream, _ := b.index.UpstreamRules(rule, maxUpstream)
	for _, source := range upstream {
		if u := b.unitOf(source); u != nil {
			state := b.ruler.savedState(source.Group.Key).Of(u.Rules[0])
			inputs = append(inputs, recordedInput{u, state.Repair, state.Done - source.Group.Offset})
		}
	}
	until, ok := repairedUntil(inputs, func(watches []repair.Watch) []repair.Changes {
		return b.ruler.lookOnce(ctx, rule.Group.Key.Namespace.Tenant, watches)
	})
	if !ok {
		return math.MinInt64
	}
	return until
}

func (r *Ruler) lookOnce(ctx context.Context, tenant string, watches []repair.Watch) []repair.Changes {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	return r.cfg.Repairs.Look(ctx, tenant, watches)
}

// filledGroups is a group's register of backfills, as its worker has last read it.
type filledGroups struct {
	version register.Version
	list    []filledGroup
}

func (w *worker) backfills() []filledGroup {
	if reg := w.mirror.Get(filledPrefix + w.key.String()); reg.Version != w.repairs.filled.version {
		w.repairs.filled = filledGroups{version: reg.Version}
		_ = decode(reg.Value, &w.repairs.filled.list) // Its backfill then reports that it waits.
	}
	return w.repairs.filled.list
}

// adoptBackfills takes the times that backfills have filled into the state of a unit.
func (r *round) adoptBackfills(ctx context.Context, u *repair.Unit) {
	id := u.Rules[0].ID
	for _, backfill := range r.backfills() {
		state := r.next.Rules[id]
		filled, ok := backfill.Units[id]
		if !ok || backfill.Number <= state.Repair.Backfill {
			continue
		}
		w := r.repairs.watchingOf(id)
		if then := r.earlierUnit(id, filled.Text); then != nil {
			look := filled.Look(then)
			answers := r.askShards(ctx, []repair.Watch{look.Watch})
			if len(answers) == 0 || answers[0].Err != nil {
				w.nextLook = 0
				return
			}
			_, evaluated := r.progressOf(u)
			var late repair.Stretch
			state.Repair, late = state.Repair.Evaluating(u, evaluated).Adopting(filled, look, answers[0], evaluated)
			w.lateInPass = w.lateInPass.With(late)
		}
		w.nextLook = 0 // The backfill may also have filled what the live times read.
		state.Repair.Backfill = backfill.Number
		r.next.Rules[id] = state
		r.changed = true
	}
}
