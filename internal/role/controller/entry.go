package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/wire"
)

// entry is what a log entry or a snapshot holds besides a feed.Update.
type entry struct {
	// Whole, if set, names the state that the update makes from nothing, and that replaces the present one. Each term
	// begins with such an entry, so members agree again even after old disks have made Raft forget a committed entry.
	Whole *feed.Stamp
	// Clock is a reading of the cluster's clock.
	Clock time.Duration
	// Planner, if set, replaces the planner's notes.
	Planner []byte
	// Changes is in a snapshot, and replaces the archive of plan changes.
	Changes []byte
	// Commits, if set, replaces the commits that the primaries have reported.
	Commits []byte
	// Packed says that the update is compressed.
	Packed bool
	// Unknown has the optional fields of a later release. Each replaces the last of its number, and is in every snapshot until then.
	Unknown map[wire.Field]wire.Unknown
}

// The fields of an entry. A checksum follows them, because Raft's store has none.
const (
	entryUpdate  wire.Field = 1
	entryPacked  wire.Field = 2
	entryWhole   wire.Field = 3
	entryClock   wire.Field = 4
	entryPlanner wire.Field = 5
	entryChanges wire.Field = 6
	entryCommits wire.Field = 7
)

// with returns the encoding of e and an update.
func (e entry) with(u feed.Update) []byte {
	update := u.Encode()
	packed := len(update) > feed.PackAbove
	if packed {
		update = feed.Pack(update)
	}
	// Even an empty update is written, so that no entry begins with its checksum and passes for an untagged one.
	b := entryUpdate.AppendLarge(nil, len(update), func(b []byte) []byte { return append(b, update...) })
	b = entryPacked.AppendBool(b, packed)
	if e.Whole != nil {
		b = entryWhole.AppendBytes(b, wire.EncodeJSON(e.Whole))
	}
	b = entryClock.AppendInt(b, int64(e.Clock))
	b = entryPlanner.AppendBytes(b, e.Planner)
	b = entryChanges.AppendBytes(b, e.Changes)
	b = entryCommits.AppendBytes(b, e.Commits)
	for _, f := range slices.Sorted(maps.Keys(e.Unknown)) {
		b = append(b, e.Unknown[f]...)
	}
	return wire.AppendChecksum(b)
}

// verifyEntry returns an error if an entry's bytes are not those that were written. One of a later release is sound.
func verifyEntry(data []byte) error {
	if _, _, err := decodeEntry(data); !errors.Is(err, wire.ErrVersion) {
		return err
	}
	return nil
}

// decodeEntry returns an entry and its encoded update, which points into data.
func decodeEntry(data []byte) (e entry, update []byte, err error) {
	if wire.Untagged(data) {
		return decodeUntaggedEntry(data)
	}
	r := wire.NewCheckedReader(data)
	for f := range r.Fields() {
		switch f {
		case entryUpdate:
			update = r.Rest()
		case entryPacked:
			e.Packed = r.Bool()
		case entryWhole:
			r.Fail(wire.DecodeJSON(r.Rest(), &e.Whole))
		case entryClock:
			e.Clock = time.Duration(r.Varint())
		case entryPlanner:
			e.Planner = slices.Clone(r.Rest())
		case entryChanges:
			e.Changes = r.Rest()
		case entryCommits:
			e.Commits = r.Rest()
		default:
			if e.Unknown == nil {
				e.Unknown = map[wire.Field]wire.Unknown{}
			}
			e.Unknown[f] += r.Keep(f)
		}
	}
	return e, update, r.Err()
}

// decodeUntaggedEntry reads what releases up to 0.3.0 logged.
func decodeUntaggedEntry(data []byte) (entry, []byte, error) {
	var header struct {
		Whole   *feed.Stamp   `json:"whole"`
		Clock   time.Duration `json:"clock"`
		Planner []byte        `json:"planner"`
		Changes []byte        `json:"changes"`
		Commits []byte        `json:"commits"`
		Packed  bool          `json:"packed"`
		Sum     uint32        `json:"sum"`
	}
	update, err := controlapi.DecodeUntagged(data, &header)
	if err != nil {
		return entry{}, nil, err
	}
	sum := wire.Checksum(update)
	if header.Clock != 0 || header.Planner != nil {
		sum ^= wire.Checksum(binary.AppendVarint(slices.Clip(header.Planner), int64(header.Clock)))
	}
	if sum != header.Sum {
		return entry{}, nil, fmt.Errorf("wrong checksum: %w", wire.ErrMalformed)
	}
	e := entry{Whole: header.Whole, Clock: header.Clock, Planner: header.Planner, Changes: header.Changes, Commits: header.Commits, Packed: header.Packed}
	return e, update, nil
}
