package bucket

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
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
	r, err := s.Get(ctx, ref.Key(id), 0, object.ToEnd)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing", nil
	}
	if err != nil {
		return "", err
	}
	defer r.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, r); err != nil {
		return "", err
	}
	if hex.EncodeToString(hash.Sum(nil)) != ref.Name {
		return "damaged", nil
	}
	return "", nil
}
