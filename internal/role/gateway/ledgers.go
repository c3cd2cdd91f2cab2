package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// ledgerPrefix begins the registers in which unfinished imports list what they have stored.
	ledgerPrefix = "import/"
	// A ledger of 13 months of two-hour blocks takes 600 KB. Once all take mostLedgersBytes, no further one is kept.
	mostLedgerBytes, mostLedgersBytes = 4 << 20, 64 << 20
	// ledgerLife is for how long an abandoned import can be resumed.
	ledgerLife = 30 * 24 * time.Hour
	// forgetTimeout bounds how long a deletion waits for shard 0, which it does not otherwise need.
	forgetTimeout = time.Second
)

// importLedgers keeps the ledgers of package backup, whose content is the command's own.
type importLedgers struct {
	registers *mirror.Mirror
	layout    func() *cluster.Map
	now       func() time.Time
}

func (l importLedgers) mount(s *api.Server) {
	for _, method := range []string{"GET ", "POST "} {
		s.MountForTenant(method+backup.LedgerPath+"/{key}", api.Admin, api.Unlogged(func(w http.ResponseWriter, r *http.Request) {
			switch saved, err := l.serve(w, r); {
			case errors.Is(err, mirror.ErrLost):
				w.WriteHeader(http.StatusConflict)
			case err != nil:
				api.SendError(w, err)
			default:
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(saved) // It fails only if the client has gone.
			}
		}))
	}
}

func (l importLedgers) serve(w http.ResponseWriter, r *http.Request) (saved backup.SavedLedger, _ error) {
	tenants, err := tenant.Of(r.Context())
	if err != nil {
		return saved, err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", tenants, r.PathValue("key")))
	key := ledgerPrefix + hex.EncodeToString(hash[:16])
	ctx, cancel := context.WithTimeout(r.Context(), commandTimeout)
	defer cancel()
	if err := l.registers.Sync(ctx); err != nil {
		return saved, err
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
		return saved, fault.Invalid("the cluster keeps no ledgers of imports until its upgrade is finalized")
	}
	now := l.now()
	if l.forgetBefore(ctx, now.Add(-ledgerLife)) > mostLedgersBytes && len(saved.Content) > len(l.registers.Get(key).Value) {
		return saved, fault.Limit("the ledgers of unfinished imports take over %d MiB", mostLedgersBytes>>20)
	}
	version, err := l.registers.Put(ctx, key, register.Version(saved.Version), saved.Content, now)
	return backup.SavedLedger{Version: uint64(version)}, err
}

// forgetBefore removes the ledgers that were last saved before a time, and returns the size of the others.
func (l importLedgers) forgetBefore(ctx context.Context, before time.Time) (size int) {
	for _, one := range l.registers.List(ledgerPrefix) {
		if len(one.Value) == 0 || !one.Version.Time().Before(before) {
			size += len(one.Value)
			continue
		}
		err := mirror.ErrLost
		for errors.Is(err, mirror.ErrLost) && l.registers.Sync(ctx) == nil { // A running import keeps saving.
			_, err = l.registers.Put(ctx, one.Key, l.registers.Get(one.Key).Version, nil, l.now())
		}
	}
	return size
}

// forgetAll follows a deletion. An operator who deletes half an import and runs it again expects all of it.
func (l importLedgers) forgetAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forgetTimeout)
	defer cancel()
	if l.registers.Sync(ctx) == nil {
		l.forgetBefore(ctx, l.now().Add(ledgerLife))
	}
}
