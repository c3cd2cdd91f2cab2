package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/lease"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// leasesKey is the register that has the lease.Table as JSON.
	leasesKey      = "loads"
	maxHolderBytes = 64
)

// loadLeases connects package lease to the cluster.
type loadLeases struct {
	registers *mirror.Mirror
	now       func() time.Time
}

func (l loadLeases) mount(s *api.Server) {
	for _, step := range []lease.Step{lease.Take, lease.Renew, lease.Release} {
		s.MountForTenant("POST "+lease.Path+"/"+string(step), api.Admin, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch granted, err := l.serve(r, step); {
			case err != nil:
				api.SendError(w, err)
			case granted:
				w.WriteHeader(http.StatusNoContent)
			default:
				w.WriteHeader(http.StatusConflict)
			}
		}))
	}
}

func (l loadLeases) serve(r *http.Request, step lease.Step) (granted bool, err error) {
	own := lease.Lease{Holder: r.URL.Query().Get("holder")}
	if own.Holder == "" || len(own.Holder) > maxHolderBytes {
		return false, fault.Invalid("the parameter holder must have 1 to %d bytes", maxHolderBytes)
	}
	if own.Tenants, err = tenant.Of(r.Context()); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), commandTimeout)
	defer cancel()
	for err = mirror.ErrLost; errors.Is(err, mirror.ErrLost); {
		granted, err = l.try(ctx, step, own)
	}
	return granted, err
}

func (l loadLeases) try(ctx context.Context, step lease.Step, own lease.Lease) (granted bool, _ error) {
	if err := l.registers.Sync(ctx); err != nil {
		return false, err
	}
	var table lease.Table
	reg := l.registers.Get(leasesKey)
	if len(reg.Value) > 0 {
		if err := json.Unmarshal(reg.Value, &table); err != nil {
			return false, err
		}
	}
	own.Renewed = l.now()
	table, granted = table.Apply(step, own)
	if !granted {
		return false, nil
	}
	value, err := json.Marshal(table)
	if err == nil {
		_, err = l.registers.Put(ctx, leasesKey, reg.Version, value, own.Renewed)
	}
	return true, err
}
