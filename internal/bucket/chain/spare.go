package chain

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/wire"
)

// Each manifest and owner record is stored twice, because losing one costs more than its own shard: if it was the only save with
// a moved metric's copy, a restore has to take the move's other shards back too.
//
// The first copy decides between rival writers, and only the winner writes the spare. A reader prefers the spare: once a first copy
// has gone missing, a paused primary can put an older checkpoint under its key.

const spareSuffix = ".spare"

// copiesOf returns the keys of a record's first copy and its spare.
func copiesOf(key string) [2]string { return [2]string{key, key + spareSuffix} }

// readEither calls readCopy with a record's spare, and with its first copy if that fails. It reports damage only if neither
// copy can be sound: a timeout on the spare must not let a caller pass over the record.
func readEither(key string, readCopy func(key string) error) error {
	spare := readCopy(key + spareSuffix)
	if spare == nil {
		return nil
	}
	first := readCopy(key)
	if first == nil {
		return nil
	}
	if errors.Is(spare, fs.ErrNotExist) {
		return first
	}
	if errors.Is(spare, wire.ErrMalformed) && !errors.Is(first, fs.ErrNotExist) {
		return first
	}
	return spare
}

// hasSpare reports whether a listing ends with two copies of one record, of equal size.
func hasSpare(listed []object.Info) bool {
	if len(listed) < 2 {
		return false
	}
	first, spare := listed[len(listed)-2], listed[len(listed)-1]
	return spare.Key == first.Key+spareSuffix && spare.Size == first.Size
}

// A Flaw is one copy of a record that cannot be used.
type Flaw struct {
	Key     string
	Missing bool // and otherwise damaged
}

func (f Flaw) String() string {
	if f.Missing {
		return f.Key + " is missing"
	}
	return f.Key + " is damaged"
}

// flawsOf reads both copies of a record. A missing spare is no flaw, since releases up to 0.5.0 wrote none.
func flawsOf(key string, readCopy func(key string) error) (flaws []Flaw, _ error) {
	for _, each := range copiesOf(key) {
		err := readCopy(each)
		switch {
		case errors.Is(err, wire.ErrMalformed):
			flaws = append(flaws, Flaw{Key: each})
		case errors.Is(err, fs.ErrNotExist) && each == key:
			flaws = append(flaws, Flaw{Key: each, Missing: true})
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return flaws, nil
}

// Flaws reads both copies of a chain's last manifest, which has some number. Shard 0 adds those of the prefix's last owner.
func (c *Chain) Flaws(ctx context.Context, number uint64) ([]Flaw, error) {
	flaws, err := flawsOf(ManifestKey(c.id, number), func(key string) error {
		_, err := c.readCopy(ctx, key, number)
		return err
	})
	if err != nil || c.id != 0 {
		return flaws, err
	}
	owners, err := listNumbered(ctx, c.store, ownersFolder)
	if err != nil || len(owners) == 0 {
		return flaws, err
	}
	ofOwner, err := flawsOf(numbered(ownersFolder, highest(owners)), func(key string) error {
		return read(ctx, c.store, key, ownerMagic, new(Owner))
	})
	return append(flaws, ofOwner...), err
}

// mendOwner writes each copy of an owner's record that is missing or damaged. A generation has one owner for ever, so this
// cannot replace a rival's record.
func mendOwner(ctx context.Context, s object.Store, owner Owner) error {
	for _, key := range copiesOf(numbered(ownersFolder, owner.Generation)) {
		err := read(ctx, s, key, ownerMagic, new(Owner))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, wire.ErrMalformed) {
			err = s.Put(ctx, key, bytes.NewReader(seal(ownerMagic, owner)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
