package shardfile

import (
	"encoding/binary"
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// Deletion says that an entry removed samples from a range. A replica that has missed it cannot keep its files of that range.
type Deletion struct {
	Index, ID uint64
	segment.Range
	Unseen  bool              // it cleared the hidden remains of a metric, so no answer has changed
	Metrics segment.MetricSet // that may have lost samples
	Taken   segment.Taken     // is known only for the latest, and not after a restart
}

// Touches reports whether the deletion may have changed a file of some extent.
func (d Deletion) Touches(e segment.Extent) bool {
	return e.Samples.Overlaps(d.MinT, d.MaxT) || e.Retired.Overlaps(d.MinT, d.MaxT)
}

// Deletions are in the order of the log. The list is replaced, never changed.
type Deletions []Deletion

// Last returns the index of the last, or 0.
func (ds Deletions) Last() uint64 {
	if len(ds) == 0 {
		return 0
	}
	return ds[len(ds)-1].Index
}

// LastSeen is Last for the deletions that readers can notice.
func (ds Deletions) LastSeen() uint64 {
	for _, d := range slices.Backward(ds) {
		if !d.Unseen {
			return d.Index
		}
	}
	return 0
}

// LooseFrom returns the earliest time, from mint on, at which a listing in a catalog may end without a sample. The
// deletions of 0.2.0, which have an id, left such listings. So does one that begins before the horizon, in a remote file.
func (ds Deletions) LooseFrom(mint, horizon int64) int64 {
	from := int64(math.MaxInt64)
	for _, d := range ds {
		if d.ID != 0 && d.MaxT >= mint {
			from = min(from, d.MinT)
		}
		if segment.NoSamples < d.MinT && d.MinT < horizon && d.MinT > mint {
			from = min(from, d.MinT-1)
		}
	}
	return from
}

// Has reports whether the deletion with some identity has been applied.
func (ds Deletions) Has(id uint64) bool {
	return id != 0 && slices.ContainsFunc(ds, func(d Deletion) bool { return d.ID == id })
}

// deletionsKept are remembered even if their times are past retention, since another try of one may still arrive.
const deletionsKept = 256

// takenKept is the memory of all Deletion.Taken in a list.
const takenKept = 256 << 10

// With returns the list with one more.
func (ds Deletions) With(d Deletion, floor int64) Deletions {
	old := max(len(ds)-deletionsKept, 0)
	ds = slices.Concat(slices.DeleteFunc(slices.Clone(ds[:old]), func(d Deletion) bool { return d.MaxT < floor }), ds[old:], Deletions{d})
	bytes := 0
	for i := range slices.Backward(ds) {
		bytes += ds[i].Taken.Bytes
		if bytes > takenKept {
			ds[i].Taken = segment.Taken{}
		}
	}
	return ds
}

// One of these begins each deletion in a checkpoint's state. Up to 0.3.0 the pairs followed them, with marks from 0 to 4.
const deletionMark, unseenMark = 2, 5

// Append encodes the list for a checkpoint.
func (ds Deletions) Append(dst []byte) []byte {
	for _, d := range ds {
		mark := byte(deletionMark)
		if d.Unseen {
			mark = unseenMark
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, mark), d.Index), d.ID)
		dst = binary.AppendVarint(binary.AppendVarint(dst, d.MinT), d.MaxT)
	}
	return dst
}

// ReadDeletions stops at the first byte that begins no deletion.
func ReadDeletions(r *wire.Reader) (ds Deletions) {
	for {
		ahead := *r
		mark := ahead.Byte()
		if mark != deletionMark && mark != unseenMark {
			return ds
		}
		r.Byte()
		ds = append(ds, Deletion{Index: r.Uvarint(), ID: r.Uvarint(), Range: segment.Range{MinT: r.Varint(), MaxT: r.Varint()}, Unseen: mark == unseenMark})
	}
}

// AppendMetrics encodes what Append leaves out.
func (ds Deletions) AppendMetrics(dst []byte) []byte {
	for _, d := range ds {
		dst = wire.AppendString(dst, string(d.Metrics))
	}
	return dst
}

// ReadMetrics completes a list from ReadDeletions.
func (ds Deletions) ReadMetrics(r *wire.Reader) {
	for i := range ds {
		ds[i].Metrics = segment.MetricSet(r.String())
	}
}

// A sliver is a life that has both its ends from deletions. A deletion cannot read a remote file, so a sliver may have no sample.

// EndAndBeginIn reports whether a range can hold a sliver.
func (ds Deletions) EndAndBeginIn(r segment.Range) bool {
	return slices.ContainsFunc(ds, func(d Deletion) bool { return r.MinT-1 <= d.MaxT && d.MaxT < r.MaxT }) &&
		slices.ContainsFunc(ds, func(d Deletion) bool { return r.MinT < d.MinT && d.MinT-1 <= r.MaxT })
}

// SliversOf returns the series that have one. It reads the catalog only once, since a deletion that leaves another sliver makes a new file.
func (f *File) SliversOf(cuts Deletions) (keys []segment.Key, _ error) {
	if known := f.slivers.Load(); known != nil {
		return *known, nil
	}
	err := f.Select(nil, f.Retired.MinT, f.Retired.MaxT, func(e segment.Entry) {
		begins := func(d Deletion) bool { return d.MaxT == e.MinT-1 }
		ends := func(d Deletion) bool { return d.MinT <= e.MaxT+1 && e.MaxT-dedup.LongestDelay < d.MinT } // A stale marker may be shown that late.
		if slices.ContainsFunc(cuts, begins) && slices.ContainsFunc(cuts, ends) {
			keys = append(keys, e.Key)
		}
	})
	if err == nil {
		f.slivers.Store(&keys)
	}
	return keys, err
}
