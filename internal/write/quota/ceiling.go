package quota

import (
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

// Ceiling is what a node near Room.Most answers to new series that its limits allow. It is zero while there is room. The last
// of the memory is kept for small groups, such as a new rule's result.
type Ceiling struct{ Large, Small batch.Cause }

// Ceiling returns the answer to a new series of some weight.
func (l *Ledger) Ceiling(weight int64) (c Ceiling) {
	cause := batch.SeriesLimit
	if l.total.Counted <= l.limit+l.limit/reservePart { // The rest is ended series and samples, which will leave.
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
	c := l.Ceiling(weight).Or(ask.Backups)
	if g.Resident <= l.limit/notedPart {
		return c.Small
	}
	if c.Large == batch.SeriesLimit {
		l.noteRefusal(counted, ask, g, now)
	}
	return c.Large
}

// Append encodes a node's message to the primaries of its shards.
func (c Ceiling) Append(dst []byte, node string) []byte {
	dst = wire.AppendString(dst, node)
	dst = binary.AppendUvarint(dst, uint64(c.Large))
	return binary.AppendUvarint(dst, uint64(c.Small))
}

// ReadCeiling decodes what Append has encoded.
func ReadCeiling(message []byte) (node string, _ Ceiling, _ error) {
	r := wire.NewReader(message)
	readCause := func() batch.Cause {
		n := r.Uvarint()
		if n != 0 && n != uint64(batch.SeriesLimit) && n != uint64(batch.Crowded) {
			r.Failf("cause %d is no limit's", n)
		}
		return batch.Cause(n)
	}
	node = r.String()
	c := Ceiling{Large: readCause(), Small: readCause()}
	r.SkipFields()
	return node, c, r.Err()
}
