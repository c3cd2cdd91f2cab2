package planner

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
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
	Op      Op      `json:"op"`
	Queries []Query `json:"queries,omitempty"`
	// Reason goes into the version's history, where the sender can watch for it.
	Reason string `json:"reason,omitempty"`

	Selection        // of a report
	Version   uint64 `json:"version,omitempty"` // whose changes are wanted; for a report, the one that the asker has

	asked time.Time // of OpAbandon
}

// Query is one that a command is about.
type Query struct {
	Text   string     `json:"text"`
	Owner  plan.Owner `json:"owner"`
	Shapes []Shape    `json:"shapes"`           // that it reads
	Others []Shape    `json:"others,omitempty"` // that it would read with other data
}

// shapes returns all that the command's queries can read.
func (c Command) shapes() (all []Shape) {
	for _, q := range c.Queries {
		all = append(append(all, q.Shapes...), q.Others...)
	}
	return all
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
	err := wire.DecodeJSON(req, &c)
	for _, q := range c.Queries {
		for _, shapes := range [...][]Shape{q.Shapes, q.Others} {
			for i := 0; i < len(shapes) && err == nil; i++ {
				shapes[i].leaf, err = leaf.Decode(shapes[i].Leaf)
			}
		}
	}
	if err != nil {
		return nil, fault.Refused("planner command: %w", err)
	}
	if err := c.Check(); err != nil {
		return nil, fault.Invalid("planner command: %w", err)
	}
	switch c.Op {
	case OpReport:
		return pl.report(p, f, c.Selection, c.Version)
	case OpChanges:
		changes, err := changesOf(p, pl.cfg.Archive, c.Version, c.Selection)
		if err != nil {
			return nil, err
		}
		return json.Marshal(changes)
	case OpAbandon:
		c.asked = pl.clock(pl.cfg.Now())
		pl.mu.Lock()
		defer pl.mu.Unlock()
		pl.commands = append(pl.commands, c)
		return json.Marshal(pl.doomedLocked(p, c.shapes()))
	case OpPin:
		for _, q := range c.Queries {
			for _, sh := range q.Shapes {
				if p.Policy.Forbids(sh.leaf) {
					return nil, fault.Invalid("%s is forbidden; allow it first", sh.leaf)
				}
			}
			if p.Policy.ForbidsQuery(q.Owner) {
				return nil, fault.Invalid("the query is forbidden; allow it first")
			}
		}
	case OpUnpin, OpForbid, OpAllow, OpFreeze, OpUnfreeze:
	default:
		return nil, fault.Refused("the leading controller's release has no plan command %q", c.Op)
	}
	pl.mu.Lock()
	defer pl.mu.Unlock()
	pl.commands = append(pl.commands, c)
	return nil, nil
}

func (r *planRound) obey(c Command) {
	if c.Op == OpAbandon {
		r.abandon(c)
		return
	}
	r.delta.Reason = c.Reason
	if c.Op == OpFreeze || c.Op == OpUnfreeze {
		r.delta.Policy.Frozen = c.Op == OpFreeze
	}
	r.delta.Policy.Forbidden = slices.Clone(r.delta.Policy.Forbidden)
	st := steering{r, fmt.Sprintf("an operator's %s", c.Op), map[plan.ID]plan.Owners{}}
	pinned := slices.DeleteFunc(slices.Clone(r.plan.All()), func(s *plan.Summary) bool { return !s.Pinned })
	for _, q := range c.Queries {
		switch c.Op {
		case OpPin:
			st.pin(q)
		case OpUnpin:
			st.unpin(q, pinned)
		case OpForbid:
			st.forbid(q, pinned)
		case OpAllow:
			st.allow(q)
		}
	}
}
