package host

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

// A gateway with an older map may take the default tenant's new name for another tenant's. Nobody could read what it stored so.

const causeRenamed = "the default tenant's name is changing; retry shortly"

// vetTenants cuts the new series under a reserved tenant's name from an entry. It returns nil if there is none.
func vetTenants(entry []byte, reserved [2]string) ([]byte, *batch.Cut) {
	isMentioned := func(name string) bool {
		prefix, _ := tenant.ID(name).StoredName("")
		return name != "" && bytes.Contains(entry, []byte(prefix))
	}
	if !slices.ContainsFunc(reserved[:], isMentioned) {
		return nil, nil
	}
	var b batch.Batch
	if err := b.Decode(entry); err != nil {
		panic(fmt.Sprintf("an entry passed Check but not Decode: %v", err))
	}
	refused := make([]batch.Cause, len(b.Defines))
	for i, lset := range b.Defines {
		if id := tenant.OfSeries(lset); id != tenant.Default && slices.Contains(reserved[:], string(id)) {
			refused[i] = batch.Crowded
		}
	}
	if !slices.Contains(refused, batch.Crowded) {
		return nil, nil
	}
	return b.Without(refused)
}

// loadsRules reports whether an entry of puts gives rules to a reserved tenant.
func loadsRules(entry []byte, reserved [2]string) bool {
	var b batch.Batch
	if err := b.Decode(entry); err != nil {
		panic(fmt.Sprintf("an entry passed Check but not Decode: %v", err))
	}
	for _, put := range b.Registers {
		for _, name := range reserved {
			if name != "" && len(put.Value) > 0 && strings.HasPrefix(put.Key, ruleset.RegistersOf(name)) {
				return true
			}
		}
	}
	return false
}

// vetDefines returns an entry without the new series that may not begin. It refuses one with rules that may not.
func (h *Host) vetDefines(e batch.Entry, w *pending, outline batch.Outline) (data []byte) {
	if batch.IsRegisters(e.Data) {
		w.reserved = new(h.cfg.Control.Map().ReservedTenants())
		if loadsRules(e.Data, *w.reserved) {
			w.cause = causeRenamed
			return nil
		}
	}
	if outline.Defines > 0 {
		w.reserved = new(h.cfg.Control.Map().ReservedTenants())
		data, w.cut = vetTenants(e.Data, *w.reserved)
	}
	if data == nil {
		data, w.cut, w.room = h.series.vet(h.Held(e.Shard), e.Data, outline, h.backupsFullness(e.Shard).Ceiling)
	}
	return data
}

// renamedLocked reports whether a write's new series were vetted for other names than the map now reserves.
func (h *Host) renamedLocked(w *pending) bool {
	return w.reserved != nil && h.m != nil && *w.reserved != h.m.ReservedTenants()
}
