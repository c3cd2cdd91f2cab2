package store_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

var errCut = errors.New("the link is cut")

// spoil damages or removes one of the shard's files, and restarts.
func (r *replica) spoil(w *workload) {
	require.NoError(r.t, r.store.Close())
	if paths, _ := filepath.Glob(filepath.Join(r.dir, "0007", "*")); len(paths) > 0 {
		path := paths[w.IntN(len(paths))]
		if w.IntN(2) == 0 {
			require.NoError(r.t, os.Remove(path))
		} else {
			flip(r.t, path, w.Int64N(sizeOf(r.t, path)), 0)
		}
	}
	r.restart()
}

// restart opens the store again, and the shard if it can be.
func (r *replica) restart() {
	require.NoError(r.t, r.store.Close())
	s, err := store.Open(r.dir, store.Options{})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, s.Close()) })
	r.store, r.pending = s, nil
	r.using(r.bucket)
	r.Shard, _ = s.Open(7)
}

// Three replicas go away, lose files and copy from each other, through interruptions and while the log goes on.
func TestCopiesMatchTheModelWhateverIsKept(t *testing.T) { testCopies(t, false, false) }

func TestCopiesMatchTheModelThroughDeletions(t *testing.T) { testCopies(t, true, false) }

func TestCopiesMatchTheModelWithShortLivesAndNoHoldings(t *testing.T) { testCopies(t, true, true) }

func testCopies(t *testing.T, deletes, shortLives bool) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, m := newWorkload(seed), newModel()
		replicas := []*replica{newReplica(t, t.TempDir()), newReplica(t, t.TempDir()), newReplica(t, t.TempDir())}
		var log []logEntry
		advance := func(entries int, present ...*replica) {
			for range entries {
				if deletes && w.IntN(15) == 0 {
					log = w.nextDeletion(m, log)
				} else {
					log = w.next(t, m, log)
				}
				if shortLives && w.IntN(4) == 0 {
					log = w.retireAll(t, m, log)
				}
				for _, r := range present {
					r.catchUp(log)
					if w.IntN(5) == 0 {
						require.NoError(t, r.checkpoint().Publish())
						require.NoError(t, r.Compact())
					}
				}
			}
		}
		for range 12 {
			w.Shuffle(3, func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
			away, peers := replicas[0], replicas[1:]
			advance(w.IntN(10), replicas...)
			if shortLives {
				r := replicas[w.IntN(3)]
				require.NoError(t, r.store.Close())
				require.NoError(t, os.RemoveAll(filepath.Join(r.dir, "0007", "holdings")))
				r.restart()
				r.catchUp(log)
			}
			switch w.IntN(4) {
			case 0:
				away.spoil(w)
			case 1: // an entry that never commits
				lost := cluster.Position{Epoch: 1000, Index: away.Position().Index + 1}
				if deletes && w.IntN(2) == 0 {
					require.NoError(t, away.Apply(lost, w.deletion().Append(nil), nil))
					break
				}
				require.NoError(t, away.Apply(lost, entryOf(labels.FromStrings("__name__", "lost"), math.MaxInt64/2, 1), nil))
			}
			for done := false; !done; {
				advance(w.IntN(3)*w.IntN(8), peers...)
				e, err := peers[w.IntN(2)].Export()
				require.NoError(t, err)
				sh, err := copyShard(t, e, away.store, func(reply []byte) ([]byte, error) {
					if w.IntN(6) == 0 {
						return nil, errCut
					}
					return reply, nil
				})
				done = err == nil
				if done {
					away.Shard = sh
				} else {
					require.ErrorIs(t, err, errCut)
					if w.IntN(2) == 0 {
						away.restart()
					}
				}
			}
			away.catchUp(log)
			all, err := away.Select(nil, nil, math.MinInt64, math.MaxInt64)
			require.NoError(t, err)
			for _, s := range all {
				checkSeries(t, away.Shard, m, s, math.MinInt64, math.MaxInt64)
			}
			for range 20 {
				checkReads(t, away.Shard, m, w)
			}
		}
	})
}

// Files that were written without holdings do not say which entries they stem from, so a copy may put them out of order.
func TestACopyOfFilesWithoutHoldingsKeepsEveryLife(t *testing.T) {
	const hour = 3600_000
	type copyOf struct {
		*storetest.Shard
		dir string
	}
	open := func(t *testing.T) copyOf {
		dir := t.TempDir()
		s, err := store.Open(dir, store.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, s.Close()) })
		return copyOf{storetest.Open(t, s, 7), filepath.Join(dir, "0007")}
	}
	forget := func(t *testing.T, c copyOf) {
		require.NoError(t, os.Remove(filepath.Join(c.dir, "holdings")))
		c.Shard.Shard = storetest.Open(t, c.Store, 7).Shard
	}
	for name, then := range map[string]func(t *testing.T, own, peer copyOf){
		"the older file is damaged": func(t *testing.T, own, peer copyOf) {
			forget(t, own)
			path := filepath.Join(own.dir, "00000002.seg")
			flip(t, path, sizeOf(t, path)/2, 0)
		},
		"the peer has a late sample": func(t *testing.T, own, peer copyOf) {
			peer.Append(named("late"), 0, 1)
			peer.Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			own, peer := open(t), open(t)
			for _, c := range []copyOf{own, peer} {
				c.Append(named("m"), hour, 1)
				if c == own {
					c.Flush()
				}
				c.Append(named("m"), hour+1, 1)
				c.RetireAll()
				c.Flush()
				c.Append(named("m"), 2*hour, 1)
				c.RetireAll()
				c.Flush()
			}
			then(t, own, peer)
			forget(t, peer)
			e, err := peer.Export()
			require.NoError(t, err)
			sh, err := copyShard(t, e, own.Store, nil)
			require.NoError(t, err)

			ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
			found, err := sh.Selection(ms, 0, 3*hour).ForOneRead(nil).Next(nil, 2)
			require.NoError(t, err)
			require.Len(t, found, 1)
			var got store.Samples
			require.NoError(t, sh.Load(found[0], 0, 3*hour, &got))
			require.Equal(t, []int64{hour, hour + 1, 2 * hour}, got.T)
		})
	}
}

// scraper writes the same minutes to several shards. Each hour it replaces a quarter of its series.
type scraper struct {
	t      *testing.T
	every  map[*storetest.Shard]int // minutes between checkpoints
	minute int
}

func (s *scraper) run(minutes int, shards ...*storetest.Shard) {
	const series = 200
	for range minutes {
		s.minute++
		var b batch.Builder
		values := rand.New(rand.NewPCG(1, uint64(s.minute)))
		for i := s.minute * series / 240; i < s.minute*series/240+series; i++ {
			ref := b.Define(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(i)))
			for second := 0; second < 60; second += 4 {
				b.Float(ref, int64(s.minute*60+second)*1000, values.Float64())
			}
		}
		for _, sh := range shards {
			sh.Entry(b.Append(nil))
			if s.minute%5 == 0 {
				sh.Sweep(0)
			}
			if s.minute%s.every[sh] == 0 {
				sh.Flush()
				require.NoError(s.t, sh.Compact())
			}
		}
	}
}

func TestACopyCostsWhatIsMissing(t *testing.T) {
	suite.Large(t)
	dir := t.TempDir()
	source, target := storetest.Open(t, storetest.NewStore(t), 7), storetest.Open(t, newReplica(t, dir).store, 7)
	s := scraper{t: t, every: map[*storetest.Shard]int{source: 5, target: 4}}
	// copyAll copies through interruptions, and returns the bytes that it received.
	copyAll := func(cutEvery int) (received int64) {
		source.Flush()
		e, err := source.Export()
		require.NoError(t, err)
		for tries := 0; ; tries++ {
			require.Less(t, tries, 100)
			replies := 0
			sh, err := copyShard(t, e, target.Store, func(reply []byte) ([]byte, error) {
				replies++
				if replies == cutEvery {
					return nil, errCut
				}
				received += int64(len(reply))
				return reply, nil
			})
			if err == nil {
				target.Shard = sh
				break
			}
		}
		t.Log("received", received, "of", source.Usage().Bytes)
		want, err := dump(source.Shard)
		require.NoError(t, err)
		got, err := dump(target.Shard)
		require.NoError(t, err)
		require.Len(t, got, len(want))
		for name := range want {
			require.Equal(t, want[name][:2], got[name][:2], name)
		}
		return received
	}
	s.run(312, source, target)
	perMinute := source.Usage().Bytes / 312
	s.run(10, source) // and at minute 320 the source merges its last 80 minutes into one file
	require.EqualValues(t, 4, source.Usage().Files)
	require.Less(t, copyAll(0), 2*10*perMinute)

	files, _ := filepath.Glob(filepath.Join(dir, "0007", "*.seg"))
	victim := files[1]
	size := sizeOf(t, victim)
	require.Less(t, size, target.Usage().Bytes/4)
	require.NoError(t, os.Remove(victim))
	require.Less(t, copyAll(0), 2*size)

	require.NoError(t, os.Remove(filepath.Join(dir, "0007", "checkpoint")))
	_, err := target.Store.Open(7)
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.Less(t, copyAll(0), perMinute)

	require.NoError(t, target.Store.Drop(7))
	require.Greater(t, source.Usage().Bytes, int64(5*store.ChunkBytes))
	require.Less(t, copyAll(3), source.Usage().Bytes*11/10, "each try gets the state and one chunk")
}
