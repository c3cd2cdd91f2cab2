package usage

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestAPatternKeepsNoPartOfItsQuery(t *testing.T) {
	reads := NewReads(time.Unix(1e9, 0))
	note := func() weak.Pointer[byte] {
		text := "app_.*job" + strings.Repeat(" ", 240_000)
		reads.Note([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", text[:6])}, []string{text[6:9]}, false)
		return weak.Make(unsafe.StringData(text))
	}
	text := note()
	runtime.GC()
	require.Nil(t, text.Value())
	read, _ := reads.WereRead(tenant.Default, []Use{{"app_x", "job"}, {"app_x", "pod"}, {"other", ""}})
	require.Equal(t, []bool{true, false, false}, read)
}
