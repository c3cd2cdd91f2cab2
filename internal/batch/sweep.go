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
	// Sweep, if it is one more than the shard's sweeps so far, makes the entry the next of them. So however many
	// primaries find a sweep due, it counts once.
	Sweep uint64
	// Part, from level 3, limits the sweep to some slots. The part from slot 0 counts as the sweep. A later one has that sweep's number.
	Part SlotRange
	// Ended are series that retire at once.
	Ended []Ending
	// Releases are series whose writer, a replica of a pair, is overdue. What a standby holds up to Newest is stored.
	Releases []Ending
	// Listing is a stage that the shard has reached from this entry on.
	Listing Listing
}

// SlotRange is the slots from First up to End, which it leaves out. The zero value stands for all.
type SlotRange struct{ First, End uint32 }

const sectionSweptPart wire.Field = 820

func (s SlotRange) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.First)), uint64(s.End))
}

func readSlotRange(r *wire.Reader) SlotRange {
	return SlotRange{uint32(r.Uvarint()), uint32(r.Uvarint())}
}

// IsUpkeep reports whether entry holds an Upkeep.
func IsUpkeep(entry []byte) bool { return len(entry) > 1 && entry[1] == kindUpkeep }

// Listing says whether gateways may list a shard's pods, and so depend on news of its new series. It never goes back.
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
	dst = append(appendList(appendList(dst, u.Ended, appendEnding), u.Releases, appendEnding), last)
	if u.Part == (SlotRange{}) {
		return dst
	}
	return sectionSweptPart.Append(dst, u.Part.append)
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
