# A long choice with `\ufffd` got 400

**Found by** a model that tested the shortcuts of the read path.

**How it showed.** A list of over 4 KiB, or over eight patterns with wide classes, was refused if one value had that escape.

**Cause.** The factored expression was quoted with [a bare U+FFFD](replacement-character-breaks-selectors.md).

**Fix.** It is escaped.

**Test.** `TestALongChoiceMayHaveTheReplacementCharacter`.
