package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicUnderAReadIsItsError(t *testing.T) {
	s, p := pair(t, nil, nil)
	read := Method{Name: "test.read", Lane: Read}
	s.Handle(read, func(_ context.Context, req []byte) ([]byte, error) { return []byte{req[0]}, nil })
	_, err := p.Call(t.Context(), s.Addr(), read, nil)
	require.ErrorContains(t, err, "internal error: runtime error: index out of range")
	reply, err := p.Call(t.Context(), s.Addr(), read, []byte("ab"))
	require.NoError(t, err)
	require.Equal(t, "a", string(reply))
}
