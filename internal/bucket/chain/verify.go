package chain

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"

	"harborline.example/tidemark/internal/bucket/object"
)

// ErrDamaged means that an object has other bytes than its name says.
var ErrDamaged = errors.New("it is damaged")

// Verify reads all of an object. It fails with fs.ErrNotExist, with ErrDamaged, or as the store does.
func (c *Chain) Verify(ctx context.Context, ref Ref) error {
	r, err := c.store.Get(ctx, ref.Key(c.id), 0, object.ToEnd)
	if err != nil {
		return err
	}
	defer r.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, r); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != ref.Name {
		return ErrDamaged
	}
	return nil
}
