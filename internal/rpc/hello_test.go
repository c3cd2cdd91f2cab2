package rpc

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
)

func TestMembersTalkOnlyIfTheyShareALevel(t *testing.T) {
	for _, sec := range []*Security{nil, secret(t, "a")} {
		s, next := pair(t, sec, sec)
		next.levels = levels{oldest: level.Newest, newest: level.Newest + 1}
		_, err := next.Call(t.Context(), s.Addr(), echo, nil)
		require.NoError(t, err)

		s, later := pair(t, sec, sec)
		later.levels = levels{oldest: level.Newest + 1, newest: level.Newest + 2}
		var heard atomic.Bool
		s.Receive(echo, func([]byte) { heard.Store(true) })
		s.Handle(echo, func(context.Context, []byte) ([]byte, error) {
			heard.Store(true)
			return nil, nil
		})
		later.Send(s.Addr(), echo, nil)
		_, err = later.Call(t.Context(), s.Addr(), echo, make([]byte, 1<<20))
		require.ErrorContains(t, err, "a member of another release: it has feature levels")
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
		require.NoError(t, s.Close())
		require.False(t, heard.Load())
	}
}

func TestACallerFromBeforeTheHelloIsToldTheVersion(t *testing.T) {
	s, _ := pair(t, nil, nil)
	conn, err := net.Dial("tcp", s.Addr())
	require.NoError(t, err)
	defer conn.Close()
	old := frame{kind: kindPing}.append(nil)
	old[0]--
	_, err = conn.Write(old)
	require.NoError(t, err)
	reply, err := readFrame(newFrameReader(conn))
	require.NoError(t, err)
	require.Equal(t, kindHello, reply.kind)
}

func TestEachSideMustHaveTheLevelThatTheOtherIsAt(t *testing.T) {
	for name, c := range map[string]struct {
		a, b levels
		talk bool
	}{
		"during an upgrade":                  {levels{1, 1, 1}, levels{1, 2, 1}, true},
		"a member that has missed finalize":  {levels{1, 2, 1}, levels{1, 2, 2}, true},
		"the old release after finalize":     {levels{1, 1, 1}, levels{1, 2, 2}, false},
		"likewise, with an empty folder":     {levels{1, 1, 0}, levels{1, 2, 2}, false},
		"the release after, before finalize": {levels{2, 3, 2}, levels{1, 2, 1}, false},
	} {
		for _, sides := range [][2]levels{{c.a, c.b}, {c.b, c.a}} {
			sent := hello{levels: sides[0]}.frame().append(nil)
			_, err := readHello(newFrameReader(bytes.NewReader(sent)), sides[1])
			require.Equal(t, c.talk, err == nil, "%s: %v", name, err)
		}
	}
}

func TestAnOpenConnectionEndsOnceTheLevelHasPassedItsPeer(t *testing.T) {
	for _, callerRises := range []bool{false, true} {
		tracker, err := level.Open(t.TempDir(), true)
		require.NoError(t, err)
		s, p := pair(t, nil, nil)
		if callerRises {
			p.SetLevel(tracker)
		} else {
			s.SetLevel(tracker)
		}
		_, err = p.Call(t.Context(), s.Addr(), echo, nil)
		require.NoError(t, err)
		require.NoError(t, tracker.Follow(level.Newest+1, 0))
		_, err = p.Call(t.Context(), s.Addr(), echo, nil)
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
	}
}
