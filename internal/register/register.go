// Package register is a small table of named values in a shard's state. Rules and the state of their alerts live there.
//
// A register changes only by compare-and-set, through the shard's log. So it is as durable as a sample, needs no
// controller, and of two writers that start from one version, one wins. The package has no I/O.
package register

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxValueBytes bounds one value.
	MaxValueBytes = 16 << 20
	// TombstoneLife is how long a deleted register keeps its version, so that an older copy cannot bring it back.
	TombstoneLife = 30 * 24 * time.Hour

	randomBits = 20
)

// Version names one write: its time in Unix milliseconds, followed by random bits. 0 stands for a missing register.
type Version uint64

// Next returns a version above v for a write that is made now.
func (v Version) Next(now time.Time, random uint32) Version {
	ms := max(now.UnixMilli(), v.Time().UnixMilli()+1)
	return Version(ms)<<randomBits | Version(random%(1<<randomBits))
}

// Time returns when the write was made.
func (v Version) Time() time.Time { return time.UnixMilli(int64(v >> randomBits)) }

// Register is one version of one value.
type Register struct {
	Key     string
	Version Version
	Value   []byte // Empty if the register is deleted. It is never changed in place.
}

// Put stores a Register if the table still has the version Previous.
type Put struct {
	Register
	Previous Version
}

// Table is a shard's registers. The zero value is empty.
type Table struct {
	revision uint64 // counts the puts that took effect
	sum      Sum
	rows     map[string]row
}

type row struct {
	Register
	revision uint64 // of the put that wrote it
}

// Sum is a checksum of a set of keys with their versions, in any order.
type Sum uint64

// Toggle adds a key with its version to the set, or takes it out again. Version 0 changes nothing.
func (s *Sum) Toggle(key string, v Version) {
	if v != 0 {
		*s ^= Sum(xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte(key), uint64(v))))
	}
}

// Apply reports whether the table has the put's version afterwards. A put that is logged twice counts once.
func (t *Table) Apply(p Put) bool {
	stored := t.rows[p.Key].Version
	if stored == p.Version {
		return true
	}
	if stored != p.Previous || p.Version < stored {
		return false
	}
	t.revision++
	t.set(row{p.Register, t.revision})
	if len(p.Value) == 0 {
		t.dropTombstones(p.Version.Time().Add(-TombstoneLife))
	}
	return true
}

func (t *Table) set(r row) {
	if t.rows == nil {
		t.rows = map[string]row{}
	}
	t.sum.Toggle(r.Key, t.rows[r.Key].Version)
	t.sum.Toggle(r.Key, r.Version)
	t.rows[r.Key] = r
}

func (t *Table) dropTombstones(before time.Time) {
	for key, r := range t.rows {
		if len(r.Value) == 0 && r.Version.Time().Before(before) {
			t.sum.Toggle(key, r.Version)
			delete(t.rows, key)
		}
	}
}

// Changes brings a reader's copy of a table up to Revision. If the copy's Sum then differs, the copy came from another
// history of the shard, and the reader must ask again from revision 0.
type Changes struct {
	Revision  uint64
	Sum       Sum
	Registers []Register // in no order
	// ReadAt is only in a gateway's saved copy. It is about when that was last read from the shard, in Unix milliseconds.
	ReadAt int64
	// InDoubt says that some of the Registers may not have committed.
	InDoubt bool
}

// Since returns the registers that were written after a revision.
func (t *Table) Since(revision uint64) Changes {
	c := Changes{Revision: t.revision, Sum: t.sum}
	for _, r := range t.rows {
		if r.revision > revision {
			c.Registers = append(c.Registers, r.Register)
		}
	}
	return c
}

// Clone returns a table that later puts do not change.
func (t *Table) Clone() Table { return Table{t.revision, t.sum, maps.Clone(t.rows)} }
