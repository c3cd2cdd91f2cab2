package shardapi

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// NewsMethod takes a NewsRequest to a replica of one of placement.NewsShards, and returns News.
var NewsMethod = rpc.Method{Name: "read.news", Lane: rpc.Read}

// NewsRequest asks for the pods that a shard's log tells of after a position.
type NewsRequest struct {
	Shard cluster.ShardID
	Since cluster.Position
	Age   time.Duration // as in a Read
}

// News is complete up to Position. Once it is confirmed, that is past all news that had committed when it was asked for.
type News struct {
	Position cluster.Position
	// Gap says that the replica cannot tell what came after Since.
	Gap  bool
	Pods []placement.Pod
	// Quorum is how many replicas must answer from the same Epoch to confirm it. Both are 0 if the replica's peers have.
	Epoch  uint32
	Quorum int
	Uptime Uptime // if the news relies on Since
}

// The fields of a NewsRequest.
const (
	newsShard wire.Field = 1
	newsSince wire.Field = 2
	newsAge   wire.Field = 3
)

// Append encodes the request onto b.
func (r *NewsRequest) Append(b []byte) []byte {
	b = newsShard.AppendUint(b, uint64(r.Shard))
	b = newsSince.Append(b, r.Since.Append)
	return newsAge.AppendInt(b, r.Age.Microseconds())
}

// Decode replaces r with the request in b.
func (r *NewsRequest) Decode(b []byte) error {
	*r = NewsRequest{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case newsShard:
			r.Shard = d.shard()
		case newsSince:
			r.Since = cluster.ReadPosition(d.Reader)
		case newsAge:
			r.Age = d.microseconds()
		default:
			d.Skip(f)
		}
	}
	return d.finish("request for news")
}

// The fields of News.
const (
	newsPosition wire.Field = 1
	newsGap      wire.Field = 2
	newsPods     wire.Field = 3
	newsEpoch    wire.Field = 4
	newsQuorum   wire.Field = 5
	newsUptime   wire.Field = wire.Optional + 25
)

// Append encodes the news onto b.
func (n *News) Append(b []byte) []byte {
	b = newsPosition.Append(b, n.Position.Append)
	b = newsGap.AppendBool(b, n.Gap)
	b = newsPods.Append(b, func(b []byte) []byte { return placement.AppendPods(b, n.Pods) })
	b = newsEpoch.AppendUint(b, uint64(n.Epoch))
	b = newsQuorum.AppendUint(b, uint64(n.Quorum))
	return n.Uptime.append(b, newsUptime)
}

// Decode replaces n with the news in b.
func (n *News) Decode(b []byte) error {
	*n = News{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case newsPosition:
			n.Position = cluster.ReadPosition(d.Reader)
		case newsGap:
			n.Gap = d.Bool()
		case newsEpoch:
			n.Epoch = uint32(d.Uvarint())
		case newsQuorum:
			n.Quorum = int(uint16(d.Uvarint()))
		case newsUptime:
			n.Uptime = Uptime(d.Uvarint())
		case newsPods:
			n.Pods = placement.ReadPods(d.Reader)
		default:
			d.Skip(f)
		}
	}
	return d.finish("news")
}

// A Sighting says that a shard has series of a pod. It is the hash of the pod's name, with the shard in its low 16 bits.
type Sighting uint64

// SightingOf takes a placement.Pod.Name.
func SightingOf(pod uint64, id cluster.ShardID) Sighting { return Sighting(pod&^0xffff | uint64(id)) }

// Shard returns the shard that has the pod.
func (s Sighting) Shard() cluster.ShardID { return cluster.ShardID(s & 0xffff) }

// Of reports whether s may be of a pod.
func (s Sighting) Of(pod uint64) bool { return s == SightingOf(pod, s.Shard()) }
