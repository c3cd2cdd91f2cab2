package cluster

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// DefaultRetention is that of a new cluster whose controllers were given none.
	DefaultRetention = 15 * 24 * time.Hour
	// UndoLowering is how long a lower retention waits before it deletes anything.
	UndoLowering = 24 * time.Hour
)

// Keeping is the cluster's retention. All fields are milliseconds, and times are by Map.Clock.
type Keeping struct {
	// Retention is how far Map.Floor stays behind Map.Clock.
	Retention int64 `json:"retention,omitempty"`
	// Lowering, if set, takes the place of Retention once it is due.
	Lowering Lowering `json:"lowering,omitzero"`
	// Decided rises with each change, and says which of two maps with different pasts has the later word.
	Decided int64 `json:"retention_decided,omitempty"`
	// Doubt is how far ahead of the earliest the latest clock was when the cluster was founded, until all agree.
	Doubt int64 `json:"clock_doubt,omitempty"`
}

// Lowering is a shorter retention that can still be undone.
type Lowering struct {
	To  int64 `json:"to_ms"`
	Due int64 `json:"due_ms"`
}

// SetRetention raises the retention at once, or lowers it after a delay. Either way an earlier lowering is undone.
func (m *Map) SetRetention(retention, delay time.Duration) {
	next := Keeping{Retention: retention.Milliseconds(), Decided: max(m.Decided+1, m.Clock), Doubt: m.Doubt}
	if next.Retention < m.Retention && delay > 0 {
		next.Retention, next.Lowering = m.Retention, Lowering{To: next.Retention, Due: m.Clock + delay.Milliseconds()}
	}
	m.Keeping = next
}

// SettleRetention follows the controllers' flags, and a lowering that is due. old is the map that m was made from, or nil.
//
// A flag only ever raises the retention, and only when no controller has had it until now. So one that was left in place does
// not undo a later command, on a new controller either.
func (m *Map) SettleRetention(old *Map) {
	var asked int64
	for _, mb := range m.Members {
		if mb.RetentionFlag > 0 && !old.hasFlag(mb.RetentionFlag) {
			asked = max(asked, mb.RetentionFlag)
		}
	}
	if m.Retention == 0 { // a new cluster, or one that never recorded it
		asked = cmp.Or(asked, DefaultRetention.Milliseconds())
		if m.Clock != 0 && m.Floor != math.MinInt64 {
			asked = max(asked, m.Clock-m.Floor)
		}
	}
	switch {
	case asked > m.Retention:
		m.SetRetention(time.Duration(asked)*time.Millisecond, 0)
	case m.Lowering.To > 0 && asked > m.Lowering.To:
		m.SetRetention(time.Duration(asked)*time.Millisecond, time.Duration(max(m.Lowering.Due-m.Clock, 1))*time.Millisecond)
	case m.Lowering.To > 0 && m.Clock >= m.Lowering.Due:
		m.SetRetention(time.Duration(m.Lowering.To)*time.Millisecond, 0)
	}
}

// hasFlag reports whether a controller in m, which may be nil, was started with this retention.
func (m *Map) hasFlag(retention int64) bool {
	return m != nil && slices.ContainsFunc(slices.Collect(maps.Values(m.Members)), func(mb Member) bool { return mb.RetentionFlag == retention })
}

// laterKeeping returns the one that was decided last, or else the one that keeps more.
func laterKeeping(a, b Keeping) Keeping {
	if cmp.Or(cmp.Compare(a.Decided, b.Decided), cmp.Compare(a.Retention, b.Retention)) < 0 {
		return b
	}
	return a
}
