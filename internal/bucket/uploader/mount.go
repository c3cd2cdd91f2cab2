package uploader

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// On a node that lacks the mount, a file:// URL leads to the node's own disk. So a node saves in a folder, gives up samples
// because of what it has, or goes on after a loss with what it lacks, only if the map names the identity that is found there.
//
// The map takes a folder once most of a panel of nodes see it, and none sees the former. It replaces one only on an operator's
// word, or if a running node finds that the file system has stayed, and the bucket has the only copy of nothing.

const (
	identityKey = "identity"
	panelSize   = 3
)

var (
	errOtherFolder   = errors.New("the other nodes see another folder; mount the same file system on every node")
	errStrangeFolder = errors.New("it is not the folder in which the cluster has saved, as when its file system is not mounted; mount it, " +
		"or go on in this folder with `tidemark bucket sync --overwrite`, which gives up any writes that this cluster has lost")
	errUnmounted   = errors.New("that file system is not mounted; mount it, or go on in this folder with `tidemark bucket sync --overwrite`")
	errUnconfirmed = errors.New("the other nodes have not confirmed that they see the same folder; if this lasts, check their mounts")
)

func isWrongFolder(err error) bool {
	return errors.Is(err, errOtherFolder) || errors.Is(err, errStrangeFolder) || errors.Is(err, errUnmounted)
}

// head returns the shard's head. It fails if the node lacks the bucket's mount.
func (j job) head(ctx context.Context) (chain.Head, error) {
	folder, err := j.u.ownFolder(ctx, j.place, false)
	if isWrongFolder(err) {
		j.noteHead(nil, false)
	}
	if err != nil {
		return chain.Head{}, err
	}
	if folder != j.shard.chainFolder { // The chain remembers a manifest by its number, which may be another's here.
		j.shard.chain = chain.New(j.place, j.shard.id)
		j.shard.chainFolder = folder
	}
	return j.shard.chain.Head(ctx)
}

// ownFolder returns the identity of the folder that the node sees now, or "" for S3. It fails unless that folder is the cluster's,
// or can be made so.
func (u *Uploader) ownFolder(ctx context.Context, p *place, overwrite bool) (string, error) {
	if !p.isFolder() {
		return "", nil
	}
	m := u.cfg.Control.Map()
	identity, err := p.readIdentity(ctx)
	if err != nil {
		return "", err
	}
	if identity == "" && m.BucketFolder == "" && !overwrite {
		// With no identity to compare, only /etc/fstab can tell a bare mount point from a new bucket.
		if point := object.Unmounted(u.root, p.url); point != "" {
			return "", fmt.Errorf("%s does not use its %s: /etc/fstab lists %s, but %w", u.cfg.ID, p.url, point, errUnmounted)
		}
	}
	device, err := object.Device(p.url)
	if err != nil {
		return "", err
	}
	if identity == "" || identity != m.BucketFolder {
		last := p.device.Load()
		mayReplace := overwrite || m.BucketFolder == "" || (last != nil && *last == device && !m.Bucket.Needed)
		taken, err, _ := p.polls.Do(fmt.Sprint(m.BucketFolder, mayReplace), func() (any, error) { return u.takeFolder(ctx, p, m, mayReplace) })
		if err != nil {
			return "", fmt.Errorf("%s does not use its %s: %w", u.cfg.ID, p.url, err)
		}
		identity, _ = taken.(string)
	}
	p.noteDevice(ctx, device, identity)
	return identity, nil
}

// noteDevice reads the identity again, since the mount may have gone just before the device was looked up.
func (p *place) noteDevice(ctx context.Context, device uint64, identity string) {
	if last := p.device.Load(); last != nil && *last == device {
		return
	}
	if again, _ := p.readIdentity(ctx); again == identity {
		p.device.Store(&device)
	}
}

// takeFolder puts the folder that the node sees in the place of m's, or says why not.
func (u *Uploader) takeFolder(ctx context.Context, p *place, m *cluster.Map, mayReplace bool) (string, error) {
	if m.BucketFolder != "" {
		switch seen, allAnswer := u.askPanel(ctx, p, m); {
		case slices.Contains(seen, m.BucketFolder):
			return "", errOtherFolder
		case !mayReplace:
			return "", errStrangeFolder
		case !allAnswer:
			return "", errUnconfirmed
		}
	}
	identity, err := p.ensureIdentity(ctx)
	if err != nil {
		return "", err
	}
	seen, _ := u.askPanel(ctx, p, m)
	if err := judgeFolder(identity, seen); err != nil {
		return "", err
	}
	if err := u.cfg.Control.UseFolder(ctx, controlapi.UseFolder{URL: p.url, Former: m.BucketFolder, Identity: identity}); err != nil {
		return "", err
	}
	u.awaitFolder(ctx, identity) // By the former map, the next look would refuse the folder.
	return identity, nil
}

func (u *Uploader) awaitFolder(ctx context.Context, identity string) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for changed := u.cfg.Control.Changed(); u.cfg.Control.Map().BucketFolder != identity; changed = u.cfg.Control.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (p *place) isFolder() bool { return strings.HasPrefix(p.url, "file:") }

// readIdentity returns "" if the folder has none.
func (p *place) readIdentity(ctx context.Context) (string, error) {
	identity, err := object.Read(ctx, p, identityKey)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(identity), err
}

// ensureIdentity returns the random text that the first caller leaves in a folder.
func (p *place) ensureIdentity(ctx context.Context) (string, error) {
	identity, err := object.Read(ctx, p, identityKey)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = p.Create(ctx, identityKey, []byte(rand.Text()))
	case err == nil && len(identity) == 0: // It is damaged.
		err = p.Put(ctx, identityKey, strings.NewReader(rand.Text()))
	default:
		return string(identity), err
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	identity, err = object.Read(ctx, p, identityKey)
	return string(identity), err
}

// askPanel returns the identity that each node of the panel sees, or "" if it sees none or does not say.
// allAnswer leaves out nodes that are down.
func (u *Uploader) askPanel(ctx context.Context, p *place, m *cluster.Map) (seen []string, allAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	panel := panelOf(m)
	request := controlapi.Encode(controlapi.AskFolder{URL: p.url}, nil)
	seen = make([]string, len(panel))
	silent := make([]bool, len(panel))
	var calls sync.WaitGroup
	for i, node := range panel {
		calls.Go(func() {
			reply, _, err := controlapi.Call[controlapi.Folder](ctx, u.cfg.Pool, node.Address, controlapi.FolderMethod, request)
			seen[i] = reply.Identity
			silent[i] = err != nil && node.State != cluster.Down
		})
	}
	calls.Wait()
	return seen, !slices.Contains(silent, true)
}

func (u *Uploader) serveFolder(ctx context.Context, ask controlapi.AskFolder, _ []byte) (controlapi.Folder, []byte, error) {
	identity, err := u.placeAt(ask.URL).readIdentity(ctx)
	return controlapi.Folder{Identity: identity}, nil, err
}

// panelOf returns nodes whose ids lie far apart, since neighbours often share a machine. Those that are down only fill it up.
func panelOf(m *cluster.Map) []cluster.Member {
	var live, down []cluster.Member
	for _, node := range m.WithRole(cluster.Node) {
		if node.State == cluster.Down {
			down = append(down, node)
		} else {
			live = append(live, node)
		}
	}
	if n := len(live); n > panelSize {
		return []cluster.Member{live[0], live[n/2], live[n-1]}
	}
	nodes := slices.Concat(live, down)
	return nodes[:min(len(nodes), panelSize)]
}

func judgeFolder(own string, seen []string) error {
	var same, other int
	for _, identity := range seen {
		if identity == own {
			same++
		} else if identity != "" {
			other++
		}
	}
	switch {
	case 2*same > len(seen):
		return nil
	case 2*other >= len(seen):
		return errOtherFolder
	}
	return errUnconfirmed
}
