package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// A Lookup asks a shard's primary whether it lacks a key. It goes in a keyed frame with no entries, which is answered at once.
// The answer only decides whether series go with their labels, so a wrong one costs time and nothing else.
type Lookup struct {
	Shard cluster.ShardID
	Key   SeriesKey
}

const (
	frameLookup wire.Field = 860
	answerLacks wire.Field = 861
)

func (l *Lookup) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(l.Shard))
	dst = binary.LittleEndian.AppendUint64(dst, l.Key.Tail)
	return binary.AppendUvarint(dst, uint64(l.Key.Short))
}

func readLookup(in *wire.Reader) *Lookup {
	l := &Lookup{Shard: cluster.ShardID(in.Uvarint())}
	l.Key.Tail = in.Uint64()
	l.Key.Short = uint32(in.Uvarint())
	return l
}

// AppendLookupAnswer encodes whether the shard lacks the key. A node that cannot tell says false.
func AppendLookupAnswer(dst []byte, lacks bool) []byte { return answerLacks.AppendBool(dst, lacks) }

// DecodeLookupAnswer reads what AppendLookupAnswer wrote.
func DecodeLookupAnswer(data []byte) (lacks bool, _ error) {
	in := wire.NewReader(data)
	for f := range in.Fields() {
		if f == answerLacks {
			lacks = in.Bool()
		} else {
			in.Skip(f)
		}
	}
	return lacks, finish(in, "answer to a look-up")
}
