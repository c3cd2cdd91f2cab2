package uploader

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
)

// refusing fails the reads of the keys with a prefix.
type refusing struct {
	object.Store
	prefix atomic.Pointer[string]
	reads  atomic.Int64
}

func (r *refusing) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	r.reads.Add(1)
	if prefix := r.prefix.Load(); prefix != nil && strings.HasPrefix(key, *prefix) {
		return nil, fs.ErrPermission
	}
	return r.Store.Get(ctx, key, offset, length)
}

// startScrubbing saves the objects "0" to "9", and says that each has some size.
func startScrubbing(t *testing.T, size int64) (*Uploader, *refusing, []chain.Ref) {
	folder, err := object.Open(t.Context(), "file://"+t.TempDir())
	require.NoError(t, err)
	bucket := &refusing{Store: folder}
	contents := map[string]string{}
	draft := chain.Draft{Cluster: "c", Content: func(ref chain.Ref) io.Reader { return strings.NewReader(contents[ref.Name]) }}
	for i := range 10 {
		name := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))
		contents[name] = fmt.Sprint(i)
		draft.Objects = append(draft.Objects, chain.Ref{Name: name, Size: size})
	}
	head, err := chain.New(bucket, 0).Append(t.Context(), chain.Head{}, draft)
	require.NoError(t, err)

	u := New(Config{Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	u.shards[0] = &shard{progress: progress{head: head}}
	p := &place{Store: bucket}
	bucket.reads.Store(0)
	go u.runScrubs(t.Context(), p, 10*time.Minute)
	go u.runRechecks(t.Context(), p, 10*time.Minute)
	return u, bucket, head.Objects
}

func TestDamageIsFoundWithNoQueryAndNamedUntilItIsMended(t *testing.T) {
	for size, within := range map[int64]time.Duration{1: 11 * time.Minute, 1 << 40: longestScrub} {
		bubble.Test(t, func(t *testing.T) {
			u, bucket, refs := startScrubbing(t, size)
			key := refs[3].Key(0)
			require.NoError(t, bucket.Put(t.Context(), key, strings.NewReader("x")))
			for _, wait := range []time.Duration{within, 2 * time.Hour} {
				time.Sleep(wait)
				require.Contains(t, fmt.Sprint(u.Notices()), key)
				require.Equal(t, 1, u.countFailing())
			}
			require.NoError(t, bucket.Put(t.Context(), key, strings.NewReader("3")))
			time.Sleep(11 * time.Minute)
			require.Empty(t, u.Notices())
		})
	}
}

func TestALargeBucketIsReadOnceAWeek(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, bucket, refs := startScrubbing(t, 1<<40)
		time.Sleep(2 * longestScrub)
		require.EqualValues(t, 2*len(refs), bucket.reads.Load())
	})
}

func TestAnUnreadableObjectIsNamedAndAnOutageNamesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u, bucket, refs := startScrubbing(t, 1)
		bucket.prefix.Store(new(""))
		time.Sleep(time.Hour)
		require.Empty(t, u.Notices())
		bucket.prefix.Store(new(refs[3].Key(0)))
		time.Sleep(time.Hour)
		require.Contains(t, fmt.Sprint(u.Notices()), refs[3].Key(0))
	})
}
