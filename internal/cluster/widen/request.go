package widen

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// A CopyRequest is the Copy calls of one round to one source, so that one read can serve them.
type CopyRequest struct {
	Move    *Move
	Source  int // an index into Move.Sources
	Targets []Progress
}

// Progress is how much one target has of one source.
type Progress struct {
	Cell   int
	Cursor Cursor
	Failed bool // the move cannot go on; only in a CopyReply
}

// A CopyReply has the request's targets in order.
type CopyReply []Progress

// CopyRequestOf joins Copy calls that have the same Shard.
func CopyRequestOf(calls []Call) CopyRequest {
	req := CopyRequest{Move: calls[0].Move, Source: calls[0].Entry.Source}
	for _, c := range calls {
		req.Targets = append(req.Targets, Progress{Cell: c.cell, Cursor: c.Entry.From})
	}
	return req
}

// Shard returns the source.
func (req CopyRequest) Shard() cluster.ShardID { return req.Move.Sources[req.Source] }

// Call returns the Copy call for a target.
func (req CopyRequest) Call(p Progress) Call {
	load := req.Move.entry(Load)
	load.Source = req.Source
	load.From = p.Cursor
	return Call{Action: Copy, Shard: req.Shard(), Move: req.Move, Entry: load, Target: req.Move.To.Shards[p.Cell], cell: p.Cell}
}

// Result returns the Result of the target's Copy call.
func (p Progress) Result() Result {
	if p.Failed {
		return Result{}
	}
	return Result{OK: true, Cursors: []Cursor{p.Cursor}}
}

const (
	copyMove wire.Field = iota + 1
	copySource
	copyTarget // repeated; also in a reply
)

// Append encodes req.
func (req CopyRequest) Append(b []byte) []byte {
	b = copyMove.Append(b, req.Move.Append)
	b = copySource.AppendUint(b, uint64(req.Source))
	return CopyReply(req.Targets).Append(b)
}

// ReadCopyRequest decodes what CopyRequest.Append wrote.
func ReadCopyRequest(r *wire.Reader) (req CopyRequest) {
	for f := range r.Fields() {
		switch f {
		case copyMove:
			req.Move = ReadMove(r)
		case copySource:
			req.Source = cluster.ReadCount(r)
		case copyTarget:
			req.Targets = append(req.Targets, readProgress(r))
		default:
			r.Skip(f)
		}
	}
	if r.Err() == nil && !req.consistent() {
		r.Failf("a request to copy names a shard outside its move")
	}
	return req
}

func (req CopyRequest) consistent() bool {
	if req.Move == nil || req.Source >= len(req.Move.Sources) {
		return false
	}
	return !slices.ContainsFunc(req.Targets, func(p Progress) bool { return p.Cell >= len(req.Move.To.Shards) })
}

// Append encodes reply.
func (reply CopyReply) Append(b []byte) []byte {
	for _, p := range reply {
		b = copyTarget.Append(b, p.append)
	}
	return b
}

// ReadCopyReply decodes what CopyReply.Append wrote.
func ReadCopyReply(r *wire.Reader) (reply CopyReply) {
	for f := range r.Fields() {
		if f == copyTarget {
			reply = append(reply, readProgress(r))
		} else {
			r.Skip(f)
		}
	}
	return reply
}

func (p Progress) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(p.Cell))
	return wire.AppendBool(p.Cursor.append(b), p.Failed)
}

func readProgress(r *wire.Reader) Progress {
	return Progress{Cell: cluster.ReadCount(r), Cursor: readCursor(r), Failed: r.Bool()}
}
