package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/lease"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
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
		s.MountForTenant("POST "+lease.Path+"/"+string(step), api.Admin, api.Unlogged(func(w http.ResponseWriter, r *http.Request) {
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
	return l.apply(ctx, step, own)
}

// confirm refuses a write whose load has lost its lease. Otherwise the lease lasts for at least route.LeaseMargin.
func (l loadLeases) confirm(ctx context.Context, holder string) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	table, _, err := l.read(ctx)
	i := slices.IndexFunc(table, func(own lease.Lease) bool { return own.Holder == holder })
	isHeld := i >= 0
	if isHeld && l.now().Sub(table[i].Renewed) > lease.Term-route.LeaseMargin {
		isHeld, err = l.apply(ctx, lease.Renew, table[i])
	}
	if err == nil && !isHeld {
		return fault.Refused("the load has lost its lease")
	}
	return err
}

func (l loadLeases) apply(ctx context.Context, step lease.Step, own lease.Lease) (granted bool, err error) {
	for err = mirror.ErrLost; errors.Is(err, mirror.ErrLost); {
		granted, err = l.try(ctx, step, own)
	}
	return granted, err
}

func (l loadLeases) read(ctx context.Context) (table lease.Table, version register.Version, err error) {
	if err := l.registers.Sync(ctx); err != nil {
		return nil, 0, err
	}
	reg := l.registers.Get(leasesKey)
	if len(reg.Value) > 0 {
		err = json.Unmarshal(reg.Value, &table)
	}
	return table, reg.Version, err
}

func (l loadLeases) try(ctx context.Context, step lease.Step, own lease.Lease) (granted bool, _ error) {
	table, version, err := l.read(ctx)
	if err != nil {
		return false, err
	}
	own.Renewed = l.now()
	table, granted = table.Apply(step, own)
	if !granted {
		return false, nil
	}
	value, err := json.Marshal(table)
	if err == nil {
		_, err = l.registers.Put(ctx, leasesKey, version, value, own.Renewed)
	}
	return true, err
}
