package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bucket/object"
)

// ErrUnlisted means that Collect has not found out which objects are missing.
var ErrUnlisted = errors.New("cannot list the objects")

// Collect deletes the manifests that had been replaced a delay before a head was written, and the objects that only those name.
// head must come from Head or Append. Collect returns those of its objects that are missing or have the wrong size.
func (c *Chain) Collect(ctx context.Context, head *Manifest, delay time.Duration) (lost []Ref, _ error) {
	objects, err := c.store.List(ctx, objectsOf(c.id))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnlisted, err)
	}
	sizes := map[string]int64{}
	for _, info := range objects {
		sizes[info.Key] = info.Size
	}
	for _, ref := range head.Objects {
		if sizes[ref.Key(c.id)] != ref.Size {
			lost = append(lost, ref)
		}
	}
	oldest, err := c.deleteManifests(ctx, head, delay)
	if err != nil || oldest == nil {
		return lost, err
	}
	kept := map[string]bool{}
	for _, ref := range slices.Concat(oldest.Objects, head.Objects) { // After a pause, oldest may be a stale writer's.
		kept[ref.Key(c.id)] = true
	}
	for _, info := range objects {
		if ref, ok := refOf(info); ok && ref.Added <= oldest.Number && !kept[info.Key] {
			if err := c.store.Delete(ctx, info.Key); err != nil {
				return lost, err
			}
		}
	}
	return lost, nil
}

// deleteManifests returns the oldest manifest that stays, or nil if nothing is old enough to go.
func (c *Chain) deleteManifests(ctx context.Context, head *Manifest, delay time.Duration) (*Manifest, error) {
	listed, err := listNumbered(ctx, c.store, manifestsOf(c.id))
	if err != nil || highest(listed) != head.Number {
		return nil, err
	}
	cutoff := listed[len(listed)-1].Modified.Add(-delay)
	old := slices.DeleteFunc(slices.Clone(listed), func(info object.Info) bool {
		return !info.Modified.Before(cutoff) || numberOf(info) > head.Settled.Number
	})
	oldest, err := c.lastReadable(ctx, old)
	if err == nil && oldest != nil && len(oldest.Awaits) > 0 { // A cut of that time may have gone further back.
		oldest, err = c.lastReadable(ctx, slices.DeleteFunc(old, func(info object.Info) bool { return numberOf(info) > oldest.Settled.Number }))
	}
	if err != nil || oldest == nil {
		return nil, err
	}
	for _, info := range listed {
		if numberOf(info) < oldest.Number {
			if err := c.store.Delete(ctx, info.Key); err != nil {
				return nil, err
			}
		}
	}
	return oldest, nil
}
