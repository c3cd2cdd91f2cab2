package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	// ledgerPrefix begins the registers in which unfinished imports list what they have stored. The tenant follows, and then a hash.
	ledgerPrefix = "import/"
	// A ledger of 13 months of two-hour blocks takes 600 KB. Once all take mostLedgersBytes, some must give way.
	mostLedgerBytes, mostLedgersBytes = 4 << 20, 64 << 20
	// A ledger counts as at least leastLedgerBytes, which bounds their number.
	leastLedgerBytes = 1 << 10
	// A mark takes up to 17 bytes a shard.
	mostMarkBytes = 256 << 10
	// markPause is between tries at a mark. An import that is ending asks only once.
	markPause = 250 * time.Millisecond
	// ledgerLife is for how long an abandoned import can be resumed.
	ledgerLife = 30 * 24 * time.Hour
)

var errNoLedgers = fault.Invalid("the cluster keeps no ledgers of imports until its upgrade is finalized")

// importLedgers keeps the ledgers of package backup, whose content is the command's own.
type importLedgers struct {
	registers *mirror.Mirror
	layout    func() *cluster.Map
	now       func() time.Time
	look      func(ctx context.Context, owner string, watches []repair.Watch) []repair.Changes
}

func (l importLedgers) mount(s *api.Server) {
	mountLedgerRoute(s, "GET "+backup.LedgerPath+"/{key}", l.serve)
	mountLedgerRoute(s, "POST "+backup.LedgerPath+"/{key}", l.serve)
	mountLedgerRoute(s, "POST "+backup.MarkPath, l.serveMark)
}

func mountLedgerRoute[T any](s *api.Server, pattern string, serve func(http.ResponseWriter, *http.Request) (T, error)) {
	s.MountForTenant(pattern, api.Admin, api.Upload{Handler: api.Unlogged(func(w http.ResponseWriter, r *http.Request) {
		switch reply, err := serve(w, r); {
		case errors.Is(err, mirror.ErrLost):
			w.WriteHeader(http.StatusConflict)
		case err != nil:
			api.SendError(w, err)
		default:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(reply) // It fails only if the client has gone.
		}
	})})
}

func (l importLedgers) serve(w http.ResponseWriter, r *http.Request) (saved backup.SavedLedger, _ error) {
	tenants, err := tenant.Of(r.Context())
	if err != nil {
		return saved, err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", tenants, r.PathValue("key")))
	owner, err := tenants.One()
	if err != nil {
		return saved, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), commandTimeout)
	defer cancel()
	if err := l.registers.Sync(ctx); err != nil {
		return saved, err
	}
	key := ledgerPrefix + hex.EncodeToString(hash[:16]) // as 0.6.0 began it
	if len(l.registers.Get(key).Value) == 0 {
		key = ledgerPrefix + string(owner) + "/" + hex.EncodeToString(hash[:16])
	}
	if r.Method != http.MethodPost {
		own := l.registers.Get(key)
		return backup.SavedLedger{Version: uint64(own.Version), Content: own.Value}, nil
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, mostLedgerBytes)).Decode(&saved); err != nil {
		return saved, fault.Invalid("the body is no ledger of up to %d MiB: %v", mostLedgerBytes>>20, err)
	}
	return l.put(ctx, key, saved)
}

func (l importLedgers) put(ctx context.Context, key string, saved backup.SavedLedger) (backup.SavedLedger, error) {
	if l.layout().Level() < level.Grown {
		return saved, errNoLedgers
	}
	now := l.now()
	forgotten, fits := makeRoom(l.registers.List(ledgerPrefix), key, len(saved.Content), now)
	if !fits && len(saved.Content) > len(l.registers.Get(key).Value) {
		return saved, fault.Limit("the ledgers of unfinished imports take over %d MiB", mostLedgersBytes>>20)
	}
	for _, other := range forgotten {
		l.forget(ctx, other)
	}
	version, err := l.registers.Put(ctx, key, register.Version(saved.Version), saved.Content, now)
	return backup.SavedLedger{Version: uint64(version)}, err
}

func (l importLedgers) forget(ctx context.Context, key string) {
	err := mirror.ErrLost
	for errors.Is(err, mirror.ErrLost) && l.registers.Sync(ctx) == nil { // A running import keeps saving.
		_, err = l.registers.Put(ctx, key, l.registers.Get(key).Version, nil, l.now())
	}
}

// makeRoom returns the keys of the ledgers that must go before one of some size is saved: those past their life, and then the
// oldest of the tenant that takes the most. If the new one does not fit even so, it returns only the former.
func makeRoom(all []register.Register, key string, size int, now time.Time) (forgotten []string, fits bool) {
	weight := func(size int) int { return max(size, leastLedgerBytes) }
	total := weight(size)
	taken := map[string]int{path.Dir(key): total}
	oldestFirst := map[string][]register.Register{}
	for _, one := range slices.SortedFunc(slices.Values(all), func(a, b register.Register) int { return cmp.Compare(a.Version, b.Version) }) {
		switch owner := path.Dir(one.Key); {
		case len(one.Value) == 0 || one.Key == key:
		case one.Version.Time().Before(now.Add(-ledgerLife)):
			forgotten = append(forgotten, one.Key)
		default:
			oldestFirst[owner] = append(oldestFirst[owner], one)
			taken[owner] += weight(len(one.Value))
			total += weight(len(one.Value))
		}
	}
	expired := len(forgotten)
	for total > mostLedgersBytes {
		largest := slices.MaxFunc(slices.Sorted(maps.Keys(taken)), func(a, b string) int { return cmp.Compare(taken[a], taken[b]) })
		if len(oldestFirst[largest]) == 0 {
			return forgotten[:expired], false
		}
		oldest := oldestFirst[largest][0]
		oldestFirst[largest] = oldestFirst[largest][1:]
		forgotten = append(forgotten, oldest.Key)
		taken[largest] -= weight(len(oldest.Value))
		total -= weight(len(oldest.Value))
	}
	return forgotten, true
}

func (l importLedgers) serveMark(w http.ResponseWriter, r *http.Request) (earlier backup.Mark, _ error) {
	tenants, err := tenant.Of(r.Context())
	if err != nil {
		return earlier, err
	}
	owner, err := tenants.One()
	if err != nil {
		return earlier, err
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, mostMarkBytes)).Decode(&earlier); err != nil {
		return earlier, fault.Invalid("the body is no mark of up to %d KiB: %v", mostMarkBytes>>10, err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), commandTimeout)
	defer cancel()
	for {
		now, err := l.mark(ctx, owner, earlier.Logs)
		if err == nil || fault.KindOf(err) != fault.KindRefused || !pulse.Sleep(ctx, markPause) {
			return now, err
		}
	}
}

// mark asks the shards themselves about deletions, and about logs that have gone back. The map tells of a loss that has
// spared the earlier mark: of later writes, or of an object in the bucket.
func (l importLedgers) mark(ctx context.Context, owner tenant.ID, earlier []byte) (backup.Mark, error) {
	if l.layout() == nil {
		return backup.Mark{}, fault.Refused("this gateway has not joined the cluster yet")
	}
	if l.layout().Level() < level.Grown {
		return backup.Mark{}, errNoLedgers
	}
	everySeries := repair.Watch{Selectors: [][]*labels.Matcher{nil}, Cursor: earlier, Until: math.MinInt64}
	changes := l.look(ctx, string(owner), []repair.Watch{everySeries})[0]
	if changes.Err != nil {
		return backup.Mark{}, changes.Err
	}
	since := map[cluster.ShardID]cluster.Position{}
	for _, log := range shardapi.ReadAsks(wire.NewReader(earlier)) {
		since[log.ID] = log.Since
	}
	m, now := l.layout(), backup.Mark{Logs: changes.Cursor, IsWhole: len(changes.Deleted) == 0}
	for _, log := range shardapi.ReadAsks(wire.NewReader(now.Logs)) {
		view := &m.Shards[log.ID].View
		if log.Since.Epoch <= view.LastFresh || log.Since.Epoch > view.Epoch { // The log is behind the map, or the map behind the log.
			return backup.Mark{}, fault.Refused("shard %d is changing; retry shortly", log.ID)
		}
		now.IsWhole = now.IsWhole && since[log.ID].Epoch > view.LastFresh
	}
	return now, nil
}
