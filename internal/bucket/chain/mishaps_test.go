package chain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
)

// Beside the usual faults, the bucket loses objects, changes their bytes, and is full for a while. No other object may suffer,
// and once that ends, the heads must become whole again.
func TestMissingFullAndDamagedStorageIsMended(t *testing.T) {
	var spoiled, refused int
	for seed := range uint64(*seeds) / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				w.spoiled = map[string]bool{}
				defer w.drain()
				w.run(seed%2 == 1)
				spoiled += len(w.spoiled)
				refused += w.refused
			})
		})
	}
	require.Positive(t, min(spoiled, refused), "the faults no longer reach some case")
}

func (w *world) hasMishaps() bool { return w.spoiled != nil }

func (w *world) causeMishap() {
	objects, err := w.bucket.List(w.t.Context(), objectsOf(cluster.ShardID(w.rand.IntN(modelShards))))
	require.NoError(w.t, err)
	if len(objects) == 0 || w.rand.IntN(6) == 0 {
		w.fullUntil = w.now + w.rand.Int64N(2*simDelay.Milliseconds())
		return
	}
	o := objects[w.rand.IntN(len(objects))]
	w.spoiled[o.Key] = true
	if w.rand.IntN(2) == 0 {
		require.NoError(w.t, w.bucket.Delete(w.t.Context(), o.Key))
	} else {
		require.NoError(w.t, w.bucket.Put(w.t.Context(), o.Key, strings.NewReader(strings.Repeat("?", int(o.Size)))))
	}
}

// refuses reports whether a write finds the bucket full.
func (w *world) refuses() bool {
	if w.now < w.fullUntil {
		w.refused++
	}
	return w.now < w.fullUntil
}

// scrub returns the damaged objects of a head, as a node finds them.
func (w *world) scrub(c *Chain, head *Manifest) []Ref {
	return slices.DeleteFunc(slices.Clone(head.Objects), func(ref Ref) bool {
		sound, err := w.verify(c, ref)
		return sound || err != nil
	})
}

// verify is Chain.Verify for the model's objects, whose names are their contents.
func (w *world) verify(c *Chain, ref Ref) (sound bool, _ error) {
	content, err := object.Read(w.t.Context(), c.store, ref.Key(c.id))
	return string(content) == ref.Name, err
}

// headsAreWhole reads every object of every head.
func (w *world) headsAreWhole() bool {
	for id := range cluster.ShardID(modelShards) {
		c := New(w.bucket, id)
		head, err := c.Head(w.t.Context())
		require.NoError(w.t, err)
		for _, ref := range head.Objects {
			if sound, _ := w.verify(c, ref); !sound {
				return false
			}
		}
	}
	return true
}
