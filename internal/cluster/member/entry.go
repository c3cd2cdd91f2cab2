package member

import (
	"encoding/json"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/wire"
)

// header is what an entry on disk holds besides a feed.Update.
type header struct {
	facts      adopt.Facts
	anchor     []cluster.ID
	mapVersion uint64 // with which anchor was saved
	packed     bool   // the update is compressed
}

// The fields of an entry.
const (
	entryFacts      wire.Field = 1
	entryAnchor     wire.Field = 2
	entryMapVersion wire.Field = 3
	entryPacked     wire.Field = 4
	entryUpdate     wire.Field = 5
)

// entry returns what apply takes. Every member writes a plan version at the same moment, and a large one is fifteen times smaller packed.
func (r record) entry(u feed.Update) []byte {
	update := u.Encode()
	packed := len(update) > feed.PackAbove
	if packed {
		update = feed.Pack(update)
	}
	return r.entryWith(update, packed)
}

// base returns the entry that makes r from nothing.
func (r record) base() []byte {
	if r.state.Plan().PackedSize() > feed.PackAbove {
		return r.entryWith(r.state.PackWhole(), true)
	}
	return r.entry(r.state.Whole())
}

func (r record) entryWith(update []byte, packed bool) []byte {
	b := entryFacts.AppendBytes(nil, wire.EncodeJSON(r.facts))
	b = entryAnchor.AppendBytes(b, wire.EncodeJSON(r.anchor))
	b = entryMapVersion.AppendUint(b, r.state.Map.Stamp().Version)
	b = entryPacked.AppendBool(b, packed)
	return entryUpdate.AppendBytes(b, update)
}

// decodeEntry returns an entry's header and its encoded update, which points into entry.
func decodeEntry(entry []byte) (h header, update []byte, err error) {
	if wire.Untagged(entry) {
		update, err = controlapi.DecodeUntagged(entry, (*untaggedHeader)(&h))
		return h, update, err
	}
	r := wire.NewReader(entry)
	for f := range r.Fields() {
		switch f {
		case entryFacts:
			r.Fail(wire.DecodeJSON(r.Rest(), &h.facts))
		case entryAnchor:
			r.Fail(wire.DecodeJSON(r.Rest(), &h.anchor))
		case entryMapVersion:
			h.mapVersion = r.Uvarint()
		case entryPacked:
			h.packed = r.Bool()
		case entryUpdate:
			update = r.Rest()
		default:
			r.Skip(f)
		}
	}
	return h, update, r.Err()
}

// untaggedHeader is a header as releases up to 0.3.0 wrote it.
type untaggedHeader header

func (h *untaggedHeader) UnmarshalJSON(text []byte) error {
	if text[0] != '[' { // 0.1.0 wrote only the facts
		return json.Unmarshal(text, &h.facts)
	}
	return json.Unmarshal(text, &[4]any{&h.facts, &h.anchor, &h.mapVersion, &h.packed})
}
