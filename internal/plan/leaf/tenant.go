package leaf

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// TenantOf returns the Tenant of the leaf with some Key. It compiles no regular expression.
func TenantOf(key []byte) tenant.ID {
	var ms []*labels.Matcher
	for _, m := range wire.NewReader(key).MatcherTexts() {
		ms = append(ms, &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
	}
	return tenant.OfSelector(ms)
}
