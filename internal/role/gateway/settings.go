package gateway

import (
	"encoding/json"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/block"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
)

const (
	// A tenant may have so many drop rules, and as many blocked queries. Each list may have maxListBytes.
	maxListed, maxListBytes = 200, 256 << 10
	// Once the register has this size it takes no more of either, so that quotas can still be set.
	maxSettingsBytes = register.MaxValueBytes / 2
)

// settings is one version of the quotas' register, ready for use. It is immutable.
type settings struct {
	version register.Version
	stored  map[tenant.ID]limit.Settings
	quotas  map[tenant.ID]limit.Quota
	drops   map[tenant.ID]*dropList // of only the tenants that have any
	blocked map[tenant.ID]*blockList
}

type (
	dropList  = lazyList[*drop.Rule, *drop.Rules]
	blockList = lazyList[block.Query, block.Queries]
)

// A settingsChange edits a tenant's settings, given the size of all tenants'. After an error nothing is stored.
type settingsChange func(_ *limit.Settings, storedBytes int) error

func decodeSettings(reg register.Register) (map[tenant.ID]limit.Settings, error) {
	all := map[tenant.ID]limit.Settings{}
	if len(reg.Value) == 0 {
		return all, nil
	}
	if err := json.Unmarshal(reg.Value, &all); err != nil {
		return nil, err
	}
	for _, set := range all { // Release 0.6.0 stored some texts in a form that does not parse.
		for _, texts := range [...][]string{set.Drops, set.Blocked} {
			for i := range texts {
				texts[i] = pattern.Escape(texts[i])
			}
		}
	}
	return all, nil
}

// settings returns the newest that the gateway has.
func (q *quotas) settings() *settings {
	m := q.mirror.Load()
	if m == nil {
		return &settings{}
	}
	if s := q.decoded.Load(); s != nil && s.version == m.Get(quotasKey).Version {
		return s
	}
	q.decoding.Lock()
	defer q.decoding.Unlock()
	reg, s := m.Get(quotasKey), q.decoded.Load()
	if s == nil || s.version != reg.Version {
		s = q.decode(reg, s)
		q.decoded.Store(s)
	}
	return s
}

// decode takes from the former settings what has not changed. former may be nil. Every request waits for it, so it parses no rule.
func (q *quotas) decode(reg register.Register, former *settings) *settings {
	if former == nil {
		former = &settings{}
	}
	stored, err := decodeSettings(reg)
	if err != nil {
		q.process.Logger.Error("cannot read the tenants' quotas, so this gateway enforces none", "err", err)
	}
	s := &settings{
		version: reg.Version, stored: stored,
		quotas: map[tenant.ID]limit.Quota{}, drops: map[tenant.ID]*dropList{}, blocked: map[tenant.ID]*blockList{},
	}
	for id, set := range stored {
		s.quotas[id] = set.Quota
		if rules := newLazyList(set.Drops, former.drops[id], drop.Load, drop.NewRules, q.process.Logger); rules != nil {
			s.drops[id] = rules
		}
		if queries := newLazyList(set.Blocked, former.blocked[id], block.Parse, block.NewQueries, q.process.Logger); queries != nil {
			s.blocked[id] = queries
		}
	}
	return s
}

// checkLevelForLists refuses drop rules and blocked queries while a gateway of 0.5.0 may run, whose next edit would lose them.
func (q *quotas) checkLevelForLists() error {
	m := q.agent.Map()
	if m == nil {
		return errNotJoined
	}
	if m.Level() < level.Grown {
		return fault.Invalid("drop rules and blocked queries need `tidemark upgrade finalize` first")
	}
	return nil
}

// addListed adds to a tenant's drop rules or blocked queries those texts that the list lacks.
func addListed(list *[]string, storedBytes int, texts ...string) error {
	had := len(*list)
	for _, text := range texts {
		if !slices.Contains(*list, text) {
			*list = append(*list, text)
		}
	}
	switch {
	case len(*list) == had:
		return nil
	case len(*list) > maxListed || len(strings.Join(*list, "")) > maxListBytes:
		return fault.Invalid("a tenant can have %d of these, with %d KiB in all: remove some first", maxListed, maxListBytes>>10)
	case storedBytes > maxSettingsBytes:
		return fault.Invalid("all tenants' drop rules and blocked queries have %d MiB: remove some first", maxSettingsBytes>>20)
	}
	return nil
}

// removeListed reports whether the list had the text.
func removeListed(list *[]string, text string) bool {
	had := len(*list)
	*list = slices.DeleteFunc(*list, func(listed string) bool { return listed == text })
	return len(*list) < had
}
