package chain

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
)

// The cases with pauses need long ones at just the right moments, which the simulation seldom draws.

func draftOf(names ...string) Draft {
	d := Draft{Cluster: "c", Content: func(ref Ref) io.Reader { return strings.NewReader(ref.Name) }}
	for _, name := range names {
		d.Objects = append(d.Objects, Ref{Name: name, Size: int64(len(name))})
	}
	return d
}

func save(t *testing.T, s object.Store, names ...string) *Manifest {
	c := New(s, 0)
	head, err := c.Head(t.Context())
	require.NoError(t, err)
	m, err := c.Append(t.Context(), head, draftOf(names...))
	require.NoError(t, err)
	return m
}

// hourly returns a store in which each write takes an hour.
func hourly() object.Store {
	var now time.Time
	return objecttest.NewMemory(func() time.Time {
		now = now.Add(time.Hour)
		return now
	})
}

// moveOn saves the same objects again until the earlier manifests have been deleted.
func moveOn(t *testing.T, s object.Store, names ...string) {
	for range 4 {
		lost, err := New(s, 0).Collect(t.Context(), save(t, s, names...), time.Minute)
		require.NoError(t, err)
		require.Empty(t, lost)
	}
}

func TestAPausedWriterThatTakesADeletedNumberHasSavedNothing(t *testing.T) {
	s := hourly()
	seen := save(t, s, "kept")
	moveOn(t, s, "kept")
	_, err := New(s, 0).Append(t.Context(), Head{Manifest: seen, Highest: seen.Number}, draftOf("merged"))
	require.ErrorIs(t, err, ErrOvertaken)
	_, err = New(s, 0).Read(t.Context(), seen.Number+1)
	require.NoError(t, err, "the number was not free")
}

// pausing calls a function before its first Get.
type pausing struct {
	object.Store
	pause func()
}

func (p pausing) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	p.pause()
	return p.Store.Get(ctx, key, offset, length)
}

func TestAPausedCollectorDoesNotBelieveAPausedWriter(t *testing.T) {
	s := hourly()
	first := save(t, s, "kept")
	save(t, s, "kept")
	third := save(t, s, "kept")
	paused := false
	collector := New(pausing{s, sync.OnceFunc(func() {
		paused = true
		moveOn(t, s, "kept")
		_, err := New(s, 0).Append(t.Context(), Head{Manifest: first, Highest: first.Number}, draftOf("merged"))
		require.ErrorIs(t, err, ErrOvertaken)
	})}, 0)
	_, err := collector.Collect(t.Context(), third, time.Minute)
	require.NoError(t, err)
	require.True(t, paused)
	moveOn(t, s, "kept")
}

func TestAnObjectThatOnlyTheBucketHasIsCopiedIfItWasLeftBehind(t *testing.T) {
	s := hourly()
	save(t, s, "remote")
	last := save(t, s, "merged")
	d := draftOf("remote")
	d.Content = func(Ref) io.Reader { return nil }
	m, err := New(s, 0).Append(t.Context(), Head{Manifest: last, Highest: last.Number}, d)
	require.NoError(t, err)
	require.Equal(t, m.Number, m.Objects[0].Added)
	moveOn(t, s, "remote")

	last = save(t, s, "remote")
	d.Objects = draftOf("merged").Objects
	_, err = New(s, 0).Append(t.Context(), Head{Manifest: last, Highest: last.Number}, d)
	require.ErrorContains(t, err, "the bucket lacks")
}

type careless struct{ object.Store }

func (c careless) Create(ctx context.Context, key string, content []byte) error {
	return c.Put(ctx, key, bytes.NewReader(content))
}

func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	_, err := New(careless{hourly()}, 0).Append(t.Context(), Head{}, draftOf("a"))
	require.ErrorContains(t, err, "If-None-Match")
}
