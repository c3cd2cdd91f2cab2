package backup

import (
	"cmp"
	"context"
	"encoding/json"

	"harborline.example/tidemark/internal/backup/export"
)

// restoreQuotas comes before the samples, since only a tenant that has none takes its quota. A restore counts against no quota.
func (l *loader) restoreQuotas(ctx context.Context, m *Manifest) error {
	if len(m.Quotas) == 0 {
		return nil
	}
	body, err := json.Marshal(m.Quotas)
	if err != nil {
		return err
	}
	r, err := l.call(ctx, export.QuotasPath, "application/json", body)
	if err != nil {
		return err
	}
	err = cmp.Or(r.err(), json.Unmarshal(r.body, &l.result.Quotas))
	l.result.SkippedQuotas = len(m.Quotas) - l.result.Quotas
	return err
}
