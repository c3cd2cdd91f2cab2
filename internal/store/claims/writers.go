package claims

import (
	"unsafe"

	"harborline.example/tidemark/internal/store/writers"
	"harborline.example/tidemark/internal/wire"
)

// Writers is who writes each live series of OTLP senders. The zero value is empty.
type Writers struct {
	bySlot []*writers.Series // Other series have nil, or are past its end.
	series int64             // that are not nil
	bytes  int64             // of those
}

// Bytes returns the memory that the state takes.
func (ws *Writers) Bytes() int64 {
	return int64(cap(ws.bySlot))*int64(unsafe.Sizeof(ws.bySlot[0])) + ws.bytes
}

// Has reports whether OTLP senders write a live series.
func (ws *Writers) Has(slot uint32) bool { return int(slot) < len(ws.bySlot) && ws.bySlot[slot] != nil }

// IsEmpty reports whether no series has a state.
func (ws *Writers) IsEmpty() bool { return ws.series == 0 }

func (ws *Writers) set(slot uint32, state *writers.Series) {
	if missing := int(slot) + 1 - len(ws.bySlot); missing > 0 {
		ws.bySlot = append(ws.bySlot, make([]*writers.Series, missing)...)
	}
	if ws.bySlot[slot] == nil {
		ws.series++
	}
	ws.bytes += state.Bytes() - ws.bySlot[slot].Bytes()
	ws.bySlot[slot] = state
}

// Forget drops the state of a series that retires, or whose newest sample is deleted.
func (ws *Writers) Forget(slot uint32) {
	if int(slot) >= len(ws.bySlot) {
		return
	}
	if ws.bySlot[slot] != nil {
		ws.series--
	}
	ws.bytes -= ws.bySlot[slot].Bytes()
	ws.bySlot[slot] = nil
	for n := len(ws.bySlot); n > 0 && ws.bySlot[n-1] == nil; n-- {
		ws.bySlot = ws.bySlot[:n-1]
	}
}

// Append encodes the state as docs/internals/formats/checkpoint.md says.
func (ws *Writers) Append(dst []byte) []byte {
	for _, state := range ws.bySlot {
		dst = wire.AppendBool(dst, state != nil)
		if state != nil {
			dst = state.Append(dst)
		}
	}
	return dst
}

// Read reads to the end of r.
func Read(r *wire.Reader, isLive func(slot uint32) bool) (ws Writers) {
	for r.Len() > 0 && r.Err() == nil {
		var state *writers.Series
		if r.Bool() {
			state = writers.Read(r)
			ws.series++
			ws.bytes += state.Bytes()
		}
		if state != nil && !isLive(uint32(len(ws.bySlot))) {
			r.Failf("an OTLP state for slot %d, which is free", len(ws.bySlot))
		}
		ws.bySlot = append(ws.bySlot, state)
	}
	return ws
}

// Export encodes the state of one series for a move. It returns nil if the series has none.
func (ws *Writers) Export(slot uint32) []byte {
	if !ws.Has(slot) {
		return nil
	}
	return ws.bySlot[slot].Append(nil)
}

// Import gives a series the state that Export has returned. It returns false if that does not decode.
func (ws *Writers) Import(slot uint32, data []byte) bool {
	r := wire.NewReader(data)
	state := writers.Read(r)
	if r.Done() != nil {
		return false
	}
	ws.set(slot, state)
	return true
}
