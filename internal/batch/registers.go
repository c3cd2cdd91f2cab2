package batch

import "harborline.example/tidemark/internal/register"

// kindRegisters is an entry that holds only puts. Its Result has a Conflict for each put that lost, by index.
const kindRegisters = 15

// Registers returns the entry that holds some puts.
func Registers(puts []register.Put) []byte {
	return register.AppendPuts([]byte{version, kindRegisters}, puts)
}

// IsRegisters reports whether an entry that has no stamp holds puts.
func IsRegisters(entry []byte) bool { return len(entry) >= 2 && entry[1] == kindRegisters }
