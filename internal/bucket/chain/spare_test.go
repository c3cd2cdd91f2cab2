package chain

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Beside the usual faults, one copy of many manifests is damaged. Every cut must still have all that was reported as saved,
// and the spares must be collected with their manifests.
func TestOneDamagedCopyOfAManifestChangesNoRestore(t *testing.T) {
	damaged := 0
	for seed := range uint64(*seeds) / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				w.spares = true
				defer w.drain()
				w.run(seed%2 == 1)
				damaged += w.damagedCopies
			})
		})
	}
	require.Positive(t, damaged)
}

// damageOneCopy damages a copy of some shard's last manifest, if it has two sound ones.
func (w *world) damageOneCopy() {
	c := New(w.bucket, cluster.ShardID(w.rand.IntN(modelShards)))
	head, err := c.Head(w.t.Context())
	require.NoError(w.t, err)
	if !head.HasSpare {
		return
	}
	key := copiesOf(ManifestKey(c.id, head.Highest))[w.rand.IntN(2)]
	require.NoError(w.t, w.bucket.Put(w.t.Context(), key, strings.NewReader("?")))
	w.damagedCopies++
}

// slowSpares is a store whose spares cannot be read just now.
type slowSpares struct{ object.Store }

func (s slowSpares) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if strings.HasSuffix(key, spareSuffix) {
		return nil, context.DeadlineExceeded
	}
	return s.Store.Get(ctx, key, offset, length)
}

func TestAManifestIsNotPassedOverWhileItsSpareMayBeSound(t *testing.T) {
	s, err := object.Open(t.Context(), "file://"+t.TempDir())
	require.NoError(t, err)
	_, err = New(s, 0).Append(t.Context(), Head{}, Draft{Cluster: "c", Spare: true})
	require.NoError(t, err)
	first, spare := ManifestKey(0, 1), ManifestKey(0, 1)+spareSuffix
	require.NoError(t, s.Put(t.Context(), first, strings.NewReader("?")))
	_, err = New(slowSpares{s}, 0).Head(t.Context())
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, s.Delete(t.Context(), first))
	head, err := New(s, 0).Head(t.Context())
	require.NoError(t, err)
	require.False(t, head.Damaged() || head.HasSpare)
	require.False(t, (&Draft{Spare: true}).Repeats(head), "the head is saved again")

	require.NoError(t, s.Put(t.Context(), spare, strings.NewReader("?")))
	_, err = New(s, 0).Read(t.Context(), 1)
	require.ErrorIs(t, err, wire.ErrMalformed)
}

// The first copy of the head has gone, so a former primary finds its number free when it wakes.
func TestAPausedWriterDoesNotReplaceAHeadThatHasOnlyItsSpare(t *testing.T) {
	s := hourly()
	saveAfter := func(head Head, name string) (*Manifest, error) {
		d := draftOf(name)
		d.Spare = true
		return New(s, 0).Append(t.Context(), head, d)
	}
	first, err := saveAfter(Head{}, "first")
	require.NoError(t, err)
	seen := Head{Manifest: first, Highest: first.Number, HasSpare: true}
	saved, err := saveAfter(seen, "later")
	require.NoError(t, err)

	require.NoError(t, s.Delete(t.Context(), ManifestKey(0, saved.Number)))
	_, err = saveAfter(seen, "stale")
	require.ErrorIs(t, err, ErrOvertaken)
	head, err := New(s, 0).Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, saved.Objects, head.Objects)
}
