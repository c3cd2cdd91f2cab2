package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestRegistersOutlastCheckpointsAndRetention(t *testing.T) {
	sh := storetest.New(t)
	winner := register.Register{Key: "a", Version: 1, Value: []byte("first")}
	loser := register.Register{Key: "a", Version: 2, Value: []byte("second")}
	res := sh.Entry(batch.Registers([]register.Put{{Register: winner}, {Register: loser}}))
	require.Equal(t, []batch.Reject{{Index: 1, Cause: batch.Conflict}}, res.Rejects)

	sh.Sweep(1 << 50)
	sh.Reopen()
	changes, err := sh.Registers(0)
	require.NoError(t, err)
	require.Equal(t, []register.Register{winner}, changes.Registers)
}
