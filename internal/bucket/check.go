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

// Check reads every object of a bucket's latest cut, and both copies of each last manifest, with this process's credentials.
// It names all that are missing or damaged.
func Check(ctx context.Context, url string) (cluster.Origin, error) {
	s, err := object.Open(ctx, url)
	if err != nil {
		return cluster.Origin{}, fault.Invalid("%w", err)
	}
	heads, err := chain.ReadHeads(ctx, s)
	if err != nil {
		return cluster.Origin{}, err
	}
	var manifests []*chain.Manifest
	anyDamaged := false
	for _, head := range heads {
		anyDamaged = anyDamaged || head.Damaged()
		if head.Manifest != nil {
			manifests = append(manifests, head.Manifest)
		}
	}
	var origin cluster.Origin
	cut, cutErr := chain.ReadCut(ctx, s, anyDamaged)
	if cutErr == nil {
		manifests = cut.Manifests
		origin = cut.Origin(url)
	}
	var (
		mu     sync.Mutex
		damage []string
	)
	note := func(text string) {
		mu.Lock()
		defer mu.Unlock()
		damage = append(damage, text)
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	for id, head := range heads {
		checks.Go(func() error {
			flaws, err := chain.New(s, id).Flaws(ctx, head.Highest)
			for _, flaw := range flaws {
				note(flaw.String())
			}
			return err
		})
	}
	for _, m := range manifests {
		for _, ref := range m.Objects {
			checks.Go(func() error {
				flaw, err := flawOf(ctx, s, m.Shard, ref)
				if flaw != "" {
					note(ref.Key(m.Shard) + " is " + flaw)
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
