package uploader

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAFolderNeedsMostOfThePanel(t *testing.T) {
	for seen, want := range map[string]error{
		"own": nil, "own,own": nil, "own,own,other": nil, ",own,own": nil,
		"own,": errUnconfirmed, "own,,": errUnconfirmed, "own,,other": errUnconfirmed,
		"own,other": errOtherFolder, "own,other,other": errOtherFolder, "own,second,third": errOtherFolder,
	} {
		require.Equal(t, want, judgeFolder("own", strings.Split(seen, ",")), seen)
	}
}

func TestThePanelKeepsItsSizeWhileNodesAreDown(t *testing.T) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a0": {ID: "a0", Role: cluster.Gateway, State: cluster.Up}}}
	for id, state := range map[cluster.ID]cluster.State{"a": cluster.Down, "b": cluster.Up, "c": cluster.Down, "d": cluster.Leaving} {
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: state}
	}
	require.Equal(t, []cluster.Member{m.Members["b"], m.Members["d"], m.Members["a"]}, panelOf(m))
}

func TestThePanelHasNoNeighbours(t *testing.T) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	for _, id := range []cluster.ID{"a:1", "a:2", "b:1", "b:2", "c:1", "c:2"} {
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
	}
	require.Equal(t, []cluster.Member{m.Members["a:1"], m.Members["b:2"], m.Members["c:2"]}, panelOf(m))
}
