package uploader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/host"
)

// load is a shard that is being taken from a bucket.
type load struct {
	busy    bool
	epoch   uint32
	failure *controlapi.LoadFailure // of the last attempt under that view, or nil
}

// Seed is host.Config.Seed.
func (u *Uploader) Seed(ctx context.Context, req host.Seeding) error {
	u.locked(func() {
		l := u.loads[req.Shard]
		l.busy = true
		u.loads[req.Shard] = l
	})
	var failure *controlapi.LoadFailure
	if req.Seed != nil {
		failure = u.restore(ctx, req)
	} else {
		failure = u.recover(ctx, req)
	}
	u.locked(func() { u.loads[req.Shard] = load{epoch: req.Map.Shards[req.Shard].View.Epoch, failure: failure} })
	if failure == nil {
		return nil
	}
	u.warn.Do(func() {
		u.cfg.Logger.Warn("cannot load a shard from the bucket; will try again", "shard", req.Shard, "err", failure.Text)
	})
	if failure.Damaged { // Each attempt downloads the object again.
		pulse.Sleep(ctx, tickEvery)
	}
	return errors.New(failure.Text)
}

// restore loads the manifest that a seed names.
func (u *Uploader) restore(ctx context.Context, req host.Seeding) *controlapi.LoadFailure {
	origin := req.Map.Restore.Origin
	p := u.placeAt(origin.URL)
	manifest, err := chain.New(p, req.Shard).Read(ctx, req.Seed.Manifest)
	if err != nil {
		return &controlapi.LoadFailure{Shard: req.Shard, Text: err.Error(), Damaged: wire.IsDamage(err)}
	}
	return u.loadManifest(ctx, p, manifest, req.Seed.Skipped, req, !origin.TakenOver)
}

// recover loads the cluster's last manifest after a loss, if that is later than the node's own log. The operator has accepted a loss,
// but replicas must not differ, so a damaged object makes the shard wait until a view gives that up too.
func (u *Uploader) recover(ctx context.Context, req host.Seeding) *controlapi.LoadFailure {
	last, err := u.lastSave(ctx, req.Map, req.Shard)
	if err != nil {
		return &controlapi.LoadFailure{Shard: req.Shard, Text: err.Error()}
	}
	p, head := last.place, last.head
	var skipped []string
	if fallback := req.Map.Shards[req.Shard].View.Fallback; fallback != nil {
		head, err = last.instead(ctx, fallback)
		if errors.Is(err, errSaveUnseen) && last.unread != nil { // The operator can give that one up too.
			return last.doubt(ctx, req.Map, req.Shard)
		}
		skipped = fallback.Skipped
	} else if failure := last.doubt(ctx, req.Map, req.Shard); failure != nil {
		return failure
	}
	if err == nil {
		err = u.requireMovedMetrics(ctx, p, head, req)
	}
	if err != nil {
		return &controlapi.LoadFailure{Shard: req.Shard, Text: err.Error()}
	}
	if head == nil || head.Position.Compare(req.Own) <= 0 {
		return nil
	}
	return u.loadManifest(ctx, p, head, skipped, req, false)
}

// ownPlace returns the cluster's bucket. It fails if another folder stands in for that.
func (u *Uploader) ownPlace(ctx context.Context, m *cluster.Map) (*place, error) {
	p := u.placeAt(m.Bucket.URL)
	if m.BucketFolder == "" {
		return p, nil
	}
	_, err := u.ownFolder(ctx, p, false)
	return p, err
}

var errEmptyBucket = errors.New("the bucket is empty, as when its file system is not mounted; " +
	"mount it, or if it has nothing to bring back, run `tidemark bucket sync --overwrite`")

// requireClaimed tells a bucket that lacks a shard from one that is not there. A cluster claims its bucket within seconds.
func requireClaimed(ctx context.Context, p *place, m *cluster.Map) error {
	_, err := chain.Ownership(ctx, p, m.Cluster)
	switch {
	case errors.Is(err, chain.ErrUnclaimed):
		return errEmptyBucket
	case errors.As(err, new(chain.ForeignError)):
		return nil
	}
	return err
}

// acceptEmptyBucket ends the wait of requireClaimed, on an operator's word.
func (u *Uploader) acceptEmptyBucket(ctx context.Context, m *cluster.Map) error {
	waits := func(f controlapi.LoadFailure) bool { return f.Text == errEmptyBucket.Error() }
	if !slices.ContainsFunc(u.loading(m).Failures, waits) {
		return nil
	}
	_, err := chain.Claim(ctx, u.placeAt(m.Bucket.URL), m.Cluster)
	return err
}

// requireStored looks for the objects that a load leaves in the bucket unread.
func requireStored(ctx context.Context, p *place, id cluster.ShardID, all []objects.Object) error {
	if len(all) == 0 {
		return nil
	}
	stored, err := p.list(ctx, id)
	if err != nil {
		return err
	}
	for _, o := range all {
		ref, found := stored[o.Name()]
		if !found {
			return &objects.Error{Object: o, Cause: fs.ErrNotExist}
		}
		if ref.Size != o.Size {
			return &objects.Error{Object: o, Cause: objects.ErrDamaged}
		}
	}
	return nil
}

func (u *Uploader) loadManifest(ctx context.Context, p *place, manifest *chain.Manifest, skipped []string, req host.Seeding,
	allLocal bool,
) *controlapi.LoadFailure {
	inv, err := remote.DecodeInventory(manifest.Inventory)
	if err != nil {
		return &controlapi.LoadFailure{Shard: req.Shard, Text: fmt.Sprintf("the manifest of shard %d: %v", req.Shard, err)}
	}
	for _, o := range inv.Objects() {
		if !slices.Contains(skipped, o.Name()) {
			continue
		}
		if less, ok := inv.Salvage(o); ok {
			inv = less
		}
	}
	refs := p.learn(req.Shard, manifest.Objects)
	loadFrom := func(from objects.Reader) error {
		return req.Load(inv, countedObjects{from, req.Progress}, allLocal)
	}
	if req.Seed == nil { // An object is given up only once every member has missed it.
		others := u.listOthers(ctx, req.Shard, p)
		err = requireStored(ctx, p, req.Shard, slices.DeleteFunc(inv.Remote(), func(o objects.Object) bool { return others[o.Name()] != nil }))
		if err == nil {
			err = u.loadFromAny(ctx, p, req.Shard, loadFrom)
		}
	} else {
		if !allLocal {
			err = requireStored(ctx, p, req.Shard, inv.Remote())
		}
		if err == nil {
			err = loadFrom(p)
		}
	}
	if err == nil {
		return nil
	}
	failure := &controlapi.LoadFailure{Shard: req.Shard, Text: err.Error()}
	bad, ok := errors.AsType[*objects.Error](err)
	if !ok || !bad.Lasting() {
		return failure
	}
	failure.Damaged = true
	failure.Text = refs[bad.Object.Name()].Key(req.Shard) + " is damaged"
	if errors.Is(err, fs.ErrNotExist) {
		failure.Text = refs[bad.Object.Name()].Key(req.Shard) + " is missing"
	}
	_, isFile := inv.Salvage(bad.Object)
	switch {
	case isFile:
		if inv.IsLastCatalog(bad.Object) {
			failure.Text += " (the series that retired into it are lost with it, in all files)"
		}
		failure.Remedy = &cluster.Seed{Manifest: manifest.Number, Skipped: append(slices.Clip(skipped), bad.Object.Name())}
		if req.Seed == nil {
			failure.Remedy.At = manifest.Position
		}
	case req.Seed == nil: // No file is of use without the state.
		offerEarlierSave(ctx, p, manifest, req.Map, failure)
	case manifest.Number > 1:
		failure.Remedy = &cluster.Seed{Manifest: manifest.Number - 1, Skipped: skipped}
		failure.Text += fmt.Sprintf(" (without it the shard goes back to %s, which undoes later writes and deletions)", savedBefore(ctx, p, manifest))
	}
	return failure
}

// offerEarlierSave sets the remedy of a failure after a loss, unless the bucket cannot be read just now.
func offerEarlierSave(ctx context.Context, p *place, broken *chain.Manifest, m *cluster.Map, failure *controlapi.LoadFailure) {
	for number := broken.Number - 1; number > 0; number-- {
		earlier, err := chain.New(p, broken.Shard).Read(ctx, number)
		if errors.Is(err, wire.ErrMalformed) {
			continue
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if !isOwn(earlier, m) {
			break
		}
		if earlier.Position != broken.Position { // or it has the same state
			failure.Remedy = &cluster.Seed{Manifest: number}
			failure.Text += fmt.Sprintf(" (without it the shard goes back to %s)", time.UnixMilli(earlier.Through).UTC().Format(time.RFC3339))
			return
		}
	}
	failure.Remedy = new(cluster.Seed)
	failure.Text += " (without it the bucket has nothing of use to the shard)"
}

// savedBefore describes the time of the manifest before one.
func savedBefore(ctx context.Context, p *place, m *chain.Manifest) string {
	earlier, err := chain.New(p, m.Shard).Read(ctx, m.Number-1)
	if err != nil {
		return "the save before"
	}
	return time.UnixMilli(earlier.Through).UTC().Format(time.RFC3339)
}

// countedObjects tells of the bytes that are read.
type countedObjects struct {
	objects.Reader
	progress func(bytes int)
}

func (c countedObjects) Open(ctx context.Context, id cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	r, err := c.Reader.Open(ctx, id, o, offset, length)
	if err != nil {
		return nil, err
	}
	return countedReader{r, c.progress}, nil
}

type countedReader struct {
	io.ReadCloser
	progress func(bytes int)
}

func (c countedReader) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.progress(n)
	return n, err
}

// loading reports the failures of the shards that still wait for their seeds.
func (u *Uploader) loading(m *cluster.Map) (reply controlapi.Loading) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, l := range u.loads {
		if l.busy {
			reply.Busy++
		}
		if v := &m.Shards[id].View; l.failure != nil && v.GivesUp() && v.Epoch == l.epoch {
			reply.Failures = append(reply.Failures, *l.failure)
		}
	}
	slices.SortFunc(reply.Failures, func(a, b controlapi.LoadFailure) int { return cmp.Compare(a.Shard, b.Shard) })
	return reply
}

func (u *Uploader) serveLoading(context.Context, struct{}, []byte) (controlapi.Loading, []byte, error) {
	leading := u.host.Leading()
	if leading.Map == nil {
		return controlapi.Loading{}, nil, nil
	}
	reply := u.loading(leading.Map)
	if leading.Map.Restore.Origin.URL != "" {
		return reply, nil, nil
	}
	reply.Attempt = leading.Map.Restore.Attempt
	for _, id := range leading.Shards {
		sh, ticket, ok := u.host.BeginRead(id)
		switch {
		case !ok:
		case !sh.IsEmpty():
			reply.HasData = true
			return reply, nil, nil
		case u.host.EndRead(id, ticket):
			reply.Empty = append(reply.Empty, id)
		}
	}
	return reply, nil, nil
}

// Waits says why some shards cannot be loaded.
func (u *Uploader) Waits() []string {
	m := u.cfg.Control.Map()
	if m == nil {
		return nil
	}
	if failures := u.loading(m).Failures; len(failures) > 0 {
		return []string{"some shards wait to be loaded from the bucket: " + failures[0].Text}
	}
	return nil
}
