package placement

// Release names the last release that founded clusters with a layout of this kind, or "" for the present kind.
func (l Layout) Release() string {
	switch {
	case l.BySource:
		return ""
	case l.Bundled:
		return "0.3.0"
	}
	return "0.1.0"
}

// OfRelease returns the layout of the same size that a release would have founded. "" is this one.
func (l Layout) OfRelease(release string) Layout {
	l.BySource = release == ""
	l.Bundled = release != "0.1.0"
	return l
}
