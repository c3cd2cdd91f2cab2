package plan

import (
	"strings"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// Kind is what a change does. The values are stored.
type Kind uint8

// The kinds of change.
const (
	Add Kind = iota
	Drain
	Revive
	Delete
	Pin
	Unpin
)

func (k Kind) String() string {
	return [...]string{"add", "drain", "revive", "delete", "pin", "unpin"}[k]
}

// Change is one step from a version to the next.
type Change struct {
	Kind   Kind
	ID     ID
	Leaf   *leaf.Leaf // for Add, unless the delta comes from SkimDelta
	Window Window     // for Add
	// PinnedBy is for Pin and Unpin: the queries that have a pin on it afterwards.
	PinnedBy Owners
	Reason   string

	key, metric string       // of the leaf, in a skimmed delta
	unknown     wire.Unknown // an Add hands them to its summary
}

func (c *Change) hasLeaf() bool { return c.Leaf != nil || c.key != "" }

// record returns what an Add of this version adds.
func (c *Change) record(version uint64) record {
	s := Summary{ID: c.ID, Leaf: c.Leaf, Window: c.Window, Since: version, Changed: version, unknown: c.unknown}
	if c.Leaf == nil {
		return record{s, c.key, c.metric}
	}
	return recordOf(s)
}

// Delta makes one version from its parent.
type Delta struct {
	Version uint64
	Parent  Hash
	Time    int64  // by the controller's clock; for people only
	Reason  string // for a change of Policy
	Policy  Policy // whole, not a difference
	Changes []Change

	decodedFrom Hash // of the bytes that DecodeDelta read; such a delta must not be changed
}

func (d *Delta) adds() (count int) {
	for i := range d.Changes {
		if d.Changes[i].Kind == Add {
			count++
		}
	}
	return count
}

// Next starts the delta that follows p.
func (p *Plan) Next(now int64) Delta {
	return Delta{Version: p.Version + 1, Parent: p.hash, Time: now, Policy: p.Policy}
}

// Add appends a new summary to a delta that follows p, and returns its ID.
func (d *Delta) Add(p *Plan, l *leaf.Leaf, w Window, reason string) ID {
	id := p.NextID
	for i := len(d.Changes) - 1; i >= 0; i-- {
		if d.Changes[i].Kind == Add {
			id = d.Changes[i].ID + 1
			break
		}
	}
	d.Changes = append(d.Changes, Change{Kind: Add, ID: id, Leaf: l, Window: w, Reason: reason})
	return id
}

const (
	maxHistory      = 100
	maxEventChanges = 10 // of each kind
	maxEventText    = 2000
)

// Event tells people what one version changed and why.
type Event struct {
	Version uint64         `json:"version"`
	Time    int64          `json:"time_ms"`
	Reason  string         `json:"reason,omitempty"`
	Counts  map[string]int `json:"counts"`  // of all changes, by kind
	Changes []EventChange  `json:"changes"` // the first few of each kind
}

// EventChange is a Change in words.
type EventChange struct {
	Kind   string `json:"kind"`
	ID     ID     `json:"id"`
	Expr   string `json:"expr"`
	Reason string `json:"reason"`
}

// eventOf describes d, which has been applied to the draft.
func eventOf(d Delta, content *draft) Event {
	e := Event{Version: d.Version, Time: d.Time, Reason: d.Reason, Counts: map[string]int{}, Changes: []EventChange{}}
	for _, c := range d.Changes {
		kind := c.Kind.String()
		e.Counts[kind]++
		if e.Counts[kind] <= maxEventChanges {
			e.Changes = append(e.Changes, EventChange{Kind: kind, ID: c.ID, Expr: shortened(content.definition(c.ID).summary().Leaf.String()), Reason: c.Reason})
		}
	}
	return e
}

func shortened(text string) string {
	if len(text) <= maxEventText {
		return text
	}
	return strings.ToValidUTF8(text[:maxEventText], "") + "…"
}
