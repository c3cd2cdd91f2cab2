package running

import "cmp"

// An Order ranks costly queries, the largest first. The zero value is ByWork.
type Order string

// The orders.
const (
	ByWork    Order = "work"    // of all runs
	ByTime    Order = "time"    // that all runs took, waits included
	ByRuns    Order = "runs"    // their number
	ByLast    Order = "last"    // when the last run began
	BySeries  Order = "series"  // of the last run
	BySamples Order = "samples" // of the last run
)

// Orders lists them all.
func Orders() []Order { return []Order{ByWork, ByTime, ByRuns, ByLast, BySeries, BySamples} }

func (o Order) measure(c *Costly) float64 {
	switch o {
	case ByTime:
		return c.TotalSeconds
	case ByRuns:
		return float64(c.Runs)
	case ByLast:
		return float64(c.Began)
	case BySeries:
		return float64(c.Series)
	case BySamples:
		return float64(c.Samples)
	default:
		return c.TotalWorkSeconds
	}
}

// compare breaks ties, so that rows keep their places from one list to the next.
func (o Order) compare(a, b Costly) int {
	return cmp.Or(
		cmp.Compare(o.measure(&b), o.measure(&a)),
		cmp.Compare(b.TotalWorkSeconds, a.TotalWorkSeconds),
		cmp.Compare(a.ID, b.ID),
	)
}
