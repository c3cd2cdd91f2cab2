package demand

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/wire"
)

// A summary takes three misses, and only the leading controller has their count. A new leader gets the count back from the
// gateways (recap.go), but a gateway may have died with the old leader. So gateways also leave copies of their digests with
// nodes.

// A Copy is the needs of a gateway's digest, as a node has kept them.
type Copy struct {
	From string
	Age  int64 // in milliseconds
	Earlier
}

// The fields of what a gateway leaves with a node.
const (
	copyFrom  wire.Field = 1
	copyAt    wire.Field = 2
	copyNeeds wire.Field = 3
)

// Copy returns what Copies.Keep takes, or nil if d has neither needs nor glimpses.
func (d Digest) Copy(from string) []byte {
	if !d.hasMisses() {
		return nil
	}
	b := copyFrom.AppendText(nil, from)
	b = copyAt.AppendInt(b, d.At)
	return copyNeeds.Append(b, d.appendMisses)
}

// Copies is what a node keeps of gateways' digests, to repeat to a new leader. The zero value is empty, and it is safe for
// concurrent use.
type Copies struct {
	mu    sync.Mutex
	all   []keptCopy // oldest first
	bytes int
	owed  int // all[:owed] are to be repeated
}

type keptCopy struct {
	Copy
	came time.Time
}

// Keep takes what Digest.Copy returned.
func (c *Copies) Keep(b []byte, now time.Time) error {
	r := wire.NewReader(b)
	kept := keptCopy{came: now}
	for f := range r.Fields() {
		switch f {
		case copyFrom:
			kept.From = r.Text()
		case copyAt:
			kept.At = r.Varint()
		case copyNeeds:
			kept.needs = slices.Clone(r.Rest())
		default:
			r.Skip(f)
		}
	}
	if len(kept.needs) == 0 {
		r.Failf("a copy with no needs")
	}
	if err := r.Err(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = append(c.all, kept)
	c.bytes = c.bytes + len(kept.needs)
	c.trimLocked(now)
	return nil
}

func (c *Copies) trimLocked(now time.Time) {
	old := 0
	for ; old < len(c.all) && (c.bytes > maxSentBytes || now.Sub(c.all[old].came).Milliseconds() > sentLife); old++ {
		c.bytes -= len(c.all[old].needs)
	}
	c.all, c.owed = slices.Delete(c.all, 0, old), max(c.owed-old, 0)
}

// Recap returns one report's share of the copies that are owed, newest first. With anew, that is all of them.
func (c *Copies) Recap(anew bool, now time.Time) (some []Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trimLocked(now)
	if anew {
		c.owed = len(c.all)
	}
	for size := 0; c.owed > 0 && size < recapBytes; c.owed-- {
		kept := c.all[c.owed-1]
		kept.Age = now.Sub(kept.came).Milliseconds()
		some, size = append(some, kept.Copy), size+len(kept.needs)
	}
	return some
}

// Digest returns the digest in which c's gateway would repeat c now.
func (c Copy) Digest() Digest { return Digest{At: c.At + c.Age, Earlier: []Earlier{c.Earlier}} }

// AppendCopies encodes what ReadCopies decodes.
func AppendCopies(b []byte, all []Copy) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, c := range all {
		b = wire.AppendBytes(binary.AppendVarint(binary.AppendVarint(wire.AppendString(b, c.From), c.Age), c.At), c.needs)
	}
	return b
}

// ReadCopies decodes what AppendCopies wrote.
func ReadCopies(r *wire.Reader) (all []Copy) {
	for i := r.Count(); i > 0 && r.Err() == nil; i-- {
		all = append(all, Copy{r.String(), r.Varint(), Earlier{r.Varint(), r.Bytes()}})
	}
	return all
}
