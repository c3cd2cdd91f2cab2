package shardapi

import (
	"time"

	"harborline.example/tidemark/internal/wire"
)

// Uptime is how long a node's process had run when it took a request. It is 0 if the reply relies on none of the asker's positions.
//
// After every replica's data folder has been put back, a log can come to the same position with other entries. So a reply may
// rely on a position only if its process was running when the asker got that position. The node checks that by the request's Age,
// which leaves out the time in transit. The asker therefore checks again when the reply arrives.
type Uptime time.Duration

// TooShortFor reports whether the reply relies on a position that may be older than the node's process.
// The position's age must be taken after the reply has arrived.
func (u Uptime) TooShortFor(age time.Duration) bool { return u != 0 && age > time.Duration(u) }

func (u Uptime) append(b []byte, f wire.Field) []byte { return f.AppendUint(b, uint64(u)) }
