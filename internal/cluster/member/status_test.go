package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestOnlyANewerMapForgetsAMembersVersion(t *testing.T) {
	var r roll
	show := func(mapVersion uint64, mb controlapi.MemberStatus) controlapi.MemberStatus {
		mb.Member = cluster.Member{ID: "n"}
		members := []controlapi.MemberStatus{mb}
		r.remember(mapVersion, members)
		return members[0]
	}
	show(2, controlapi.MemberStatus{PlanVersion: 5})
	require.EqualValues(t, 5, show(2, controlapi.MemberStatus{PlanVersion: 4}).PlanVersion)
	r.remember(1, nil)
	silent := show(2, controlapi.MemberStatus{VersionUnknown: true})
	require.True(t, silent.Remembered)
	require.EqualValues(t, 5, silent.PlanVersion)
	r.remember(3, nil)
	require.True(t, show(4, controlapi.MemberStatus{VersionUnknown: true}).VersionUnknown)
}
