// Package delta defines series of deltas, in which each sample is what was counted since the sender's last report.
//
// A delta is stored as it came, like any other sample. So order, retries, copies, deletions and retention need no rule for it.
// Only the functions that take a counter read it differently, and each depends on nothing but the samples in its window.
package delta

import (
	"github.com/prometheus/prometheus/model/labels"
)

// A series of deltas has this label, with this value.
const (
	Label = "__temporality__"
	Value = "delta"
)

// Is reports whether a series holds deltas.
func Is(lset labels.Labels) bool { return lset.Get(Label) == Value }
