package cluster

import "harborline.example/tidemark/internal/wire"

// JSON encodes whatever holds a part of the map. The fields that a later release has added to a map, a member, a shard or a
// view stay with it through deltas, edits and restarts. It is never changed.
var JSON = wire.NewJSON(
	wire.KeepUnknown(func(m *Map) *wire.Unknown { return &m.Unknown }),
	wire.KeepUnknown(func(m *Member) *wire.Unknown { return &m.Unknown }),
	wire.KeepUnknown(func(s *Shard) *wire.Unknown { return &s.Unknown }),
	wire.KeepUnknown(func(v *View) *wire.Unknown { return &v.Unknown }),
)
