package batch

import "harborline.example/tidemark/internal/register"

// kindRegisters is an entry that holds only writes to the shard's registers (package register). Its Result has a Conflict for
// each put that was refused, with the put's index.
const kindRegisters = 15

// Registers returns the entry that holds some puts.
func Registers(puts []register.Put) []byte {
	return register.AppendPuts([]byte{version, kindRegisters}, puts)
}
