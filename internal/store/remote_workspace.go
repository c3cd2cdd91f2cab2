package store

import (
	"bytes"
	"io"
	"slices"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// workspace is the room for an object while it is made or read back. That is the disk if it has enough to spare. Otherwise work
// that frees the disk uses memory, or a full disk would stay full.
type workspace struct {
	store    *Store
	inMemory int64 // the bytes that are reserved there, or 0
	release  func()
}

// reserveWorkspace returns room for as much as some files have, or errNoRoom.
func (s *Store) reserveWorkspace(files []*shardfile.File, freesDisk bool) (workspace, error) {
	if release, fits := s.reserve(files); fits {
		return workspace{store: s, release: release}, nil
	}
	if !freesDisk {
		return workspace{}, errNoRoom
	}
	var size int64
	for _, f := range files {
		size += f.WholeSize()
	}
	w := workspace{s, size, func() { s.offloadBytes.Add(-size) }}
	if s.offloadBytes.Add(size)+s.offeredInMemory() > s.maxOffloadBytes {
		w.release()
		s.fetcher.ClearCache() // Its room may do for the next try.
		return workspace{}, errNoRoom
	}
	return w, nil
}

func (s *Store) offeredInMemory() (size int64) {
	for _, sh := range s.openShards() {
		files, _, _ := sh.view()
		for _, o := range sh.currentOffers(files) {
			if o.inMemory {
				size += o.samples.Size()
			}
		}
	}
	return size
}

// reserveOffer returns room for a remote file of some inputs. Of local ones it takes as many as fit.
func (s *Store) reserveOffer(inputs []*shardfile.File) (_ workspace, taken []*shardfile.File, _ error) {
	isLocal := !inputs[0].Remote()
	for {
		w, err := s.reserveWorkspace(slices.Concat(inputs, shardfile.RemoteOf(inputs)), isLocal)
		if err == nil || !isLocal || len(inputs) == 1 {
			return w, inputs, err
		}
		inputs = inputs[:len(inputs)/2]
	}
}

// spool is Store.spoolUnnamed in the workspace.
func (w workspace) spool(fill func(io.Writer) error) (*segment.Segment, error) {
	if w.inMemory == 0 {
		return w.store.spoolUnnamed(fill)
	}
	out := bytes.NewBuffer(make([]byte, 0, w.inMemory+w.inMemory/16)) // Each part of an object repeats its timelines.
	if err := fill(out); err != nil {
		return nil, err
	}
	return segment.FromBytes(out.Bytes())
}
