package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	uploadsAtOnce = 2
	// Before more than so many bytes are uploaded, it pays to look for what an interrupted writer has left.
	resumeBytes = 32 << 20
)

// A Draft is a checkpoint on its way into a chain. The Added of its objects is ignored.
type Draft struct {
	Checkpoint
	Cluster string
	// Content returns the bytes of an object, or nil if only the bucket has them.
	Content func(Ref) io.Reader
	// Lost are objects that must not be named again, from Collect.
	Lost []Ref
	// Overwrite says that an operator has given up a head which the shard has lost, so its position does not matter.
	Overwrite bool
	// Spare stores the manifest twice, and the owner's record too. It needs level.Grown, since 0.5.0 would never delete a spare.
	Spare bool
}

// Append uploads the objects that a head lacks, and makes the draft the next head.
func (c *Chain) Append(ctx context.Context, head Head, d Draft) (*Manifest, error) {
	owner, err := c.Admit(ctx, head, d.Cluster, d.Lineage)
	if err != nil {
		return nil, err
	}
	last := cmp.Or(head.Manifest, new(Manifest))
	if last.Owner.Cluster == d.Cluster && !d.Overwrite && d.Position.Compare(last.Position) < 0 {
		return nil, ErrOvertaken
	}
	m := &Manifest{Shard: c.id, Number: head.Highest + 1, Owner: owner, Checkpoint: d.Checkpoint}
	m.Objects, err = c.upload(ctx, last, m.Number, d)
	if err != nil {
		return nil, err
	}
	if err := c.settle(ctx, m, last); err != nil {
		return nil, err
	}
	if d.Spare && c.id == 0 && !head.HasSpare {
		if err := mendOwner(ctx, c.store, owner); err != nil {
			return nil, err
		}
	}
	if err := c.publish(ctx, m, d.Spare); err != nil {
		return nil, err
	}
	return m, nil
}

// ErrNotLoaded means that a restore has ended between TakeOver and its beginning.
var ErrNotLoaded = errors.New("the bucket holds a cluster that this one has not loaded; run `tidemark restore` again, or give this one another --bucket")

// Admit returns the ownership under which a cluster may follow a head with a shard of some lineage.
func (c *Chain) Admit(ctx context.Context, head Head, clusterName, lineage string) (Owner, error) {
	owner, err := c.ownership(ctx, head, clusterName)
	if err != nil || head.Manifest == nil {
		return owner, err
	}
	// A head that began in this very cluster was empty when a restore replaced it.
	if head.Lineage != lineage && head.Lineage != clusterName {
		return owner, ErrNotLoaded
	}
	return owner, nil
}

func (c *Chain) ownership(ctx context.Context, head Head, clusterName string) (Owner, error) {
	last := cmp.Or(head.Manifest, new(Manifest)).Owner
	if last.Cluster == clusterName && !head.Damaged() {
		return last, nil
	}
	owner, err := c.claim(ctx, clusterName)
	if err == nil && owner != last && owner.Generation <= last.Generation {
		err = ForeignError{last}
	}
	return owner, err
}

// upload returns the draft's objects as the manifest with a number may name them.
func (c *Chain) upload(ctx context.Context, last *Manifest, number uint64, d Draft) ([]Ref, error) {
	usable := map[string]Ref{}
	leftBehind := map[string]Ref{}
	offer := func(ref Ref) {
		if !slices.Contains(d.Lost, ref) {
			usable[ref.Name] = ref
		}
	}
	isStored := func(ref Ref) bool { return usable[ref.Name].Size == ref.Size }
	for _, ref := range last.Objects {
		offer(ref)
	}
	lacking := slices.DeleteFunc(slices.Clone(d.Objects), isStored)
	isRemote := func(ref Ref) bool { return d.Content(ref) == nil }
	if Bytes(lacking) > resumeBytes || slices.ContainsFunc(lacking, isRemote) {
		stored, err := c.Stored(ctx)
		if err != nil {
			return nil, err
		}
		for _, ref := range stored {
			if last.Number < ref.Added && ref.Added <= number {
				offer(ref)
			} else {
				leftBehind[ref.Name] = ref
			}
		}
	}
	for _, ref := range d.Lost {
		if !isStored(ref) && isRemote(ref) && slices.Contains(last.Objects, ref) {
			usable[ref.Name] = ref // It cannot be replaced, and must not keep newer samples out of the bucket.
		}
	}

	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	var refs []Ref
	for _, ref := range d.Objects {
		if isStored(ref) {
			ref = usable[ref.Name]
		} else {
			ref.Added = number
			uploads.Go(func() error { return c.put(ctx, ref, d.Content(ref), leftBehind[ref.Name]) })
		}
		refs = append(refs, ref)
	}
	return refs, uploads.Wait()
}

// put uploads an object. Without content it copies a former key, which a collector may delete at any time.
func (c *Chain) put(ctx context.Context, ref Ref, content io.Reader, former Ref) error {
	if content == nil && former.Size == ref.Size {
		r, err := c.store.Get(ctx, former.Key(c.id), 0, former.Size)
		if err != nil {
			return err
		}
		defer r.Close()
		content = r
	}
	if content == nil {
		return fmt.Errorf("the bucket lacks %s%s, whose samples have left the nodes; if --bucket has changed, copy all objects from the former one", objectsOf(c.id), ref.Name)
	}
	return c.store.Put(ctx, ref.Key(c.id), content)
}

// Repeats reports whether the draft would add nothing to a head.
func (d *Draft) Repeats(head Head) bool {
	m := head.Manifest
	lacksSpare := d.Spare && !head.HasSpare
	if m == nil || head.Damaged() || lacksSpare {
		return false
	}
	if d.Position != m.Position || d.Through != m.Through {
		return false
	}
	canRepair := slices.ContainsFunc(d.Lost, func(ref Ref) bool { return d.Content(ref) != nil })
	return len(m.Awaits) == 0 && !canRepair && d.NewBytes(m) == 0
}

// NewBytes returns the size of the objects that a manifest, which may be nil, does not name.
func (d *Draft) NewBytes(m *Manifest) (n int64) {
	named := map[string]bool{}
	for _, ref := range cmp.Or(m, new(Manifest)).Objects {
		named[ref.Name] = true
	}
	for _, ref := range d.Objects {
		if !named[ref.Name] {
			n += ref.Size
		}
	}
	return n
}
