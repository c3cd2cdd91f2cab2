package head

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// requireEveryTableIsKeptAlive checks the first rule of heads.
func requireEveryTableIsKeptAlive(t *testing.T, a *Arena) {
	generations := []*generation{&a.current}
	if a.frozen != nil {
		generations = append(generations, &a.frozen.generation)
	}
	for _, g := range generations {
		for strip := range g.tables.Len() {
			data := unsafe.SliceData(g.tables.At(strip).data)
			if data == nil {
				continue
			}
			s := &g.slabs[strip/slabStrips]
			holds := func(piece *[]byte) bool {
				return uintptr(unsafe.Pointer(data))-uintptr(unsafe.Pointer(unsafe.SliceData(*piece))) < uintptr(len(*piece))
			}
			if !slices.Contains(s.elsewhere, data) && !slices.ContainsFunc(s.pieces, holds) {
				t.Fatalf("nothing keeps the table of strip %d alive", strip)
			}
		}
	}
}

func scannedBytes() int64 {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func TestTheCollectorReadsNothingForAStrip(t *testing.T) {
	const strips = 50_000
	buffers := make([]Buffer, strips)
	before := scannedBytes()
	var a Arena
	for i := range buffers {
		p, _ := a.Next(a.NewStrip(Origin{}))
		a.Join(p, uint32(i))
		a.Settle(&buffers[i], p)
	}
	for scrape := range int64(20) {
		for i := range buffers {
			a.Append(&buffers[i], 30_000*scrape, float64(scrape))
		}
	}
	require.Less(t, scannedBytes()-before, int64(4*strips))
	requireEveryTableIsKeptAlive(t, &a)
}
