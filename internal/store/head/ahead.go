package head

import "unsafe"

func (a *Arena) TimesOf(b *Buffer) unsafe.Pointer {
	if i := b.line - 1; int(i) < len(a.lines.all) {
		return unsafe.Pointer(&a.lines.all[i])
	}
	return nil
}
