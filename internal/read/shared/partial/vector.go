package partial

import "harborline.example/tidemark/internal/lane"

// vectorLen returns how many of n values the vector code adds. The portable loops add the rest, and give the same bits.
func vectorLen(n int) int {
	if !lane.Vector {
		return 0
	}
	return n &^ (lane.QuadLen - 1)
}
