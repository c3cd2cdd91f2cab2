package remote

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
	tier     *Tier
	inMemory int64 // the bytes that are reserved there, or 0
	release  func()
}

// reserveWorkspace returns room for as much as some files have, or errNoRoom.
func (t *Tier) reserveWorkspace(files []*shardfile.File, freesDisk bool) (workspace, error) {
	if release, fits := t.disk.Reserve(files); fits {
		return workspace{tier: t, release: release}, nil
	}
	if !freesDisk {
		return workspace{}, errNoRoom
	}
	var size int64
	for _, f := range files {
		size += f.WholeSize()
	}
	w := workspace{t, size, func() { t.offloadBytes.Add(-size) }}
	if t.offloadBytes.Add(size)+t.offeredInMemory() > t.maxOffloadBytes {
		w.release()
		t.fetcher.ClearCache() // Its room may do for the next try.
		return workspace{}, errNoRoom
	}
	return w, nil
}

func (t *Tier) offeredInMemory() (size int64) {
	for _, k := range t.disk.Keepers() {
		files, _, _ := k.shard.Files()
		for _, o := range k.currentOffers(files) {
			if o.inMemory {
				size += o.samples.Size()
			}
		}
	}
	return size
}

// reserveOffer returns room for a remote file of some inputs. Of local ones it takes as many as fit.
func (t *Tier) reserveOffer(inputs []*shardfile.File) (_ workspace, taken []*shardfile.File, _ error) {
	isLocal := !inputs[0].Remote()
	for {
		w, err := t.reserveWorkspace(slices.Concat(inputs, shardfile.RemoteOf(inputs)), isLocal)
		if err == nil || !isLocal || len(inputs) == 1 {
			return w, inputs, err
		}
		inputs = inputs[:len(inputs)/2]
	}
}

// spool is Tier.spoolUnnamed in the workspace.
func (w workspace) spool(fill func(io.Writer) error) (*segment.Segment, error) {
	if w.inMemory == 0 {
		return w.tier.spoolUnnamed(fill)
	}
	out := bytes.NewBuffer(make([]byte, 0, w.inMemory+w.inMemory/16)) // Each part of an object repeats its timelines.
	if err := fill(out); err != nil {
		return nil, err
	}
	return segment.FromBytes(out.Bytes())
}
