package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

const (
	// ChunkBytes is the most that Export.Serve returns at once.
	ChunkBytes = 1 << 20
	// cutWait is how long a request waits for a part to be cut from a file, before it is told to ask again.
	cutWait = 5 * time.Second
	// A part of a file up to this size is made in memory, which saves an fsync.
	smallFile = 4 << 20
)

// The requests of an Import.
const (
	askChunk byte = iota + 1 // a blob and an offset; the reply is bytes
	askCut                   // a file's blob and an extent; the reply is the part's blob, or empty if it is not ready
	askCheck                 // nothing: what was sent has failed its checks; the reply is empty
)

// Export is a published checkpoint, from which an Import takes what it lacks. It stays readable whatever becomes of its
// shard's files, and is safe for concurrent use.
type Export struct {
	Position cluster.Position
	// Listing is for Import.Fetch.
	Listing []byte

	store  *Store
	check  func() // looks for damage in the shard, once
	ctx    context.Context
	cancel context.CancelFunc
	files  map[shardfile.Blob]*segment.Segment

	mu    sync.Mutex
	blobs map[shardfile.Blob]io.ReaderAt
	cuts  map[string]*cut // by request
}

// cut is a part of a file that is being made.
type cut struct {
	done chan struct{}
	shardfile.Blob
	err error
}

// Export pins the last published checkpoint.
func (sh *Shard) Export() (*Export, error) {
	sh.disk.Lock()
	p, err := sh.pinLocked(true)
	sh.disk.Unlock()
	if err != nil {
		return nil, sh.wrap(err)
	}
	files, state := p.files, shardfile.Blob{Size: int64(p.size), Checksum: p.checksum}
	e := &Export{
		Position: p.position, Listing: shardfile.HoldingsOf(p.position, files).Append(state.Append(nil)), store: sh.store,
		files: map[shardfile.Blob]*segment.Segment{}, blobs: map[shardfile.Blob]io.ReaderAt{state: bytes.NewReader(p.state)}, cuts: map[string]*cut{},
	}
	for _, f := range files {
		e.files[f.Holding().Blob], e.blobs[f.Holding().Blob] = f.Segment, f
	}
	e.check = sync.OnceFunc(func() { sh.store.report(sh, "copy", sh.verify(func(int) error { return nil })) })
	e.ctx, e.cancel = context.WithCancel(sh.store.ctx)
	return e, nil
}

// Close stops the work that requests have started.
func (e *Export) Close() { e.cancel() }

// Serve answers a request of Import.Fetch.
func (e *Export) Serve(req []byte) ([]byte, error) {
	if bytes.Equal(req, []byte{askCheck}) {
		e.check()
		return nil, nil
	}
	r := wire.NewReader(req)
	kind := r.Byte()
	b := shardfile.ReadBlob(r)
	if kind == askCut {
		part := shardfile.ReadExtent(r)
		if r.Done() == nil && e.files[b] != nil {
			return e.serveCut(string(req), e.files[b], part)
		}
	} else if offset := r.Uvarint(); kind == askChunk && r.Done() == nil && offset < uint64(b.Size) {
		e.mu.Lock()
		from := e.blobs[b]
		e.mu.Unlock()
		if from != nil {
			chunk := make([]byte, min(ChunkBytes, b.Size-int64(offset)))
			_, err := io.ReadFull(io.NewSectionReader(from, int64(offset), b.Size), chunk)
			if err != nil {
				e.check()
			}
			return chunk, err
		}
	}
	return nil, fmt.Errorf("the export at %v does not have what was asked for", e.Position)
}

func (e *Export) serveCut(req string, from *segment.Segment, part segment.Extent) ([]byte, error) {
	e.mu.Lock()
	c := e.cuts[req]
	if c == nil {
		c = &cut{done: make(chan struct{})}
		e.cuts[req] = c
		go e.make(c, from, part)
	}
	e.mu.Unlock()
	select {
	case <-c.done:
		return c.Append(nil), c.err
	case <-time.After(cutWait):
		return nil, nil
	}
}

func (e *Export) make(c *cut, from *segment.Segment, part segment.Extent) {
	defer close(c.done)
	var seg *segment.Segment
	fill := func(out io.Writer) error { return from.Extract(e.ctx, out, part, nil) }
	if from.Size() <= smallFile {
		var out bytes.Buffer
		c.err = fill(&out)
		if c.err == nil {
			seg, c.err = segment.FromBytes(out.Bytes())
		}
	} else {
		var path string
		path, seg, c.err = e.store.spool(fill)
		c.err = errors.Join(c.err, os.RemoveAll(path)) // the mapping keeps it
	}
	if c.err == nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		c.Blob = shardfile.Blob{Size: seg.Size(), Checksum: seg.Checksum}
		e.blobs[c.Blob] = seg
	} else if errors.Is(c.err, ErrCorrupt) {
		e.check()
	}
}

// Peer passes a request to Export.Serve on another node.
type Peer func(req []byte) ([]byte, error)

// download writes a blob from an offset on.
func (p Peer) download(b shardfile.Blob, offset int64, out io.Writer) error {
	for offset < b.Size {
		chunk, err := p(binary.AppendUvarint(b.Append([]byte{askChunk}), uint64(offset)))
		if err != nil {
			return err
		}
		if int64(len(chunk)) != min(ChunkBytes, b.Size-offset) {
			return fmt.Errorf("%w: a chunk of the wrong size", ErrCorrupt)
		}
		if _, err := out.Write(chunk); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return nil
}

// cut has a part of a file made.
func (p Peer) cut(of shardfile.Blob, part segment.Extent) (shardfile.Blob, error) {
	for {
		reply, err := p(shardfile.AppendExtent(of.Append([]byte{askCut}), part))
		if err != nil {
			return shardfile.Blob{}, err
		}
		if len(reply) > 0 {
			r := wire.NewReader(reply)
			b := shardfile.ReadBlob(r)
			return b, asDamage(r.Done())
		}
	}
}
