package gateway

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
)

// A lazyList is a tenant's drop rules or blocked queries. They are parsed when that tenant first needs them, so no other waits.
type lazyList[T, All any] struct {
	texts []string
	get   func() All
	// parsed has the items by their texts. Until get has run, it has those of the list that this one replaced.
	parsed atomic.Pointer[map[string]T]
}

// newLazyList returns nil if there are no texts. It takes over the items of former, which may be nil, that are still listed.
func newLazyList[T, All any](texts []string, former *lazyList[T, All], parse func(string) (T, error), join func([]T) All, logger *slog.Logger) *lazyList[T, All] {
	if len(texts) == 0 {
		return nil
	}
	if former != nil && slices.Equal(texts, former.texts) {
		return former
	}
	l := &lazyList[T, All]{texts: texts}
	l.parsed.Store(new(map[string]T))
	if former != nil {
		l.parsed.Store(former.parsed.Load())
	}
	l.get = sync.OnceValue(func() All {
		var items []T
		parsed := map[string]T{}
		for _, text := range texts {
			item, isKnown := l.known(text)
			if !isKnown {
				var err error
				if item, err = parse(text); err != nil {
					logger.Error("ignoring a drop rule or a blocked query that this release cannot read", "text", text, "err", err)
					continue
				}
			}
			items = append(items, item)
			parsed[text] = item
		}
		l.parsed.Store(&parsed)
		return join(items)
	})
	return l
}

// all returns the zero value for a nil list.
func (l *lazyList[T, All]) all() (all All) {
	if l == nil {
		return all
	}
	return l.get()
}

// known returns the item of a text, if that has been parsed.
func (l *lazyList[T, All]) known(text string) (T, bool) {
	item, isKnown := (*l.parsed.Load())[text]
	return item, isKnown
}
