package bucket

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

const checksAtOnce = 16

// Check reads every object of a bucket's latest cut with this process's credentials, and names all that are missing or damaged.
func Check(ctx context.Context, url string) (cluster.Origin, error) {
	s, err := object.Open(ctx, url)
	if err != nil {
		return cluster.Origin{}, fault.Invalid("%w", err)
	}
	manifests, unreadable, err := chain.ReadHeads(ctx, s)
	if err != nil {
		return cluster.Origin{}, err
	}
	var origin cluster.Origin
	cut, cutErr := chain.ReadCut(ctx, s, len(unreadable) > 0)
	if cutErr == nil {
		manifests = cut.Manifests
		origin = cut.Origin(url)
	}
	var (
		mu     sync.Mutex
		damage []string
	)
	for _, key := range unreadable {
		damage = append(damage, key+" is damaged")
	}
	owner, err := chain.DamagedOwner(ctx, s)
	if err != nil {
		return origin, err
	}
	if owner != "" {
		damage = append(damage, owner+" is damaged")
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	for _, m := range manifests {
		for _, ref := range m.Objects {
			checks.Go(func() error {
				flaw, err := flawOf(ctx, s, m.Shard, ref)
				if flaw != "" {
					mu.Lock()
					defer mu.Unlock()
					damage = append(damage, ref.Key(m.Shard)+" is "+flaw)
				}
				return err
			})
		}
	}
	err = checks.Wait()
	if len(damage) > 0 {
		slices.Sort(damage)
		err = errors.Join(errors.New(strings.Join(damage, ", ")), err)
	}
	return origin, errors.Join(err, cutErr)
}

// flawOf returns "missing", "damaged" or "".
func flawOf(ctx context.Context, s object.Store, id cluster.ShardID, ref chain.Ref) (string, error) {
	err := chain.New(s, id).Verify(ctx, ref)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "missing", nil
	case errors.Is(err, chain.ErrDamaged):
		return "damaged", nil
	}
	return "", err
}
