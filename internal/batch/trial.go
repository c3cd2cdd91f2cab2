package batch

import "time"

// Trial switches on the rules for OTLP that journal/pairs-last-rows.md compares. The zero value is the product's.
var Trial struct {
	LabelUnit   time.Duration // to which ProcessLabel cuts a start time
	SharesFirst bool          // two versions are one process's only if the older has not exported before the newer
}
