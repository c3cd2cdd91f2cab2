package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Upkeep is the entry by which a primary moves the retention floor and retires series.
type Upkeep struct {
	Floor int64
	// Rewind makes Floor count although it is lower than the shard's.
	Rewind bool
	// Sweep makes the entry a sweep, which ages the idle series, if it is one more than the number of sweeps that the shard has
	// applied. So a sweep counts once, however many primaries find it due.
	Sweep uint64
	// Ended are series that retire at once.
	Ended []Ending
	// Releases are series whose writer, a replica of a pair, is overdue. What a standby holds up to Newest is stored.
	Releases []Ending
	// Listing is a stage that the shard has reached from this entry on.
	Listing Listing
}

// Listing says whether gateways may list a shard's pods, to keep hints of which shards a query for one pod must ask. Such a list
// stays complete only if new series are announced by News entries. A shard's stage never goes back.
type Listing uint8

const (
	// Unlisted is the stage of every shard in a cluster that has always been too small for hints.
	Unlisted Listing = iota
	// Announced means that new series need news.
	Announced
	// Listed means that the entry which said so has committed, so lists may be made.
	Listed
)

// Ending names a series as far as a time. It has ended unless it has had a sample after that.
type Ending struct {
	Ref    Ref
	Newest int64
}

const rewindBit = 0x80

// Append appends the entry that holds only u.
func (u *Upkeep) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendVarint(append(dst, version, kindUpkeep), u.Floor), u.Sweep)
	last := byte(u.Listing)
	if u.Rewind {
		last |= rewindBit
	}
	return append(appendList(appendList(dst, u.Ended, appendEnding), u.Releases, appendEnding), last)
}

func readUpkeep(r *wire.Reader) *Upkeep {
	u := &Upkeep{Floor: r.Varint(), Sweep: r.Uvarint(), Ended: readList(r, readEnding), Releases: readList(r, readEnding)}
	last := r.Byte()
	u.Listing = Listing(last &^ rewindBit)
	u.Rewind = last&rewindBit != 0
	return u
}

func appendEnding(dst []byte, e Ending) []byte {
	return binary.AppendVarint(binary.AppendUvarint(dst, uint64(e.Ref)), e.Newest)
}

func readEnding(r *wire.Reader) Ending { return Ending{Ref(r.Uvarint()), r.Varint()} }

// Sweep returns an entry that moves the floor and always counts as a sweep, as those in the logs of 0.2.0 do.
func Sweep(floor int64) []byte {
	return binary.AppendVarint([]byte{version, kindSweep}, floor)
}
