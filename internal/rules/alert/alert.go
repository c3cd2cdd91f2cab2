// Package alert is the life of an alert: pending, firing and resolved. It follows Prometheus' AlertingRule, which its tests
// compare it with. That type keeps its state private, so it could not go on from another gateway's.
//
// The package has no I/O. Times are Unix milliseconds, and 0 means never.
package alert

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// The states of an alert, and of a rule.
const (
	Inactive = "inactive"
	Pending  = "pending"
	Firing   = "firing"
)

// Alert is all that is known of one label set of one rule.
type Alert struct {
	Labels          labels.Labels     `json:"labels"`
	Annotations     labels.Labels     `json:"annotations"`
	Value           model.SampleValue `json:"value"`
	ActiveAt        int64             `json:"active_at"`
	FiredAt         int64             `json:"fired_at,omitempty"`
	KeepFiringSince int64             `json:"keep_firing_since,omitempty"`
	ResolvedAt      int64             `json:"resolved_at,omitempty"`
	// NoticedAt is when the evaluation of FiredAt was carried out. After a failure that is much later.
	NoticedAt int64 `json:"noticed_at,omitempty"`
	LapsesAt  int64 `json:"lapses_at,omitempty"` // if it was cleared
}

// Bytes estimates the memory that it takes to keep an alert, and to keep Alertmanagers told of it.
func (a Alert) Bytes() int64 {
	const fixed = 300
	return fixed + int64(a.Labels.ByteSize()+a.Annotations.ByteSize())
}

// Cleared returns a firing alert that a limit has ended. Its resolution is sent when Prometheus' alert would lapse in Alertmanager.
func (a Alert) Cleared(at int64) Alert {
	a.ResolvedAt = at
	a.LapsesAt = at + 4*60_000
	return a
}

// Postponed returns copies of some alerts for a clock that jumps, so that the jump counts towards neither `for` nor `keep_firing_for`.
func Postponed(alerts []Alert, jump int64) []Alert {
	moved := slices.Clone(alerts)
	for i, a := range moved {
		if a.State() == Pending {
			moved[i].ActiveAt += jump
		} else if a.KeepFiringSince != 0 {
			moved[i].KeepFiringSince += jump
		}
	}
	return moved
}

// OnlyPending returns a copy of some alerts without those that fire.
func OnlyPending(alerts []Alert) (pending []Alert) {
	for _, a := range alerts {
		if a.State() == Pending {
			pending = append(pending, a)
		}
	}
	return pending
}

// Fires reports whether some alerts, which are ordered by labels, have a firing one with these labels.
func Fires(alerts []Alert, lset labels.Labels) bool {
	i, found := slices.BinarySearchFunc(alerts, lset, func(a Alert, l labels.Labels) int { return labels.Compare(a.Labels, l) })
	return found && alerts[i].State() == Firing
}

// MarkNoticed sets NoticedAt in the alerts that have just been found to fire.
func MarkNoticed(alerts []Alert, now int64) {
	for i, a := range alerts {
		if a.FiredAt != 0 && a.NoticedAt == 0 {
			alerts[i].NoticedAt = now
		}
	}
}

// AnnouncedUntil returns the earliest time at which to send the resolution of an alert. One that fired and ended during a failure
// is announced late, for as long as it had fired, up to a minute. Alertmanager would pass over a resolution alone.
func (a Alert) AnnouncedUntil() int64 { return max(a.FiresUntil(), a.LapsesAt) }

// FiresUntil is AnnouncedUntil without the time for which a cleared alert stays.
func (a Alert) FiresUntil() int64 {
	const longest = 60_000 // twice Alertmanager's default group_wait
	return a.NoticedAt + min(a.ResolvedAt-a.FiredAt, longest)
}

// State returns Pending or Firing, for an alert that is not resolved.
func (a Alert) State() string {
	if a.FiredAt == 0 {
		return Pending
	}
	return Firing
}

// Evaluation is one result of a rule's query.
type Evaluation struct {
	Time               int64
	For, KeepFiringFor int64
	// Present has the labels, annotations and value of each alert whose condition holds, by the hash of the labels.
	Present map[uint64]Alert
	// Excused, if set, reports whether an alert may be absent only for lack of samples. That alert stays as it is.
	Excused func(Alert) bool
	// Doubted, if set, reports whether an alert may be about to fire only for lack of samples. That alert is pending, even with no For.
	Doubted func(Alert) bool
}

// Apply returns the alerts that are active after an evaluation, ordered by labels, and those that have stopped firing.
// It does not change before.
func (e Evaluation) Apply(before []Alert) (active, resolved []Alert) {
	known := make(map[uint64]bool, len(before))
	for _, old := range before {
		hash := old.Labels.Hash()
		known[hash] = true
		next, stays := e.advance(old, hash)
		if stays {
			active = append(active, next)
		}
		if old.State() == Firing && (!stays || next.State() != Firing) {
			old.ResolvedAt = e.Time
			resolved = append(resolved, old)
		}
	}
	continuing := len(active)
	for hash, a := range e.Present {
		if !known[hash] {
			a.ActiveAt = e.Time
			active = append(active, e.judgeUnlessDoubted(a))
		}
	}
	if len(active) > continuing {
		slices.SortFunc(active, func(a, b Alert) int { return labels.Compare(a.Labels, b.Labels) })
	}
	return active, resolved
}

func (e Evaluation) advance(a Alert, hash uint64) (_ Alert, stays bool) {
	if now, ok := e.Present[hash]; ok {
		a.Value = now.Value
		a.Annotations = now.Annotations
		a.KeepFiringSince = 0
		return e.judgeUnlessDoubted(a), true
	}
	if a.KeepFiringSince == 0 {
		if e.Excused != nil && e.Excused(a) {
			return a, true
		}
		a.KeepFiringSince = e.Time
	}
	keepsFiring := a.State() == Firing && e.Time-a.KeepFiringSince < e.KeepFiringFor
	return e.judge(a), keepsFiring
}

func (e Evaluation) judgeUnlessDoubted(a Alert) Alert {
	judged := e.judge(a)
	if a.State() == Pending && judged.State() == Firing && e.Doubted != nil && e.Doubted(a) {
		return a
	}
	return judged
}

// judge fires an alert that has been active for long enough. A firing one is pending again if `for` has been raised.
func (e Evaluation) judge(a Alert) Alert {
	if e.Time-a.ActiveAt < e.For {
		a.FiredAt = 0
		a.NoticedAt = 0
		a.KeepFiringSince = 0
	} else if a.FiredAt == 0 {
		a.FiredAt = e.Time
	}
	return a
}
