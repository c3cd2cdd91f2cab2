package pairs

import (
	"unsafe"

	"harborline.example/tidemark/internal/store/dedup"
)

// Bytes returns about what the choices among so many live streams take. It has all the room for events, whatever is in use.
func (st *State) Bytes(streams int) int64 {
	const (
		pointer   = int64(unsafe.Sizeof(uintptr(0)))
		perSeries = int64(unsafe.Sizeof(Choice{})) + eventBytesPerSeries
		perStream = int64(unsafe.Sizeof(stream{}))
		perKin    = int64(unsafe.Sizeof(kinList{})) + 4*pointer
		perFamily = int64(unsafe.Sizeof(histogramState{})) + 5*pointer
		perPace   = int64(unsafe.Sizeof(dedup.Pace{}))
	)
	bytes := int64(cap(st.choices))*pointer + st.series*perSeries + int64(streams)*perStream
	bytes += int64(len(st.kin))*perKin + st.logBytes
	bytes += int64(len(st.histograms))*perFamily + st.buckets*pointer
	return bytes + st.paces*perPace + st.turnBytes
}
