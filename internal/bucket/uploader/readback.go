package uploader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/bucket/chain"
)

// Samples left the nodes because a former bucket had them, and an operator removes that bucket once a sync has succeeded. So the
// first sync after a move reads every object back from the new one. Manifests record that, so it is done once.

// isReadBack reports whether that has been done in the bucket at a URL.
func (p *progress) isReadBack(url string) bool {
	return p.readBack || (p.head != nil && p.head.ReadBackFrom == url)
}

// readBackCopy reads some more of the head's objects, and reports whether all are sound. It leaves the rest for the next job, since
// saves wait meanwhile. The next save replaces the damaged ones.
func (j job) readBackCopy(ctx context.Context) (sound bool, _ error) {
	p := j.progress()
	if len(j.m.FormerBuckets) == 0 || p.isReadBack(j.place.url) {
		return true, nil
	}
	if j.shard.sound == nil {
		j.shard.sound = map[chain.Ref]bool{}
	}
	turn, cancel := context.WithTimeout(ctx, j.u.host.CheckpointEvery()/10)
	defer cancel()
	for _, ref := range p.objects() {
		if j.shard.sound[ref] || slices.Contains(p.unusable(), ref) {
			continue
		}
		var err error
		read := func() error {
			err = j.shard.chain.Verify(ctx, ref)
			return nil
		}
		switch {
		case turn.Err() != nil, j.u.readBacks.do(turn, read) != nil:
			return false, nil
		case errors.Is(err, chain.ErrDamaged):
			j.u.locked(func() { j.shard.setFlaw(ref, err) })
		case err != nil:
			return false, fmt.Errorf("read %s back: %w", ref.Key(j.shard.id), err)
		default:
			j.shard.sound[ref] = true
		}
	}
	j.u.locked(func() {
		sound = j.shard.head != nil && len(j.shard.unusable()) == 0
		j.shard.readBack = sound
	})
	if sound {
		j.shard.sound = nil
	}
	return sound, nil
}
