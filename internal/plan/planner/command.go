package planner

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

// Op is what an operator asks of the planner.
type Op string

// OpReport asks for what ReadReport reads, and OpChanges for Changes. Each of the others makes a plan version.
const (
	OpReport   Op = "report"
	OpChanges  Op = "changes"
	OpPin      Op = "pin"
	OpUnpin    Op = "unpin"
	OpForbid   Op = "forbid"
	OpAllow    Op = "allow"
	OpFreeze   Op = "freeze"
	OpUnfreeze Op = "unfreeze"
	// OpAbandon follows the cancelling of a query. It answers with the ids of the summaries that it will delete, if any.
	OpAbandon Op = "abandon"
)

// Command is the request that Ask takes, as JSON.
type Command struct {
	Op     Op      `json:"op"`
	Shapes []Shape `json:"shapes,omitempty"`
	// Reason goes into the version's history, where the sender can watch for it.
	Reason string `json:"reason,omitempty"`

	Selection        // of a report
	Version   uint64 `json:"version,omitempty"` // whose changes are wanted; for a report, the one that the asker has

	asked time.Time // of OpAbandon
}

// Shape is one leaf of an operator's query.
type Shape struct {
	Leaf   []byte      `json:"leaf"` // its key
	Window plan.Window `json:"window"`

	leaf *leaf.Leaf
}

// Ask answers OpReport and OpChanges, and queues any other command for the next round.
func (pl *Planner) Ask(req []byte, p *plan.Plan, f plan.Fleet) ([]byte, error) {
	var c Command
	err := json.Unmarshal(req, &c)
	for i := 0; i < len(c.Shapes) && err == nil; i++ {
		c.Shapes[i].leaf, err = leaf.Decode(c.Shapes[i].Leaf)
	}
	if err = cmp.Or(err, c.Check()); err != nil {
		return nil, fault.Invalid("planner command: %w", err)
	}
	switch c.Op {
	case OpReport:
		return pl.report(p, f, c.Selection, c.Version)
	case OpChanges:
		changes, err := pl.changes(p, c.Version, c.Selection)
		if err != nil {
			return nil, err
		}
		return json.Marshal(changes)
	case OpAbandon:
		c.asked = pl.clock(pl.cfg.Now())
		pl.mu.Lock()
		defer pl.mu.Unlock()
		pl.commands = append(pl.commands, c)
		return json.Marshal(pl.doomedLocked(p, c.Shapes))
	case OpPin:
		for _, sh := range c.Shapes {
			if p.Policy.Forbids(sh.leaf) {
				return nil, fault.Invalid("%s is forbidden; allow it first", sh.leaf)
			}
		}
	case OpUnpin, OpForbid, OpAllow, OpFreeze, OpUnfreeze:
	default:
		return nil, fault.Invalid("unknown plan command %q", c.Op)
	}
	pl.mu.Lock()
	defer pl.mu.Unlock()
	pl.commands = append(pl.commands, c)
	return nil, nil
}

func (r *round) obey(c Command) {
	if c.Op == OpAbandon {
		r.abandon(c)
		return
	}
	r.delta.Reason = c.Reason
	reason := fmt.Sprintf("an operator's %s", c.Op)
	if c.Op == OpFreeze || c.Op == OpUnfreeze {
		r.delta.Policy.Frozen = c.Op == OpFreeze
	}
	for _, sh := range c.Shapes {
		switch c.Op {
		case OpPin:
			r.pin(sh, reason)
		case OpUnpin:
			for _, s := range r.serving(sh.leaf) {
				if s.Pinned {
					r.change(plan.Unpin, s, reason)
				}
			}
		case OpForbid:
			r.forbid(sh.leaf)
			for _, s := range r.serving(sh.leaf) {
				r.forbid(s.Leaf)
				if r.state(s) == plan.Active {
					r.drain(s, reason)
				}
			}
		case OpAllow:
			r.delta.Policy.Forbidden = slices.DeleteFunc(slices.Clone(r.delta.Policy.Forbidden), func(f *leaf.Leaf) bool {
				_, ok := f.Exact().Serves(sh.leaf)
				return ok
			})
		}
	}
}

func (r *round) pin(sh Shape, reason string) {
	s := r.find(sh.leaf, sh.Window, plan.Active)
	if s == nil {
		s = r.add(sh.leaf, sh.Window, telemetry.Budget{}, reason)
	}
	r.change(plan.Pin, s, reason)
}

func (r *round) forbid(l *leaf.Leaf) {
	if !r.delta.Policy.Forbids(l) {
		r.delta.Policy.Forbidden = append(slices.Clip(r.delta.Policy.Forbidden), l)
	}
}

// serving returns the summaries that were made for l, alone or among other texts.
func (r *round) serving(l *leaf.Leaf) []*plan.Summary {
	return slices.DeleteFunc(slices.Collect(r.plan.Serving(l)), func(s *plan.Summary) bool { return !s.Leaf.Fits(l) })
}
