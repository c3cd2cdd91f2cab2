package released

import (
	"cmp"
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

// slidingSpan is the longest time for which a start that moves with every sample is recognised, in milliseconds.
const slidingSpan = 60_000

// counting says which process of an exclusive sender has a series, by the times at which they began to count. Those are
// as in batch.Sender.Start.
type counting struct {
	start    int64 // of the one that has it
	previous int64 // of the one before
	steady   bool  // starts are to be believed: one has come with two samples, or two have overlapped
}

func millis(nanos int64) int64 { return nanos / int64(time.Millisecond) }

// offerExclusive stores the samples of the first sender, and of one of its processes at a time.
func (p *Series) offerExclusive(from batch.Sender, s Sample, st Store) batch.Cause {
	if p.writer == 0 {
		p.writer, p.counting = from.Replica, counting{}
	}
	if p.writer != from.Replica || from.Start != 0 && !p.admits(from.Start, s) {
		return batch.Taken
	}
	cause := st.Put(s)
	if cause == 0 && s.T > p.newest.T {
		p.newest = s.Flat()
	}
	return cause
}

// admits reports whether s belongs to the series, which it does unless its process has run beside the one that has it.
func (p *Series) admits(start int64, s Sample) bool {
	c := &p.counting
	switch {
	case c.start == 0:
		c.start = start
	case start == c.start:
		c.steady = c.steady || s.T != p.newest.T
	case millis(start) >= p.newest.T && start > c.start || p.slides(start, s): // a restart, unless the other is heard again
		*c = counting{start: start, previous: c.start}
	case s.T <= millis(c.start) && cmp.Or(c.previous, start) == start: // late, from before the restart
		c.previous = start
	default:
		c.steady = c.steady || millis(start) < s.T // unless the sender gives each sample's own time as its start
		return !c.steady
	}
	return true
}

// slides reports whether s looks like the next sample of a sender that always gives a start so long before the sample.
func (p *Series) slides(start int64, s Sample) bool {
	span, before := s.T-millis(start), p.newest.T-millis(p.counting.start)
	return !p.counting.steady && s.T > p.newest.T && span <= slidingSpan && max(span-before, before-span) <= 1 && s.level() >= p.newest.V
}

func (c counting) append(dst []byte) []byte {
	return wire.AppendBool(binary.AppendVarint(binary.AppendVarint(dst, c.start), c.previous), c.steady)
}

func readCounting(in *wire.Reader) counting { return counting{in.Varint(), in.Varint(), in.Bool()} }
