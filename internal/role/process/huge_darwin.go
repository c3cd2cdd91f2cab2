package process

import "context"

// UseHugePages does nothing, since macOS has no transparent ones.
func UseHugePages(context.Context) {}
