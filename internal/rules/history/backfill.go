package history

import (
	"context"
	"errors"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

var errCycle = errors.New("it depends on a rule that reads its own results, which only live evaluation can compute")

// Backfilled is the outcome of a backfill.
type Backfilled struct {
	From  int64  `json:"from_ms"` // later than was asked, if retention ends there
	Rules []Fill `json:"rules"`
}

// Fill is one rule's part of a backfill.
type Fill struct {
	Run
	Samples int `json:"samples"` // that were computed. Where one was stored already, that stays.
}

// Backfill evaluates the recording rules of some groups after the time from, each up to the time that done returns for it.
// A rule begins once those that it reads are stored.
func (p Past) Backfill(ctx context.Context, groups []*ruleset.Group, from int64, done func(*ruleset.Rule) int64) (Backfilled, error) {
	out := Backfilled{From: max(from, p.Floor()), Rules: []Fill{}}
	stages, cyclic := ruleset.RecordingOrder(groups)
	for _, stage := range stages {
		fills := make([]Fill, len(stage))
		err := p.eachRule(ctx, stage, func(ctx context.Context, i int) (err error) {
			fills[i], err = p.fill(ctx, stage[i], out.From, done(stage[i]))
			return err
		})
		if err != nil {
			return out, err
		}
		out.Rules = append(out.Rules, fills...)
	}
	for _, rule := range cyclic {
		f := Fill{Run: runOf(rule)}
		f.fail(errCycle)
		out.Rules = append(out.Rules, f)
	}
	return out, nil
}

func (p Past) fill(ctx context.Context, rule *ruleset.Rule, after, until int64) (Fill, error) {
	const floorMoves = 5 * 60_000 // at most, before the first samples are written
	f := Fill{Run: runOf(rule)}
	e := p.background()
	var last eval.Recording
	after = max(after, p.Floor()+floorMoves+rule.Group.Offset)
	err := f.sweep(ctx, rule.InHindsight(), after, until, func(task eval.Task) (eval.Tally, error) {
		res, err := e.Record(ctx, task, last)
		if err != nil {
			return res.Tally, err
		}
		filled, err := findFilledSlots(ctx, e, task)
		if err != nil {
			return res.Tally, err
		}
		missing := filled.missing(slices.Concat(res.Output.Samples, res.Output.Stale))
		_, err = p.Writer.Write(ctx, rule.Group.Key.Namespace.Tenant, missing)
		if err != nil && fault.KindOf(err) != fault.KindInvalid {
			return res.Tally, err
		}
		if !errors.Is(err, eval.ErrConflict) {
			f.fail(err)
		}
		f.Samples += res.Output.Len() - len(res.Output.Stale)
		last = res.After
		return res.Tally, nil
	})
	return f, err
}
