package remotewrite

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestKnownAnOversizedWriteIsRefusedWhileItsGatewayHasNoDisk(t *testing.T) {
	c := routetest.New(3)
	r := rig{c, New(c.Writer(t, route.Config{Memory: 8 << 20, ScratchDir: filepath.Join(t.TempDir(), "gone")}))}
	_, broken := r.send(V2, encode(V2, hugeBatch(randomText)...))
	if fault.KindOf(broken) != fault.KindRefused {
		require.Len(t, r.Samples(), 2000)
		broken = nil
	}
	knownbug.Open(t, "oversized-write-needs-a-disk", broken)
}
