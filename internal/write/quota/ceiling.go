package quota

import (
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
)

// Ceiling is what a node near Room.Most answers to new series that its limits allow. It is zero while there is room. The last
// of the memory is kept for small groups, such as a new rule's result.
type Ceiling struct{ Large, Small batch.Cause }

// Ceiling returns the answer to a new series of some weight.
func (l *Ledger) Ceiling(weight int64) (c Ceiling) {
	cause := batch.SeriesLimit
	if !l.isFarOver(l.total.Counted - l.total.Overdue) { // The rest is ended series, backlogs and samples, which will leave.
		cause = batch.Crowded
	}
	left := l.room.Most - l.total.Resident - weight
	if left < l.limit/familyPart {
		c.Large = cause
	}
	if left < 0 {
		c.Small = cause
	}
	return c
}

func (l *Ledger) isFarOver(counted int64) bool { return counted > l.limit+l.limit/reservePart }

// Or returns the stricter of two answers. It is no use to wait for one node while another refuses.
func (c Ceiling) Or(other Ceiling) Ceiling {
	stricter := func(a, b batch.Cause) batch.Cause {
		if a == 0 || b == batch.SeriesLimit {
			return b
		}
		return a
	}
	return Ceiling{Large: stricter(c.Large, other.Large), Small: stricter(c.Small, other.Small)}
}

// judgeCeiling is for a series that the limits allow.
func (l *Ledger) judgeCeiling(ask Ask, g *group, now time.Time) batch.Cause {
	weight := ask.Weight
	if l.isChurning(ask.Group.Tenant()) { // It stops sooner, or it would take back each place that its ended series leave.
		weight += l.limit / familyPart
	}
	cause := l.Ceiling(weight).Or(ask.Backups).of(g, l.limit)
	if cause != 0 && ask.isBehind(now) {
		switch { // It is refused only if it would have been on time.
		case l.mayWait(counted, ask, now), l.mayWait(resident, ask, now):
			cause = batch.Crowded
		case l.isFarOver(l.total.Counted):
			cause = batch.SeriesLimit
		}
	}
	if cause == batch.SeriesLimit && !g.isSmall(l.limit) {
		l.noteRefusal(counted, ask, g, now)
	}
	return cause
}

func (g *group) isSmall(limit int64) bool { return g.Resident <= limit/notedPart }

// of returns the answer to a series of a group.
func (c Ceiling) of(g *group, limit int64) batch.Cause {
	if g.isSmall(limit) {
		return c.Small
	}
	return c.Large
}

// judgeStream is for a new stream of a live series. It has no weight, so only the ceiling stops it.
func (l *Ledger) judgeStream(ask Ask, g *group, now time.Time) batch.Cause {
	cause := l.Ceiling(ask.Weight).Or(ask.Backups).of(g, l.limit)
	switch {
	case cause == 0:
		return 0
	case ask.Need == store.NeedsSpareStream || ask.Span.Historical(now):
		return batch.Crowded
	case l.total.Counted > l.limit: // No room will come, and its sender's other samples would wait behind it for good.
		return batch.SeriesLimit
	}
	return cause
}

// Fullness is what a node tells the primaries of its shards. It is zero while there is room.
type Fullness struct {
	Ceiling  Ceiling
	Shortage Shortage
}

// Or returns the stricter of two answers.
func (f Fullness) Or(other Fullness) Fullness {
	return Fullness{f.Ceiling.Or(other.Ceiling), max(f.Shortage, other.Shortage)}
}

const shortageField = wire.Optional + 1310

// Append encodes a node's message.
func (f Fullness) Append(dst []byte, node string) []byte {
	dst = wire.AppendString(dst, node)
	dst = binary.AppendUvarint(dst, uint64(f.Ceiling.Large))
	dst = binary.AppendUvarint(dst, uint64(f.Ceiling.Small))
	return shortageField.AppendUint(dst, uint64(f.Shortage))
}

// ReadFullness decodes what Append has encoded.
func ReadFullness(message []byte) (node string, f Fullness, _ error) {
	r := wire.NewReader(message)
	readCause := func() batch.Cause {
		n := r.Uvarint()
		if n != 0 && n != uint64(batch.SeriesLimit) && n != uint64(batch.Crowded) {
			r.Failf("cause %d is no limit's", n)
		}
		return batch.Cause(n)
	}
	node = r.String()
	f.Ceiling = Ceiling{Large: readCause(), Small: readCause()}
	for field := range r.Fields() {
		if field == shortageField {
			f.Shortage = Shortage(min(r.Uvarint(), uint64(ShortForAll)))
		} else {
			r.Skip(field)
		}
	}
	return node, f, r.Err()
}
