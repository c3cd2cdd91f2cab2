package pointzip

import (
	"slices"
	"strings"
)

// This file builds a Huffman code from the symbol counts of a sample of text. The code is then used for the text after the
// sample, which saves a second pass. So every symbol needs a code, even if the sample lacks it.

// counts says how often each symbol came. A nil one counts nothing.
type counts struct {
	symbols   [symbols]uint32
	distances [distanceSymbols]uint32
}

func (c *counts) addLiterals(text []byte) {
	if c != nil {
		for _, b := range text {
			c.symbols[b]++
		}
	}
}

func (c *counts) addMatch(n, back int) {
	if c != nil {
		c.countMatch(n, back)
	}
}

func (c *counts) countMatch(n, back int) {
	length, _ := lengthSymbol(n)
	distance, _ := distanceSymbol(back)
	c.symbols[length]++
	c.distances[distance]++
}

// usualBook returns the code with which every stream begins. It suits a few series of rates.
func usualBook() *book {
	var c counts
	for s := range c.symbols {
		switch {
		case '0' <= s && s <= '9':
			c.symbols[s] = 1000
		case s == 265, s == 266, s == 267, s == 268: // The start of the last point's time; a time that an earlier series has too.
			c.symbols[s] = 220
		case s == '.', s == '"', s == ',':
			c.symbols[s] = 300
		case 260 <= s && s <= 271:
			c.symbols[s] = 50
		case s > endOfBlock, 'a' <= s && s <= 'z', strings.ContainsRune("-_:", rune(s)):
			c.symbols[s] = 12
		}
	}
	for s := range c.distances {
		c.distances[s] = 10
		if (8 <= s && s <= 10) || (20 <= s && s <= 26) { // The last point, and the last series.
			c.distances[s] = 60
		}
	}
	b := new(book)
	b.fit(&c)
	return b
}

// fit gives b a code for a text like the sample, in which any symbol may yet come.
func (b *book) fit(sample *counts) {
	var ofSymbols [symbols]uint8
	var ofDistances [distanceSymbols]uint8
	total := uint32(0)
	for _, n := range sample.symbols {
		total += n
	}
	// Rare symbols count for more and more, until no code is too long. Digits and all others are equal in the end.
	for least := total/512 + 1; ; least *= 2 {
		var weights [symbols]uint32
		for s, n := range sample.symbols {
			switch {
			case '.' <= s && s <= '9':
				weights[s] = max(32*n, 96*least)
			case ' ' <= s && s <= '~', s > endOfBlock:
				weights[s] = 32*n + 2*least
			default:
				weights[s] = 32*n + least
			}
		}
		if huffman(ofSymbols[:], weights[:]) && slices.Max(ofSymbols['.':'9'+1]) <= longestDigit {
			break
		}
	}
	for least := uint32(1); ; least *= 2 {
		weights := sample.distances
		for s := range weights {
			weights[s] += least
		}
		if huffman(ofDistances[:], weights[:]) {
			break
		}
	}
	b.set(ofSymbols[:], ofDistances[:])
	b.headEnd = b.putHead(b.head[:], bitWriter{})
}

// huffman sets the lengths of the best code for some weights, and reports whether none is too long.
func huffman(lengths []uint8, weights []uint32) bool {
	var (
		leaves  [symbols]uint64 // a weight, and then its symbol
		weight  [2 * symbols]uint32
		parent  [2 * symbols]uint16
		depth   [2 * symbols]uint8
		n       = len(weights)
		leaf    = 0
		inner   = n
		tooLong = false
	)
	for s, w := range weights {
		leaves[s] = uint64(w)<<16 | uint64(s)
	}
	slices.Sort(leaves[:n])
	for i, l := range leaves[:n] {
		weight[i] = uint32(l >> 16)
	}
	// Inner nodes are made in the order of their weights, so the lightest node is the first of one kind or the other.
	for made := n; made < 2*n-1; made++ {
		for range 2 {
			next := &inner
			if leaf < n && (inner == made || weight[leaf] <= weight[inner]) {
				next = &leaf
			}
			weight[made], parent[*next] = weight[made]+weight[*next], uint16(made)
			*next++
		}
	}
	for i := 2*n - 3; i >= 0; i-- {
		depth[i] = depth[parent[i]] + 1
		if i < n {
			lengths[uint16(leaves[i])], tooLong = depth[i], tooLong || depth[i] > longestCode
		}
	}
	return !tooLong
}
