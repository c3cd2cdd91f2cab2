package gateway

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A gridUser routes requests, and learns grids from redirects.
type gridUser interface{ Grids() []*cluster.Grid }

// unpublishedGrids returns the grids that the gateway routes by and m lacks. A metric can switch while no controller leads, so
// after a loss only a gateway may know of that.
func unpublishedGrids(m *cluster.Map, users ...gridUser) []*cluster.Grid {
	if m == nil {
		return nil
	}
	published := m.Directory()
	known := published
	for _, u := range users {
		known = known.Learn(u.Grids())
	}
	return slices.DeleteFunc(slices.Clone(known.Grids()), func(g *cluster.Grid) bool { return !published.Lacks(g) })
}
