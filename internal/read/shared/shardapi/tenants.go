package shardapi

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// A SeriesKey is a series' shard, and the two halves of its wire.SeriesKey.
type SeriesKey struct {
	Shard  cluster.ShardID
	Hi, Lo uint64
}

// AppendKeys encodes a list.
func AppendKeys(b []byte, keys []SeriesKey) []byte {
	b = binary.AppendUvarint(b, uint64(len(keys)))
	for _, k := range keys {
		b = appendKey(b, k)
	}
	return b
}

func appendKey(b []byte, k SeriesKey) []byte {
	b = binary.AppendUvarint(b, uint64(k.Shard))
	b = binary.LittleEndian.AppendUint64(b, k.Hi)
	return binary.LittleEndian.AppendUint64(b, k.Lo)
}

func readKey(r *wire.Reader) SeriesKey {
	return SeriesKey{cluster.ShardID(r.Uvarint()), r.Uint64(), r.Uint64()}
}

// ReadKeys decodes what AppendKeys wrote.
func ReadKeys(r *wire.Reader) (keys []SeriesKey) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		keys = append(keys, readKey(r))
	}
	return keys
}

func appendKeys(b []byte, f wire.Field, keys []SeriesKey) []byte {
	if len(keys) == 0 {
		return b
	}
	return f.Append(b, func(b []byte) []byte { return AppendKeys(b, keys) })
}

// Replicas names the streams that a series has in memory.
type Replicas struct {
	Series SeriesKey
	Names  []string
}

func (r Replicas) append(b []byte) []byte { return wire.AppendStrings(appendKey(b, r.Series), r.Names) }

// KeysOn returns those of the request's keys that are on a shard.
func (r *LookupRequest) KeysOn(shard cluster.ShardID) []SeriesKey {
	from := sort.Search(len(r.Keys), func(i int) bool { return r.Keys[i].Shard >= shard })
	to := sort.Search(len(r.Keys), func(i int) bool { return r.Keys[i].Shard > shard })
	return r.Keys[from:to]
}

func (r *LookupRequest) keysOnItsShards() (keys []SeriesKey) {
	for _, shard := range r.Shards {
		keys = append(keys, r.KeysOn(shard)...)
	}
	return keys
}

// AnyTime, as the Start of a look-up of sizes, counts all live series, and as active those that get late samples.
// Another Start counts those of that time, and 0 those of the present.
const AnyTime = math.MinInt64

// Size is what a tenant, or one of its metrics, has on some shards.
type Size struct {
	Name   string // a tenant.ID, or a metric's stored name
	Active int64  // series whose samples are still coming
	Live   int64  // those, and the ones that have ended and not yet retired
	Bytes  int64  // of one copy of the shards' files, divided by live series
	Memory int64  // of one copy of the shards' series in memory, likewise. 0.5.0 gives none.
}

// Add adds the counts of another Size.
func (s *Size) Add(other Size) {
	s.Active += other.Active
	s.Live += other.Live
	s.Bytes += other.Bytes
	s.Memory += other.Memory
}

// SumSizes adds up the sizes that have one name. The result is sorted by name.
func SumSizes(all []Size) (sums []Size) {
	slices.SortFunc(all, func(a, b Size) int { return cmp.Compare(a.Name, b.Name) })
	for _, s := range all {
		if n := len(sums); n > 0 && sums[n-1].Name == s.Name {
			sums[n-1].Add(s)
		} else {
			sums = append(sums, s)
		}
	}
	return sums
}

func (s Size) append(b []byte) []byte {
	b = wire.AppendString(b, s.Name)
	for _, n := range [...]int64{s.Active, s.Live, s.Bytes} {
		b = binary.AppendVarint(b, n)
	}
	return b
}

func readSize(r *wire.Reader) Size {
	return Size{Name: r.String(), Active: r.Varint(), Live: r.Varint(), Bytes: r.Varint()}
}
