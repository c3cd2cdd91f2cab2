package store_test

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

func importAs(sh *storetest.Shard, source uint32, history []scraped) {
	sh.Write(func(b *batch.Builder) {
		b.From(batch.Sender{Replica: batch.History, Source: source})
		ref := b.Define(named("m"))
		for _, s := range history {
			b.Float(ref, s.t, s.v)
		}
	})
}

func TestASamplesSourceIsKeptAsLongAsTheSample(t *testing.T) {
	late, other := scrapes('a', 5, 600, 60), scrapes('a', 0, 600, 15)
	for name, between := range map[string]func(*storetest.Shard){
		"in memory": func(*storetest.Shard) {},
		"a restart": (*storetest.Shard).Reopen,
		"merges, and a second life": func(sh *storetest.Shard) {
			for i := range int64(5) {
				importAs(sh, 'a', late)
				sh.Append(named("filler"), i, 1)
				sh.RetireAll()
				sh.Flush()
			}
			require.NoError(t, sh.Compact())
			require.Less(t, sh.Usage().Files, int64(5))
		},
		"a copy": func(sh *storetest.Shard) {
			sh.Flush()
			sh.Store = storetest.NewStore(t)
			from, err := sh.Export()
			require.NoError(t, err)
			defer from.Close()
			to, err := sh.Store.Import(sh.ID, false)
			require.NoError(t, err)
			defer to.Close()
			require.NoError(t, to.Fetch(t.Context(), from.Listing, from.Serve))
			sh.Shard, err = to.Commit()
			require.NoError(t, err)
		},
	} {
		sh := storetest.New(t)
		importAs(sh, 'a', late)
		between(sh)
		importAs(sh, 'a', other)
		require.Equal(t, slices.Sorted(slices.Values(timesOf(late, other))), storedOf(t, sh, "m").T, name)
	}
}

func TestADeletionTakesItsSamplesSources(t *testing.T) {
	sh := storetest.New(t)
	importAs(sh, 'a', scrapes('a', 0, 600, 15))
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 0, MaxT: 600_000}).Append(nil))
	require.Zero(t, sh.Usage().Samples)
	importAs(sh, 'b', scrapes('b', 0, 600, 15))
	importAs(sh, 'a', scrapes('a', 4, 604, 15))
	require.Equal(t, timesOf(scrapes('b', 0, 600, 15)), storedOf(t, sh, "m").T)
}

// b is the writer, and the history's only sample is 20 s before b's first.
func TestAPairThatIsWritingTellsWhoseItsSamplesAre(t *testing.T) {
	for source, want := range map[uint32]int64{'a': 20_000, 'b': 0} {
		sh := storetest.New(t)
		watched(sh, "m", 900, scrapes('b', 20, 900, 60), scrapes('a', 60, 900, 60))
		importAs(sh, 2*source+1, scrapes('a', 0, 0, 60))
		require.Equal(t, want, storedOf(t, sh, "m").T[0])
	}
}

// The pair changed its writer at 180 s, where two samples are only half an interval apart.
func TestPiecesOfABackupAreNotTakenForAnotherReplicas(t *testing.T) {
	saved := slices.Concat(scrapes('a', 0, 180, 60), scrapes('b', 210, 450, 60))
	for name, prepare := range map[string]func(*storetest.Shard) (source uint32){
		"in its own cluster, after a deletion": func(sh *storetest.Shard) uint32 {
			watched(sh, "m", 900, scrapes('a', 0, 180, 60), scrapes('b', 210, 870, 60))
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 180_000, MaxT: 180_000}).Append(nil))
			return batch.OwnBackup
		},
		"in another, which the pair writes": func(sh *storetest.Shard) uint32 {
			watched(sh, "m", 900, scrapes('b', 510, 870, 60))
			importAs(sh, 0, saved[:3])
			importAs(sh, 0, saved[4:])
			return 0
		},
	} {
		sh := storetest.New(t)
		importAs(sh, prepare(sh), saved[3:4])
		require.Equal(t, timesOf(saved, scrapes('b', 510, 870, 60)), storedOf(t, sh, "m").T, name)
	}
}

func TestADeletionTakesTheMarksOfALoadOfNoSource(t *testing.T) {
	sh := storetest.New(t)
	importAs(sh, 0, scrapes('a', 0, 600, 15))
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 0, MaxT: 600_000}).Append(nil))
	require.Zero(t, sh.Usage().Samples)
}
