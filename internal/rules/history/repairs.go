package history

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// handOverTimeout is how long a backfill tries to tell the repair of its times, even if its client has gone.
const handOverTimeout = 30 * time.Second

// Repairs takes over the times that one backfill fills, as ruler.Backfill does.
type Repairs interface {
	Begin(context.Context, *ruleset.Rule) (covered repair.Stretches)
	Note(*ruleset.Rule, repair.Stretches)
	HandOver(context.Context) error
	Await(context.Context) (unrepaired map[*ruleset.Rule]error, _ error)
}

type noRepairs struct{}

func (noRepairs) Begin(context.Context, *ruleset.Rule) repair.Stretches  { return nil }
func (noRepairs) Note(*ruleset.Rule, repair.Stretches)                   {}
func (noRepairs) HandOver(context.Context) error                         { return nil }
func (noRepairs) Await(context.Context) (map[*ruleset.Rule]error, error) { return nil, nil }

func (p *Past) repairsOf(groups []*ruleset.Group) Repairs {
	if p.NewRepairs == nil {
		return noRepairs{}
	}
	return p.NewRepairs(groups)
}

func handOverTo(ctx context.Context, repairs Repairs) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverTimeout)
	defer cancel()
	return repairs.HandOver(ctx)
}

// runFor is run that tells the repair of the times that it has filled.
func (f *filler) runFor(ctx context.Context, index ruleset.Index, repairs Repairs) error {
	if !f.writes {
		return f.run(ctx, index)
	}
	for _, r := range f.rules {
		f.covered = repairs.Begin(ctx, r) // Twins share that.
	}
	err := f.run(ctx, index)
	// A repair knows nothing of a pair's history, of displaced results, or of events that an earlier evaluation saw late.
	special := slices.Concat(f.displaced, stretches{f.late, {From: earliest, To: f.pairedUntil}})
	times := f.first.With(f.leftToRepair...)
	for _, s := range special {
		times = times.Without(repair.Stretches{}.With(repair.Stretch{From: s.From, To: s.To + f.grid.Interval - 1}))
	}
	for _, r := range f.rules {
		repairs.Note(r, times)
	}
	return err
}

// noteFirst notes the steps of a batch that had no result of the unit before. Any other may be that of an earlier text.
func (f *filler) noteFirst(b *batch, steps []step) {
	if len(f.displacedIn(b)) > 0 {
		return
	}
	var first []repair.Stretch
	for _, s := range steps {
		if len(s.stored) == len(s.shared) {
			first = append(first, repair.Stretch{From: s.at, To: s.at + b.Step - 1})
		}
	}
	f.first = f.first.With(first...)
}

// leavesToRepair reports whether the repair will replace the stale marker that has taken a result's time. A displaced result
// would then stand beside that revision.
func (f *filler) leavesToRepair(at int64) bool {
	if len(f.covered.Within(repair.Stretch{From: at, To: at})) == 0 {
		return false
	}
	f.leftToRepair = f.leftToRepair.With(repair.Stretch{From: at, To: at + f.grid.Interval - 1})
	return true
}
