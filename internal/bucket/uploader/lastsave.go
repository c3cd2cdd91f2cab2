package uploader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// After a loss, a shard goes on from its latest save in any bucket that the cluster has had. If something that cannot be read may be
// a later one, it waits until an operator gives that up too.

// lastSave is the latest that can be read.
type lastSave struct {
	place   *place
	head    *chain.Manifest // nil if this cluster has saved none
	damaged uint64          // the number of a later manifest in that place, or 0
	unread  error           // what cannot be read in the other buckets
}

// lastSave fails only with the present bucket, since a former one may be gone for good.
func (u *Uploader) lastSave(ctx context.Context, m *cluster.Map, id cluster.ShardID) (lastSave, error) {
	saves, err := u.lastSaves(ctx, m, id)
	if err != nil {
		return lastSave{}, err
	}
	return saves[0], nil
}

// lastSaves returns that of each bucket that can be read, the latest first. That one says what cannot be read in all the others.
func (u *Uploader) lastSaves(ctx context.Context, m *cluster.Map, id cluster.ShardID) ([]lastSave, error) {
	present, err := u.ownPlace(ctx, m)
	if err != nil {
		return nil, err
	}
	last, err := present.lastSave(ctx, m, id)
	if err != nil {
		return nil, err
	}
	saves := []lastSave{last}
	var unread []string
	for _, url := range m.FormerBuckets {
		brief, cancel := context.WithTimeout(ctx, formerTimeout)
		former, err := u.placeAt(url).lastSave(brief, m, id)
		cancel()
		if errors.Is(err, errEmptyBucket) {
			err = errors.New("it is empty, as when its file system is not mounted")
		}
		if err != nil {
			unread = append(unread, fmt.Sprintf("the former bucket %s cannot be read: %v", url, err))
			continue
		}
		saves = append(saves, former)
	}
	slices.SortStableFunc(saves, func(a, b lastSave) int { return b.compare(a) })
	for _, s := range saves[1:] {
		if s.damaged > 0 {
			unread = append(unread, fmt.Sprintf("%s in the bucket %s is damaged", chain.ManifestKey(id, s.damaged), s.place.url))
		}
	}
	if len(unread) > 0 {
		saves[0].unread = errors.New(strings.Join(unread, ", and "))
	}
	return saves, ctx.Err()
}

// compare orders saves by position. None comes before any.
func (s lastSave) compare(other lastSave) int {
	switch {
	case s.head != nil && other.head != nil:
		return s.head.Position.Compare(other.head.Position)
	case s.head != nil:
		return +1
	case other.head != nil:
		return -1
	}
	return 0
}

func (p *place) lastSave(ctx context.Context, m *cluster.Map, id cluster.ShardID) (lastSave, error) {
	last := lastSave{place: p}
	head, err := chain.New(p, id).Head(ctx)
	if err == nil && head.Manifest == nil {
		err = requireClaimed(ctx, p, m)
	}
	if err != nil {
		return last, err
	}
	if head.Damaged() {
		last.damaged = head.Highest
	}
	if isOwn(head.Manifest, m) && !m.NeverHad(head.Ballot) {
		last.head = head.Manifest
	}
	return last, nil
}

// doubt returns nil if there is no later save.
func (s lastSave) doubt(ctx context.Context, m *cluster.Map, id cluster.ShardID) *controlapi.LoadFailure {
	switch {
	case s.damaged > 0:
		failure := &controlapi.LoadFailure{Shard: id, Text: chain.ManifestKey(id, s.damaged) + " is damaged", Damaged: true}
		offerEarlierSave(ctx, s.place, &chain.Manifest{Shard: id, Number: s.damaged}, m, failure)
		if s.unread != nil {
			failure.Text += ", and " + s.unread.Error()
		}
		return failure
	case s.unread != nil:
		remedy := new(cluster.Seed)
		if s.head != nil {
			remedy = &cluster.Seed{Manifest: s.head.Number, At: s.head.Position}
		}
		return &controlapi.LoadFailure{Shard: id, Text: s.unread.Error() + " (it may have a later save)", Remedy: remedy}
	}
	return nil
}

var errSaveUnseen = errors.New("the former bucket that has the shard's last save cannot be read")

// instead returns the manifest that an operator has settled for, or nil. Replicas must not differ, so it fails on a node that cannot
// see the bucket which that is in.
func (s lastSave) instead(ctx context.Context, fallback *cluster.Seed) (*chain.Manifest, error) {
	if fallback.Manifest == 0 {
		return nil, nil
	}
	if s.head == nil && s.unread == nil {
		return nil, nil
	}
	if s.head == nil || s.head.Position.Compare(fallback.At) < 0 {
		return nil, errSaveUnseen
	}
	if len(fallback.Skipped) == 0 && fallback.At != (cluster.Position{}) { // Only another bucket was given up, and it may be back.
		return s.head, nil
	}
	manifest, err := chain.New(s.place, s.head.Shard).Read(ctx, fallback.Manifest)
	if err == nil && len(fallback.Skipped) > 0 && manifest.Position != fallback.At {
		return nil, errSaveUnseen
	}
	return manifest, err
}
