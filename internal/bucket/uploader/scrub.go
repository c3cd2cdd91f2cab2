package uploader

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/pulse"
)

// A node reads back every object of the heads of the shards that it leads, over and over. One that is damaged or unreadable
// counts as lost until it reads well or has left the head: it is reported, and saved again if any replica has its content.

const (
	// A pass reads scrubBytesPerSecond, or as much more as it needs to end within longestScrub.
	scrubBytesPerSecond = 64 << 10
	longestScrub        = 7 * 24 * time.Hour
)

// flaw says why an object that the bucket lists is of no use.
type flaw struct {
	ref chain.Ref
	err error
}

// savedObject is an object of a shard's head.
type savedObject struct {
	shard *shard
	ref   chain.Ref
}

// cost is the size, or enough to keep small objects to a request a second.
func (o savedObject) cost() float64 { return float64(max(o.ref.Size, scrubBytesPerSecond)) }

func (u *Uploader) savedObjects(pick func(*progress) []chain.Ref) (objects []savedObject) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.shards {
		for _, ref := range pick(&s.progress) {
			objects = append(objects, savedObject{s, ref})
		}
	}
	return objects
}

// runScrubs takes the objects in random order, so that restarts leave none out for ever.
func (u *Uploader) runScrubs(ctx context.Context, p *place, pause time.Duration) {
	for pulse.Sleep(ctx, pause) {
		objects := u.savedObjects((*progress).objects)
		rand.Shuffle(len(objects), func(i, j int) { objects[i], objects[j] = objects[j], objects[i] })
		var total float64
		for _, o := range objects {
			total += o.cost()
		}
		bytesPerSecond := max(scrubBytesPerSecond, total/longestScrub.Seconds())
		for _, o := range objects {
			next := time.Now().Add(time.Duration(o.cost() / bytesPerSecond * float64(time.Second)))
			u.scrub(ctx, p, o)
			if !pulse.Sleep(ctx, time.Until(next)) {
				return
			}
		}
	}
}

// runRechecks notices that an operator has put an object back.
func (u *Uploader) runRechecks(ctx context.Context, p *place, pause time.Duration) {
	for pulse.Sleep(ctx, pause/100) { // A sync asks many times.
		select {
		case <-time.After(pause):
		case <-u.recheck:
		case <-ctx.Done():
			return
		}
		for _, o := range u.savedObjects((*progress).flawed) {
			u.scrub(ctx, p, o)
		}
	}
}

// scrub notes what is so of one object. That it is missing is left to the collector's listing, which knows of mounts.
func (u *Uploader) scrub(ctx context.Context, p *place, o savedObject) {
	var head *chain.Manifest
	u.locked(func() { head = o.shard.head })
	if head == nil || !slices.Contains(head.Objects, o.ref) {
		return
	}
	c := chain.New(p, o.shard.id)
	err := c.Verify(ctx, o.ref)
	for tries := 1; err != nil && !errors.Is(err, chain.ErrDamaged); tries++ {
		// The object is at fault only if it fails twice, and the bucket answers after each time.
		if _, outage := c.Read(ctx, head.Number); outage != nil || errors.Is(err, fs.ErrNotExist) {
			return
		}
		if tries == 2 {
			break
		}
		err = c.Verify(ctx, o.ref)
	}
	u.locked(func() { o.shard.setFlaw(o.ref, err) })
	if err != nil {
		u.cfg.Logger.Error("an object of the bucket cannot be read back", "object", o.ref.Key(o.shard.id), "err", err)
	}
}

func (p *progress) objects() []chain.Ref {
	if p.head == nil {
		return nil
	}
	return p.head.Objects
}

func (p *progress) flawed() (refs []chain.Ref) {
	for _, f := range p.flaws {
		refs = append(refs, f.ref)
	}
	return refs
}

// unusable returns the head's objects that the next one must not name, if it can do without them.
func (p *progress) unusable() []chain.Ref { return slices.Concat(p.lost, p.flawed()) }

// setFlaw takes nil for an object that is sound.
func (p *progress) setFlaw(ref chain.Ref, err error) {
	p.flaws = slices.DeleteFunc(slices.Clone(p.flaws), func(f flaw) bool { return f.ref == ref })
	if err != nil && slices.Contains(p.objects(), ref) {
		p.flaws = append(p.flaws, flaw{ref, err})
	}
}

// noteDamage lets the store rebuild the remote files whose objects have the wrong bytes.
func (j job) noteDamage() {
	for _, f := range j.progress().flaws {
		if errors.Is(f.err, chain.ErrDamaged) {
			j.copy.Remote().NoteDamaged(f.ref.Name)
		}
	}
}
