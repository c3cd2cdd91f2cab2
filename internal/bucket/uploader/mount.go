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
	"harborline.example/tidemark/internal/level"
)

// On a node that lacks the mount, a file:// URL leads to the node's own disk. So a node saves in a folder, or gives up samples
// because of what a folder has, only once most of a panel of nodes have found the same identity there. All nodes ask one panel.

const (
	identityKey = "identity"
	panelSize   = 3
)

var (
	errOtherFolder = errors.New("the other nodes see another folder; mount the same file system on every node")
	errUnconfirmed = errors.New("the other nodes have not confirmed that they see the same folder; if this lasts, check their mounts")
)

// head returns the shard's head. It fails if the node lacks the bucket's mount.
func (j job) head(ctx context.Context) (chain.Head, error) {
	folder, err := j.sharedFolder(ctx)
	if err != nil {
		return chain.Head{}, err
	}
	if folder != j.shard.chainFolder { // The chain remembers a manifest by its number, which may be another's here.
		j.shard.chain = chain.New(j.place, j.shard.id)
		j.shard.chainFolder = folder
	}
	return j.shard.chain.Head(ctx)
}

// sharedFolder returns the identity of the folder that the node sees now, or "" for S3. It fails unless the panel has confirmed that.
func (j job) sharedFolder(ctx context.Context) (string, error) {
	p := j.place
	if !strings.HasPrefix(p.url, "file:") {
		return "", nil
	}
	identity, err := p.ensureIdentity(ctx)
	if err != nil || j.m.Level() < level.Mended {
		return identity, err
	}
	_, err, _ = p.polls.Do(identity, func() (any, error) { return nil, j.confirm(ctx, identity) })
	return identity, err
}

// ensureIdentity returns the random text that the first caller leaves in a folder.
func (p *place) ensureIdentity(ctx context.Context) (string, error) {
	identity, err := object.Read(ctx, p, identityKey)
	if !errors.Is(err, fs.ErrNotExist) {
		return string(identity), err
	}
	if err := p.Create(ctx, identityKey, []byte(rand.Text())); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	identity, err = object.Read(ctx, p, identityKey)
	return string(identity), err
}

func (j job) confirm(ctx context.Context, identity string) error {
	if j.place.confirmed.Load() == identity {
		return nil
	}
	if err := judgeFolder(identity, j.askPanel(ctx)); err != nil {
		return fmt.Errorf("%s does not use its %s: %w", j.u.cfg.ID, j.place.url, err)
	}
	j.place.confirmed.Store(identity)
	return nil
}

// askPanel returns the identity that each node of the panel sees, or "" if it sees none or does not say.
func (j job) askPanel(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	panel := panelOf(j.m)
	request := controlapi.Encode(controlapi.AskFolder{URL: j.place.url}, nil)
	seen := make([]string, len(panel))
	var calls sync.WaitGroup
	for i, node := range panel {
		calls.Go(func() {
			reply, _, _ := controlapi.Call[controlapi.Folder](ctx, j.u.cfg.Pool, node.Address, controlapi.FolderMethod, request)
			seen[i] = reply.Identity
		})
	}
	calls.Wait()
	return seen
}

func (u *Uploader) serveFolder(ctx context.Context, ask controlapi.AskFolder, _ []byte) (controlapi.Folder, []byte, error) {
	identity, err := object.Read(ctx, u.placeAt(ask.URL), identityKey)
	return controlapi.Folder{Identity: string(identity)}, nil, err
}

// panelOf returns the first nodes by id, with those that are down last.
func panelOf(m *cluster.Map) []cluster.Member {
	var live, down []cluster.Member
	for _, node := range m.WithRole(cluster.Node) {
		if node.State == cluster.Down {
			down = append(down, node)
		} else {
			live = append(live, node)
		}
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
