package api

import (
	"net/http"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestADashboardsNameKeepsNoPartOfItsRequest(t *testing.T) {
	title := strings.Repeat("x", 900_000)
	name := dashboardOf(http.Header{"X-Dashboard-Title": {title}})
	require.Equal(t, title[:120], name)
	require.NotSame(t, unsafe.StringData(title), unsafe.StringData(name))
}
