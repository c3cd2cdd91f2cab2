package gateway

import (
	"encoding/json"
	"log/slog"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

func settingsOf(t *testing.T, all map[tenant.ID]limit.Settings, former *settings) *settings {
	value, err := json.Marshal(all)
	require.NoError(t, err)
	q := &quotas{process: new(process.Process)}
	q.process.Logger = slog.New(slog.DiscardHandler)
	return q.decode(register.Register{Value: value}, former)
}

func TestATenantsListsAreParsedOnlyForThatTenant(t *testing.T) {
	const junk = `junk{a=~"x.+"}`
	all := map[tenant.ID]limit.Settings{"shop": {Drops: []string{junk}, Blocked: []string{"sum(m)"}}, "bank": {Drops: []string{junk}}}
	first := settingsOf(t, all, nil)
	rule := first.drops["bank"].all().All[0]
	require.Empty(t, *first.drops["shop"].parsed.Load())
	require.Empty(t, *first.blocked["shop"].parsed.Load())
	require.Nil(t, first.drops["other"].all())

	// A rule keeps its count through versions that nobody has used.
	all["bank"] = limit.Settings{Drops: []string{"b", junk}}
	second := settingsOf(t, all, first)
	all["bank"] = limit.Settings{Drops: []string{"b", "c", junk}}
	third := settingsOf(t, all, second)
	require.Same(t, rule, third.drops["bank"].all().All[2])
	require.Same(t, first.drops["shop"], third.drops["shop"])
	require.True(t, third.blocked["shop"].all().Has("SUM(m)"))
}

func TestTextsThatWereStoredWithTheReplacementCharacterHold(t *testing.T) {
	const stored = "junk{path=\"/caf\ufffd\"}"
	s := settingsOf(t, map[tenant.ID]limit.Settings{"shop": {Drops: []string{stored}, Blocked: []string{stored}}}, nil)
	rule := s.drops["shop"].all().All[0]
	require.True(t, labels.Selector(rule.Matchers).Matches(labels.FromStrings("__name__", "junk", "path", "/caf\ufffd")))
	require.Equal(t, []string{rule.Selector}, s.stored["shop"].Drops)
	require.True(t, s.blocked["shop"].all().Has(`junk{path="/caf\ufffd"}`))
}
