package pairs

import (
	"unsafe"

	"harborline.example/tidemark/internal/store/turn"
)

// Bytes returns about what the choices among so many live streams take, if they come in pairs.
func (st *State) Bytes(streams int) int64 {
	const (
		pointer   = int(unsafe.Sizeof(uintptr(0)))
		perStream = int(unsafe.Sizeof(Choice{})/FreeStreams + unsafe.Sizeof(stream{}) + unsafe.Sizeof(turn.List{}[0]))
		perKin    = int(unsafe.Sizeof(kinList{})) + 4*pointer
		perFamily = int(unsafe.Sizeof(histogramState{})) + 5*pointer
	)
	return int64(cap(st.choices)*pointer + streams*perStream + len(st.kin)*perKin + len(st.histograms)*perFamily)
}
