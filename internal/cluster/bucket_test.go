package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBucketFollowsFlagsThatAgreeAndStaysOnceItIsNeeded(t *testing.T) {
	var m Map
	for _, step := range []struct {
		a, b    string
		local   int64
		want    Bucket
		ignored int
	}{
		{a: "s3://x", want: Bucket{URL: "s3://x"}},
		{want: Bucket{URL: "s3://x"}},
		{a: "s3://y", b: "s3://x", want: Bucket{URL: "s3://x"}, ignored: 1},
		{a: NoBucket},
		{a: "s3://y", b: "s3://y", local: 5, want: Bucket{"s3://y", 5, true}},
		{a: NoBucket, local: NoLocalRetention, want: Bucket{"s3://y", 0, true}, ignored: 1},
	} {
		m.Members = map[ID]Member{
			"a": {ID: "a", Role: Controller, BucketFlag: step.a, LocalRetentionFlag: step.local},
			"b": {ID: "b", Role: Controller, BucketFlag: step.b, State: Down},
		}
		m.SettleBucket()
		require.Equal(t, step.want, m.Bucket, "%+v", step)
		require.Len(t, m.IgnoredFlags(), step.ignored, "%+v", step)
	}
}

func TestAClusterThatWasClosedForARestoreOpensByItself(t *testing.T) {
	m := Map{Clock: 10, Restore: Restore{Attempt: "a", ClosedUntil: 10}}
	m.SettleBucket()
	require.True(t, m.Restore.Closed())
	m.Clock++
	m.SettleBucket()
	require.False(t, m.Restore.Closed())
}

func TestAMapRemembersTheBucketsThatItMayNeed(t *testing.T) {
	use := func(m *Map, local int64, urls ...string) *Map {
		m = m.Clone()
		for _, url := range urls {
			m.Members = map[ID]Member{"a": {ID: "a", Role: Controller, BucketFlag: url, LocalRetentionFlag: local}}
			m.SettleBucket()
		}
		return m
	}
	require.Equal(t, []string{"b", "c"}, use(&Map{}, 1, "a", "b", "c", "a").FormerBuckets)
	require.Empty(t, use(&Map{}, 0, "a", "b").FormerBuckets, "no sample has left the nodes")
	require.Equal(t, []string{"a", "c", "d"}, Merge(use(&Map{}, 1, "a", "b"), use(&Map{}, 1, "c", "d")).FormerBuckets)
}
