package shardfile

import "time"

// cutsPerRetention bounds how often a wide file is rewritten while it ages: once in this part of the local retention.
const cutsPerRetention = 16

// Cut is where wide files are divided: their samples before Time leave the disk, and the rest stays.
// A file is wide if it spans over half the local retention, as one does that has both imported and live samples.
// Any other file soon leaves whole.
type Cut struct {
	Time    int64
	maxSpan float64
}

// CutBefore returns the last cut up to a time. keep is the local retention, and must be positive.
func CutBefore(t int64, keep time.Duration) Cut {
	period := max(keep.Milliseconds()/cutsPerRetention, 1)
	sinceCut := (t%period + period) % period
	return Cut{Time: t - sinceCut, maxSpan: float64(keep.Milliseconds()) / 2}
}

// Divides reports whether a file is local and wide, and lies on both sides of the cut.
func (c Cut) Divides(f *File) bool {
	isWide := float64(f.Newest())-float64(f.MinT) > c.maxSpan
	return !f.Remote() && isWide && f.MinT < c.Time && f.Newest() >= c.Time
}
