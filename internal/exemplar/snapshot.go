package exemplar

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// Snapshot is a table's content at one instant. It shares the records, and needs no lock.
type Snapshot []savedSeries

type savedSeries struct {
	labels labels.Labels
	list   list
}

const snapshotSeries wire.Field = 1 // repeated

// Snapshot copies 40 bytes for each series, and 24 for each chunk.
func (t *Table) Snapshot() Snapshot {
	all := t.allSeries()
	out := make(Snapshot, len(all))
	chunks := make(list, 0, len(all)+int(t.bytes/chunkBytes))
	for i, s := range all {
		start := len(chunks)
		chunks = append(chunks, s.list...)
		out[i] = savedSeries{s.labels, chunks[start:]}
	}
	return out
}

// Append encodes the snapshot.
func (sn Snapshot) Append(dst []byte) []byte {
	for _, s := range sn {
		dst = snapshotSeries.Append(dst, s.append)
	}
	return dst
}

func (s savedSeries) append(dst []byte) []byte {
	dst = Series{Labels: s.labels}.Append(dst)
	for _, chunk := range s.list {
		dst = append(dst, chunk...)
	}
	return dst
}

// ReadTable reads what Snapshot.Append wrote. It looks for no twins: a deletion may have made neighbours of two records that
// the other replicas keep.
func ReadTable(r *wire.Reader) (t Table) {
	for f := range r.Fields() {
		if f != snapshotSeries {
			r.Skip(f)
			continue
		}
		saved := ReadSeries(r)
		if len(saved.Records) == 0 {
			continue
		}
		s := t.findOrCreate(saved.Labels, saved.Records.head().time())
		for rest := saved.Records; len(rest) > 0; rest = rest.tail() {
			s.list = s.list.append(rest.head())
			t.weigh(s, rest.head())
		}
	}
	return t
}
