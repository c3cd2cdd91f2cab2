package engine

// Leaving reports whether a copy of an entry is on its way to another gateway.
func (e *Engine) Leaving() bool { return e.exchange.Leaving() > 0 }
