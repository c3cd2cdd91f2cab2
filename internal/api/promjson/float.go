package promjson

// floatRoom is the space that putFloat may write to.
const floatRoom = 48

// putFloat writes the shortest decimal that reads back as f, and returns its length.
func putFloat(out *[floatRoom]byte, f float64) int { return putAnyFloat(out, f) }
