package member

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func must[T any](t testing.TB, v T, err error) T {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func load(t testing.TB, dir string) (*disk, record) {
	d, r, err := openDisk(dir, slog.New(slog.DiscardHandler))
	t.Cleanup(must(t, d, err).close)
	return d, r
}

func read(t testing.TB, path string) []byte {
	b, err := os.ReadFile(path)
	return must(t, b, err)
}

func write(t testing.TB, path string, b []byte) { must(t, 0, os.WriteFile(path, b, 0o600)) }

// saveVersions saves n more versions of the map and the plan, each with a peer's claim of the version after it.
func saveVersions(t testing.TB, d *disk, r record, n int) record {
	for range n {
		p := r.state.Plan()
		m := &cluster.Map{Version: p.Version + 1, Layout: placement.Layout{Shards: 1, Spread: 1}, Shards: make([]cluster.Shard, 1)}
		u := feed.Update{Maps: [][]byte{feed.EncodeMap(cluster.Diff(r.state.Map, m))}, Plan: adopt.Update{Deltas: [][]byte{p.Next(0).Encode()}}}
		state, err := r.state.Apply(u.Encode())
		next := record{state: must(t, state, err), facts: adopt.Facts{"peer": p.Version + 2}}
		r = must(t, next, d.save(r, next))
	}
	return r
}

// versionOnDisk also checks that the map, the plan and the facts are of one moment.
func versionOnDisk(t *testing.T, dir string) uint64 {
	t.Helper()
	_, r := load(t, dir)
	version := r.state.Plan().Version
	if r.state.Map.Stamp().Version != version || (version > 0 && r.facts["peer"] != version+1) {
		t.Fatalf("plan %d with map %d and facts %v", version, r.state.Map.Stamp().Version, r.facts)
	}
	return version
}

func TestDamageOnlyMakesTheDiskOlder(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	saveVersions(t, d, r, 3)
	if got := versionOnDisk(t, dir); got != 3 {
		t.Fatalf("version %d, want 3", got)
	}
	for _, path := range []string{d.logPath, d.basePath} {
		whole := read(t, path)
		for i := 0; i < len(whole); i += 3 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 4
			for _, damaged := range [][]byte{whole[:i], flipped} {
				write(t, path, damaged)
				if versionOnDisk(t, dir) >= 3 {
					t.Fatalf("damage at byte %d of %s went unnoticed", i, path)
				}
			}
		}
		write(t, path, whole)
	}
}

func TestLogIsFoldedIntoTheBase(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	r = saveVersions(t, d, r, maxLogPlans+1)
	stale := read(t, d.logPath)
	r = saveVersions(t, d, r, 1)
	if size := len(read(t, d.logPath)); size != 0 {
		t.Fatalf("the log still has %d bytes", size)
	}
	write(t, d.logPath, stale) // as after a crash between the two steps
	if got := versionOnDisk(t, dir); got != r.state.Plan().Version {
		t.Fatalf("version %d, want %d", got, r.state.Plan().Version)
	}
}

func TestARestartGoesOnWithTheLogUnlessItIsTorn(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	saveVersions(t, d, r, 3)
	base := read(t, d.basePath)
	d, r = load(t, dir)
	saveVersions(t, d, r, 2)
	if versionOnDisk(t, dir) != 5 || !slices.Equal(base, read(t, d.basePath)) {
		t.Fatal("versions were lost, or the base was written again")
	}
	log := read(t, d.logPath)
	write(t, d.logPath, log[:len(log)-1])
	d, r = load(t, dir)
	saveVersions(t, d, r, 2)
	if versionOnDisk(t, dir) != 6 {
		t.Fatal("versions were logged behind a torn entry")
	}
}

func TestSaveAfterFailedWriteStartsAfresh(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	r = saveVersions(t, d, r, 2)
	d.log.Close()
	if d.save(r, r) == nil {
		t.Fatal("a write to a closed file succeeded")
	}
	saveVersions(t, d, r, 2)
	if versionOnDisk(t, dir) != 4 {
		t.Fatal("versions were lost")
	}
}

func FuzzReplay(f *testing.F) {
	d, r := load(f, f.TempDir())
	base := saveVersions(f, d, r, 1)
	saveVersions(f, d, base, 2)
	f.Add(read(f, d.logPath))
	f.Fuzz(func(t *testing.T, log []byte) {
		if got, _ := base.replay(log); got.state.Plan().Version < 1 || got.state.Map.Version < 1 {
			t.Error("a log took the base back")
		}
	})
}

func TestALargePlanIsSavedPackedWithItsAnchor(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	r = saveVersions(t, d, r, 1)
	delta := r.state.Plan().Next(0)
	for range 2000 {
		l := leaf.New(leaf.Leaf{Series: "_", Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}})
		delta.Add(r.state.Plan(), l, plan.Window{}, "3 requests, 3 of them misses")
	}
	state, err := r.state.WithPlan(adopt.Update{Deltas: [][]byte{delta.Encode()}})
	next := record{state: must(t, state, err), anchor: []cluster.ID{"a", "b"}}
	must(t, 0, d.save(r, next))
	_, got := load(t, dir)
	if size := len(read(t, d.logPath)); got.state.Plan().Len() != 2000 || !slices.Equal(got.anchor, next.anchor) || size > len(delta.Encode())/4 {
		t.Fatalf("%d summaries and anchor %v from %d bytes", got.state.Plan().Len(), got.anchor, size)
	}
}

func TestALogThatIsHalfFullIsFoldedWhenNoSaveWaits(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	r = saveVersions(t, d, r, maxLogPlans/2+2)
	if len(read(t, d.logPath)) == 0 {
		t.Fatal("a save has waited for the fold")
	}
	bubble.Test(t, func(t *testing.T) {
		a := &Agent{head: r, saved: r, toSave: newKick()}
		a.ctx, a.stop = context.WithCancelCause(t.Context())
		a.toSave.send()
		time.AfterFunc(2*quietFor, func() { a.stop(nil) })
		a.keepSaving(d)
	})
	if size, got := len(read(t, d.logPath)), versionOnDisk(t, dir); size != 0 || got != r.state.Plan().Version {
		t.Fatalf("version %d, with %d bytes in the log", got, size)
	}
}

func TestALogThatALaterReleaseWroteIsNotTakenForTorn(t *testing.T) {
	dir := t.TempDir()
	d, r := load(t, dir)
	r = saveVersions(t, d, r, 2)
	wiretest.RequireSkips(t, r.entry(r.state.Whole()), func(entry []byte) ([]byte, error) {
		write(t, d.logPath, append(wire.AppendBytes(nil, entry), checksum(entry)...))
		opened, got, err := openDisk(dir, slog.New(slog.DiscardHandler))
		if err != nil {
			return nil, err
		}
		opened.close()
		return got.entry(got.state.Whole()), nil
	})
}
