package batch

import (
	"encoding/binary"
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/wire"
)

// Cause says why a sample was not stored.
type Cause uint8

const (
	// Conflict means that the series has another value at that time.
	Conflict Cause = iota + 1
	// TooOld means that the sample is before the retention floor.
	TooOld
	// UnknownRef means that the series was retired. The gateway sends the
	// sample again with its labels.
	UnknownRef
	// SeriesLimit means that the series is new, and the primary had no room for it.
	SeriesLimit
	// Standby answers a Legacy entry: another replica of a pair has the series at that time.
	Standby
	_
	// Taken answers the exclusive Sender of a Legacy entry. It is also Found for a Mended EndFormer whose series has later samples,
	// and for an EndOtherVersions whose own series is on another shard.
	Taken
	// Alone answers a Legacy entry whose Sender is Replaying, and the first to offer a series.
	Alone
	// Beside answers a Claim whose process runs beside the one that has the series. The gateway sends the sample again,
	// with its ProcessLabel.
	Beside
	// Unsure answers the exclusive Sender of a Legacy entry.
	Unsure
	// Found answers EndFormer if the series is live. Of Mended claims, it also answers EndOtherVersions if another version is
	// live, and the Offer of a scrape's report that is stored after a gap.
	Found
	_
	// Crowded is SeriesLimit where room will come as other series of a backlog, or of a load of history, retire.
	Crowded
	_
	_
	// Suspected answers a Claim. The sample is stored, but its series seems to have a second writer.
	Suspected
	// Contested is Conflict in a series that seems to have a second writer.
	Contested
	// Moving means that the series' metric is switching to other shards. The gateway sends the sample again shortly.
	Moving
	// Moved means that the define named an old grid. The gateway learns Result.Grids, and sends the sample by them.
	Moved
	// Unchecked means that the sample has yet to be compared with those in a remote file. The gateway sends it again shortly.
	Unchecked
	// Apart is Beside for a Mended claim whose process has been the only writer for a while. It is no sign of a second one.
	Apart

	causeEnd // stays last of those that are counted
)

// Unverified answers a short key whose group has one that the primary does not know. The gateway sends the sample again by key.
const Unverified Cause = 31

// HistoryAge is how old a sample must be to count as history that is being loaded, rather than as a sender's backlog.
// Prometheus keeps a backlog for about two hours. A load of history can wait for room, and a live sender cannot.
const HistoryAge = 3 * time.Hour

// NoRef is the ref of a series that was not defined.
const NoRef = ^Ref(0)

func (c Cause) String() string {
	switch c {
	case Conflict, Contested:
		return "conflict"
	case TooOld:
		return "too_old"
	case UnknownRef:
		return "unknown_ref"
	case SeriesLimit, Crowded:
		return "series_limit"
	case Unverified:
		return "unverified"
	case Unchecked:
		return "unchecked"
	case Standby:
		return "standby"
	case Taken:
		return "taken"
	case Alone:
		return "alone"
	case Beside, Apart:
		return "beside"
	case Unsure:
		return "unsure"
	case Found:
		return "found"
	case Suspected:
		return "suspected"
	case Moving:
		return "moving"
	case Moved:
		return "moved"
	}
	return fmt.Sprintf("cause_%d", uint8(c))
}

// Reject names a sample that was not stored.
type Reject struct {
	Index     int // into Batch.Floats or, if Histogram is set, Batch.Histograms
	Histogram bool
	Cause     Cause
}

// Result is the outcome of applying an entry.
type Result struct {
	Refs    []Ref    // one for each of Batch.Defines
	Rejects []Reject // every sample that is not listed is stored
	Limit   int64    // the primary's series limit, if it refused any series
	// Unlisted means that the shard needs no news of the entry: of its new series, its deletion or its epoch.
	Unlisted bool
	// Fenced means that the entry changed nothing, because it did not name Fence, the index of the shard's last deletion.
	Fenced bool
	Fence  uint64
	// FenceAge is at most how long ago that deletion was applied.
	FenceAge time.Duration

	// Verdict is the greatest that any part of the entry got. Unless it is Proceed, a deletion has changed nothing. Of other
	// entries, such defines have NoRef, such samples are among Rejects, and such exemplars are not stored.
	Verdict widen.Verdict
	Grids   []*widen.Grid // newer than the entry's pins
	// Step is the reply to a step of a move.
	Step widen.Result
}

// Reset empties r and keeps its memory.
func (r *Result) Reset() { *r = Result{Refs: r.Refs[:0], Rejects: r.Rejects[:0]} }

// The fields of a Result.
const (
	resultRefs     wire.Field = 1
	resultRejects  wire.Field = 2
	resultLimit    wire.Field = 3
	resultUnlisted wire.Field = 4
	resultFenced   wire.Field = 5 // Fence and FenceAge
	resultVerdict  wire.Field = 6
	resultGrid     wire.Field = 7 // repeated
	resultStep     wire.Field = 8
)

// Append appends the encoding of r to dst.
func (r *Result) Append(dst []byte) []byte {
	if r.Fenced {
		return resultFenced.Append(dst, func(dst []byte) []byte {
			return binary.AppendVarint(binary.AppendUvarint(dst, r.Fence), int64(r.FenceAge))
		})
	}
	if len(r.Refs) > 0 {
		dst = resultRefs.Append(dst, r.appendRefs)
	}
	if len(r.Rejects) > 0 {
		dst = resultRejects.Append(dst, r.appendRejects)
	}
	dst = resultLimit.AppendInt(dst, r.Limit)
	dst = resultUnlisted.AppendBool(dst, r.Unlisted)
	dst = resultVerdict.AppendUint(dst, uint64(r.Verdict))
	for _, g := range r.Grids {
		dst = resultGrid.Append(dst, g.Append)
	}
	if r.Step.OK || r.Step.Pending {
		dst = resultStep.Append(dst, r.Step.Append)
	}
	return dst
}

func (r *Result) appendRefs(dst []byte) []byte {
	return appendList(dst, r.Refs, func(dst []byte, ref Ref) []byte { return binary.AppendUvarint(dst, uint64(ref)) })
}

func (r *Result) appendRejects(dst []byte) []byte {
	return appendList(dst, r.Rejects, func(dst []byte, x Reject) []byte {
		return append(wire.AppendBool(binary.AppendUvarint(dst, uint64(x.Index)), x.Histogram), byte(x.Cause))
	})
}

// Decode replaces r with what Append wrote.
func (r *Result) Decode(data []byte) error {
	*r = Result{}
	in := wire.NewReader(data)
	r.read(in)
	return finish(in, "batch result")
}

func (r *Result) read(in *wire.Reader) {
	for f := range in.Fields() {
		switch f {
		case resultRefs:
			r.Refs = readList(in, func(in *wire.Reader) Ref { return Ref(in.Uvarint()) })
		case resultRejects:
			r.Rejects = readList(in, func(in *wire.Reader) Reject {
				return Reject{Index: int(uint32(in.Uvarint())), Histogram: in.Bool(), Cause: readCause(in)}
			})
		case resultLimit:
			r.Limit = in.Varint()
		case resultUnlisted:
			r.Unlisted = in.Bool()
		case resultFenced:
			r.Fenced = true
			r.Fence = in.Uvarint()
			r.FenceAge = time.Duration(in.Varint())
		case resultVerdict:
			r.Verdict = wire.Enum(in, widen.Redirect)
		case resultGrid:
			r.Grids = append(r.Grids, widen.ReadGrid(in))
		case resultStep:
			r.Step = widen.ReadResult(in)
		default:
			in.Skip(f)
		}
	}
}

func readCause(in *wire.Reader) Cause {
	cause := Cause(in.Byte())
	if cause >= causeEnd && cause != Unverified {
		in.Fail(wire.Unsupported("a cause (%d)", cause))
	}
	return cause
}
