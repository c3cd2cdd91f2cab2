package consensus

import "context"

// keepReserve does nothing here. APFS copies on write, so blocks that the log owns would not let it write to a full disk.
func keepReserve(context.Context, string) {}
