package remote

import (
	"context"
	"errors"
	"io"
	"math"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Old samples must not wait for the live ones that a checkpoint has put in the same file. So an offer takes only the old part of
// such a file, and snapshots list the rest beside it. Follow then leaves each replica with the rest of its own files.

// dividedAt returns the time before which a file's samples may leave, if it cannot leave whole.
func (k *Keeper) dividedAt(f *shardfile.File, p *Published) (t int64, isDivided bool) {
	keep := k.tier.LocalRetention()
	if keep == 0 || f.Index > p.Horizon.Index || covers(p.Horizon, f.Holding().Stretch) {
		return 0, false
	}
	cut := shardfile.CutBefore(p.Horizon.Time, keep)
	return cut.Time, cut.Divides(f)
}

// divide returns a file's samples from a floor on and before a time, and the rest. The catalog stays with the rest, since a stub
// would keep it on the disk anyway.
func (w workspace) divide(ctx context.Context, f *shardfile.File, floor, at int64) (old, rest *shardfile.File, err error) {
	extract := func(part segment.Extent) (*shardfile.File, error) {
		seg, err := w.spool(0, func(out io.Writer) error { return f.Extract(ctx, out, part, nil) })
		return &shardfile.File{Segment: seg, Level: f.Level, After: f.After, Index: f.Index}, f.Wrap(err)
	}
	old, err = extract(segment.Extent{Samples: segment.Range{MinT: floor, MaxT: at - 1}, Retired: segment.NoTimes()})
	if err != nil {
		return nil, nil, err
	}
	old.Level = 0 // The file's level counts merges of live samples. Remote files merge by fours only if theirs are equal.
	retained := segment.Range{MinT: floor, MaxT: math.MaxInt64}
	rest, err = extract(segment.Extent{Samples: segment.Range{MinT: max(at, floor), MaxT: math.MaxInt64}, Retired: retained})
	return old, rest, err
}

// dropExpired rewrites a file without its samples below the floor. It is for one that has no other old samples, so that no
// object would take their place.
func (k *Keeper) dropExpired(ctx context.Context, f *shardfile.File) error {
	cp, err := k.shard.Pin(false)
	if err != nil {
		return err
	}
	x := &exchange{k: k, cp: cp, old: []*shardfile.File{f}}
	defer x.discard()
	if _, err = x.subtract(ctx, f, nil, nil); err == nil {
		err = x.commit()
	}
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}
