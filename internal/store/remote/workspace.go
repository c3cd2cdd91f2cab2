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
	size := shardfile.WholeSize(files)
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
				size += o.size()
			}
		}
	}
	return size
}

// reserveOffer returns room for a remote file of some inputs. Of local ones it takes as many as fit.
func (k *Keeper) reserveOffer(inputs []*shardfile.File, p *Published) (_ workspace, taken []*shardfile.File, _ error) {
	isLocal := !inputs[0].Remote()
	for {
		needed := slices.Clone(inputs)
		for _, f := range inputs {
			if _, isDivided := k.dividedAt(f, p); isDivided || f.Remote() { // It is copied before the merge.
				needed = append(needed, f)
			}
		}
		w, err := k.tier.reserveWorkspace(needed, isLocal)
		if err == nil || !isLocal || len(inputs) == 1 {
			return w, inputs, err
		}
		inputs = inputs[:len(inputs)/2]
	}
}

// spool is Tier.spoolUnnamed in the workspace. size is about that of the segment, or 0 if that is unknown.
func (w workspace) spool(size int64, fill func(io.Writer) error) (*segment.Segment, error) {
	if w.inMemory == 0 {
		return w.tier.spoolUnnamed(fill)
	}
	out := bytes.NewBuffer(make([]byte, 0, size+size/16)) // Each part of an object repeats its timelines.
	if err := fill(out); err != nil {
		return nil, err
	}
	return segment.FromBytes(out.Bytes())
}
