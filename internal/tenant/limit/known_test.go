package limit_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

var errUnreadable = errors.New("shard 0 cannot be read")

// withoutAShard is a cluster of one gateway, which cannot count a tenant's series.
type withoutAShard struct{ limit.Series }

func (*withoutAShard) Count(context.Context, tenant.ID, []limit.Key) (int64, []limit.Key, error) {
	return 0, nil, errUnreadable
}

func (*withoutAShard) Live(context.Context, tenant.ID, []limit.Key) ([]limit.Key, error) {
	return nil, nil
}

func (c *withoutAShard) AskHome(ctx context.Context, claim limit.Claim) ([]limit.Key, error) {
	return c.Judge(ctx, claim, 1)
}

func TestKnownAQuotaAdmitsAnySeriesWhileAShardIsUnreadable(t *testing.T) {
	c := &withoutAShard{}
	c.Cluster = c
	refused, err := c.Refuse("shop", 1, []limit.Key{{Shard: 1, Lo: 1}, {Shard: 1, Lo: 2}})
	require.Empty(t, refused)
	knownbug.Open(t, "quota-fails-open", err)
}
