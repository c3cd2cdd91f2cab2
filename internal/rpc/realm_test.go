package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRealmsKeepStrangersOut(t *testing.T) {
	for _, tc := range []struct {
		server, client string
		secret, talk   bool
	}{
		{"", "", false, true}, {"a", "a", false, true}, {"a", "b", false, false}, {"a", "", false, false}, {"", "a", false, false},
		{"a", "a", true, true}, {"a", "b", true, false}, {"a", "", true, true}, {"", "a", true, true},
	} {
		var sec *Security
		if tc.secret {
			sec = secret(t, "s")
		}
		s, p := pair(t, sec, sec)
		JoinRealm(tc.server, s, &Pool{})
		JoinRealm(tc.client, &Server{}, p)
		_, err := p.Call(t.Context(), s.Addr(), echo, []byte("hello"))
		require.Equal(t, tc.talk, err == nil, "%+v: %v", tc, err)
	}
}
