package rules

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAGroupMayBeNamedASlash(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	const group, path = "{name: /, rules: []}", config + "/mounts"
	require.Equal(t, http.StatusAccepted, c.Send(http.MethodPost, path, group).Code)
	require.Equal(t, http.StatusNotFound, c.Send(http.MethodDelete, path+"/", "").Code)
	require.YAMLEq(t, group, c.Get(path+"/%2F").Body)
	require.Equal(t, http.StatusAccepted, c.Send(http.MethodDelete, path+"/%2F", "").Code)
	require.YAMLEq(t, "{}", c.Get(config).Body)
}
