package controlapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestAMessageCanGrow(t *testing.T) {
	wiretest.RequireSkips(t, Encode(From{ID: "n"}, []byte("body")), func(msg []byte) ([]byte, error) {
		var from From
		body, err := Decode(msg, &from)
		return Encode(from, body), err
	})
}

func TestAHeaderIsRefusedOnlyForARequiredFieldThatIsSet(t *testing.T) {
	type laterBeat struct {
		Beat
		Hint   string `json:"hint,omitempty"`
		Tenant string `json:"tenant!,omitempty"`
	}
	sent := laterBeat{Beat: Beat{Applied: 3}, Hint: "h"}
	var beat Beat
	_, err := Decode(Encode(sent, nil), &beat)
	require.NoError(t, err)
	require.Equal(t, sent.Beat, beat)

	sent.Tenant = "a"
	_, err = Decode(Encode(sent, nil), &beat)
	require.ErrorIs(t, err, wire.ErrVersion)
	require.Equal(t, fault.KindRefused, fault.KindOf(err), "a member exits if its beat is invalid")

	var understood laterBeat
	_, err = Decode(Encode(sent, nil), &understood)
	require.NoError(t, err)
	require.Equal(t, sent, understood)
}
